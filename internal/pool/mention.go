package pool

import (
	"bytes"
	"encoding/binary"
	"errors"

	"tidewater/protocol"
)

// Form is how much of a run a mention spells out. Each form includes what the
// ones before it say.
type Form uint8

// The forms of a mention.
const (
	Short  Form = iota // the last ShortSize bytes of the digest
	Named              // the digest
	Refs               // every reference
	Bodies             // every body

	// masked is how the Short form of a part travels: as its frame's, and a mask.
	masked
	formBits = 3
)

// ShortSize is the length of a short name. Anyone can grind a clash, so a
// short name is only ever a guess, which a signed hash then confirms.
const ShortSize = 5

// Key is a run's length and short name.
type Key uint64

func keyOf(count int, digest *protocol.Hash) Key {
	return Key(count)<<(8*ShortSize) | Key(binary.BigEndian.Uint64(digest[24:]))&(1<<(8*ShortSize)-1)
}

// Count returns the length of the run.
func (k Key) Count() int { return int(k >> (8 * ShortSize)) }

// Key returns r's key.
func (r *Run) Key() Key { return keyOf(len(r.Txs), &r.Digest) }

// Mention is a run as a peer describes it.
type Mention struct {
	Key  Key
	Long *Long // nil in the Short form
	Mask Mask  // unless empty, it means this part of the run that Key names
}

// Len returns the number of transactions mentioned.
func (m Mention) Len() int {
	if m.Mask != "" {
		return m.Mask.count()
	}
	return m.Key.Count()
}

// Long is the part of a mention beyond its key.
type Long struct {
	Digest protocol.Hash
	Items  []Item // nil in the Named form; without bodies and IDs in the Refs form

	draft *Run // stands in for Items in what Draft returns
}

// Draft returns a mention of 1 to MaxRun items that only one call of Resolve may
// use. It builds the run that the pool would, and so spares the pool's goroutine
// that work and the caller a copy of the items.
func Draft(count int, item func(i int) Item) Mention {
	run := draftOf(count, item)
	run.Digest = digestOf(count, func(i int) *protocol.Ref { return &run.Txs[i].Ref })
	return Mention{Key: run.Key(), Long: &Long{Digest: run.Digest, draft: run}}
}

// draftOf returns a run of new transactions, without its digest.
func draftOf(count int, item func(i int) Item) *Run {
	run, txs := &Run{Txs: make([]*Tx, count)}, make([]Tx, count)
	for i := range txs {
		tx, from := &txs[i], item(i)
		tx.Ref, tx.ID, tx.Body, run.Txs[i] = from.Ref, from.ID, from.Body, tx
	}
	return run
}

// Drafted returns m as Draft would, if it has items.
func (m Mention) Drafted() Mention {
	if m.Long != nil && m.Long.Items != nil {
		m.Long = &Long{Digest: m.Long.Digest, draft: draftOf(len(m.Long.Items), m.Long.item)}
	}
	return m
}

// HasBodies reports whether m, which no pool has taken in yet, is in the Bodies form.
func (m Mention) HasBodies() bool { return m.hasItems() && m.Long.item(0).Body != nil }

func (m Mention) hasItems() bool {
	return m.Long != nil && (m.Long.Items != nil || m.Long.draft != nil)
}

// run returns a mention's items as a new run, with one hold on it.
func (l *Long) run() *Run {
	run := l.draft
	if run == nil {
		run = draftOf(len(l.Items), l.item)
	}
	run.Digest, run.holds = l.Digest, 1
	return run
}

// item returns one of the items of a mention that has them.
func (l *Long) item(i int) Item {
	if l.draft == nil {
		return l.Items[i]
	}
	tx := l.draft.Txs[i]
	return Item{Body: tx.Body, ID: tx.ID, Ref: tx.Ref}
}

// MentionOf returns the mention of 1 to MaxRun items.
func MentionOf(items []Item) Mention {
	long := &Long{Items: items, Digest: digestOf(len(items), func(i int) *protocol.Ref { return &items[i].Ref })}
	return Mention{Key: keyOf(len(items), &long.Digest), Long: long}
}

// Name returns r's mention in the Named form.
func (r *Run) Name() Mention { return Mention{Key: r.Key(), Long: &Long{Digest: r.Digest}} }

// AppendName appends the Named form of m, or the Short form if that is all it has.
func (m Mention) AppendName(b []byte) []byte {
	if m.Long == nil {
		return m.Key.AppendShort(appendTag(b, m.Key.Count(), Short))
	}
	return append(appendTag(b, m.Key.Count(), Named), m.Long.Digest[:]...)
}

// Append appends a mention of r. The Bodies form needs a whole run.
func (r *Run) Append(b []byte, form Form) []byte {
	if form == Short && r.whole != nil {
		return append(r.whole.Key().AppendShort(appendTag(b, len(r.whole.Txs), masked)), r.mask...)
	}
	b = appendTag(b, len(r.Txs), form)
	switch form {
	case Short:
		return r.Key().AppendShort(b)
	case Named:
		return append(b, r.Digest[:]...)
	case Refs:
		for _, tx := range r.Txs {
			b = append(b, tx.Ref[:]...)
		}
	case Bodies:
		for _, tx := range r.Txs {
			b = append(b, tx.Body...)
		}
	}
	return b
}

func appendTag(b []byte, count int, form Form) []byte {
	return binary.AppendUvarint(b, uint64(count)<<formBits|uint64(form))
}

// AppendShort appends the short name alone.
func (k Key) AppendShort(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(k>>32)), uint32(k))
}

// ReadShort reads what AppendShort wrote for a run of count transactions.
func ReadShort(r *protocol.Reader, count int) Mention {
	return Mention{Key: Key(count)<<(8*ShortSize) | Key(r.Uint8())<<32 | Key(r.Uint32())}
}

var errMention = errors.New("a mention must have a known form and 1 to 1024 transactions")

// ReadMention reads a mention in any form. Bodies are checked in all but their
// signatures and hashed here, so call it away from the pool's goroutine.
func ReadMention(r *protocol.Reader, g *protocol.Genesis) Mention {
	tag := Uvarint(r)
	count, form := int(tag>>formBits), Form(tag&(1<<formBits-1))
	if count == 0 || count > MaxRun || form > masked {
		r.Fail(errMention)
		return Mention{}
	}
	switch form {
	case masked:
		m := ReadShort(r, count)
		m.Mask = Mask(r.Bytes((count + 7) / 8))
		if m.Mask.count() == 0 || count%8 != 0 && m.Mask[count/8]>>(count%8) != 0 {
			r.Fail(errMention)
			return Mention{}
		}
		return m
	case Short:
		return ReadShort(r, count)
	case Named:
		long := &Long{Digest: r.Hash()}
		return Mention{Key: keyOf(count, &long.Digest), Long: long}
	}
	items := make([]Item, r.Fit(uint64(count), len(protocol.Ref{}), MaxRun))
	for i := range items {
		items[i] = ReadItem(r, g, form == Bodies)
		// A body outlives its message, which a liar could pad to megabytes with repeats.
		items[i].Body = bytes.Clone(items[i].Body)
	}
	if r.Err() != nil {
		return Mention{}
	}
	return MentionOf(items)
}

// ReadItem reads a body and names it, or reads a bare reference.
func ReadItem(r *protocol.Reader, g *protocol.Genesis, body bool) (item Item) {
	if !body {
		return Item{Ref: protocol.Ref(r.Hash())}
	}
	if item.Body = r.Tx(); r.Err() != nil {
		return Item{}
	}
	if err := g.ValidateTx(item.Body); err != nil {
		r.Fail(err)
		return Item{}
	}
	item.ID, item.Ref = item.Body.Names(g.Network())
	return item
}

// Uvarint reads what binary.AppendUvarint wrote.
func Uvarint(r *protocol.Reader) (value uint64) {
	for shift := 0; shift < 64; shift += 7 {
		b := r.Uint8()
		if value |= uint64(b&0x7f) << shift; b < 0x80 {
			return value
		}
	}
	r.Fail(errors.New("a number is longer than 64 bits"))
	return 0
}

// Varint reads what binary.AppendVarint wrote.
func Varint(r *protocol.Reader) int64 {
	v := Uvarint(r)
	return int64(v>>1) ^ -int64(v&1)
}
