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
	Refs               // every reference, bare
	Stubs              // every stub
	Bodies             // every body

	// Stubs and Bodies are written as these if the run is a bundle. Only readers see them.
	BundleStub
	BundleBody

	formBits = 3
)

// ShortSize is the length of a short name. Anyone can grind a clash, so a
// short name is only ever a guess, which a signed hash then confirms.
const (
	ShortSize = 5
	shortMask = 1<<(8*ShortSize) - 1
)

// Key is a run's length and short name. No run's is zero.
type Key uint64

func keyOf(count int, digest *protocol.Hash) Key {
	return Key(count)<<(8*ShortSize) | Key(binary.BigEndian.Uint64(digest[24:]))&shortMask
}

// SingleKey returns the key of a run of one unit, given a number that ends with its short name.
func SingleKey(short uint64) Key { return 1<<(8*ShortSize) | Key(short&shortMask) }

// Count returns the length of the run.
func (k Key) Count() int { return int(k >> (8 * ShortSize)) }

// Key returns r's key.
func (r *Run) Key() Key { return keyOf(r.Len(), &r.Digest) }

// KeyOf returns the key of the run that has only the transaction with ref.
func KeyOf(ref protocol.Ref) Key { return keyOf(1, (*protocol.Hash)(&ref)) }

func (t *Tx) name() *protocol.Hash { return (*protocol.Hash)(&t.Ref) }
func (t *Tx) key() Key             { return keyOf(1, t.name()) }

// Name is what is known of a run's name. Digest is zero if only the short name is.
type Name struct {
	Key    Key
	Digest protocol.Hash
}

// Short reports whether only the short name is known.
func (n Name) Short() bool { return n.Digest == protocol.Hash{} }

// Correct takes what Guess gave for a whole name's key, and returns the run with that name, or nil.
// Like Guess, it is safe from any goroutine.
func (p *Pool) Correct(guess *Run, name Name) *Run {
	if guess != nil && guess.Digest == name.Digest {
		return guess
	}
	if run := p.runs.findOther(name); run != nil && run.state.Load()&stubless == 0 {
		return run
	}
	return nil
}

// Name returns r's whole name.
func (r *Run) Name() Name { return Name{r.Key(), r.Digest} }

// Name returns the name of the run that has only t.
func (t *Tx) Name() Name { return Name{t.key(), *t.name()} }

// Append appends the longest mention that n allows.
func (n Name) Append(b []byte) []byte {
	if n.Short() {
		return n.Key.AppendShort(appendTag(b, n.Key.Count(), Short))
	}
	return append(appendTag(b, n.Key.Count(), Named), n.Digest[:]...)
}

// Mention is a run as a peer describes it.
type Mention struct {
	Name
	Draft *Run // nil in the Short and Named forms
}

// Spelling returns the longest form short of Bodies that r allows.
func (r *Run) Spelling() Form {
	if r.Bare {
		return Refs
	}
	return Stubs
}

// Append appends a mention of r. The Stubs form needs a run that is not bare, and Bodies a whole one.
func (r *Run) Append(b []byte, form Form) []byte {
	tagged := form
	if form >= Stubs && r.IsBundle() {
		tagged += BundleStub - Stubs
	}
	b = appendTag(b, len(r.Txs), tagged)
	switch form {
	case Short:
		return r.Key().AppendShort(b)
	case Named:
		return append(b, r.Digest[:]...)
	case Refs:
		for _, tx := range r.Txs {
			b = append(b, tx.Ref[:]...)
		}
	case Stubs:
		for _, tx := range r.Txs {
			b = tx.AppendStub(b)
		}
	case Bodies:
		for _, tx := range r.Txs {
			b = append(b, tx.Body...)
		}
	}
	return b
}

// MentionBytes returns the length of what Append adds in the Refs form or a longer one.
func (r *Run) MentionBytes(form Form) int {
	var room [binary.MaxVarintLen16]byte
	tag := len(appendTag(room[:0], len(r.Txs), form))
	switch form {
	case Bodies:
		return tag + r.BodyBytes()
	case Stubs:
		return tag + r.StubBytes()
	}
	return tag + len(r.Txs)*len(protocol.Ref{})
}

func appendTag(b []byte, count int, form Form) []byte {
	return binary.AppendUvarint(b, uint64(count)<<formBits|uint64(form))
}

// AppendShort appends the short name alone.
func (k Key) AppendShort(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(k>>32)), uint32(k))
}

// ReadShort reads what AppendShort wrote for a run of count transactions.
func ReadShort(r *protocol.Reader, count int) Key {
	key := Key(count) << (8 * ShortSize)
	if b := r.Bytes(ShortSize); b != nil {
		key |= Key(b[0])<<32 | Key(binary.BigEndian.Uint32(b[1:]))
	}
	return key
}

var errMention = errors.New("a mention must have a known form and 1 to 1024 transactions, or one bundle")

// ReadTag reads how a mention starts.
func ReadTag(r *protocol.Reader) (count int, form Form) {
	tag := r.Uvarint()
	count, form = int(tag>>formBits), Form(tag&(1<<formBits-1))
	if count == 0 || count > MaxRun || form > BundleBody || form > Bodies && count > 1 {
		r.Fail(errMention)
		return 1, Short
	}
	return count, form
}

// ReadMention reads a mention in any form. Bodies are checked in all but their signatures and hashed
// here, so call it away from the pool's goroutine. A bundle has only its stub until Checker.TakeBundles.
func ReadMention(r *protocol.Reader, g *protocol.Genesis) Mention {
	count, form := ReadTag(r)
	return ReadAfterTag(r, g, count, form)
}

// ReadAfterTag is ReadMention for a caller that has called ReadTag.
func ReadAfterTag(r *protocol.Reader, g *protocol.Genesis, count int, form Form) Mention {
	switch form {
	case Short:
		return Mention{Name: Name{Key: ReadShort(r, count)}}
	case Named:
		digest := r.Hash()
		return Mention{Name: Name{keyOf(count, &digest), digest}}
	case BundleBody:
		return readBundle(r, g)
	}
	items := make([]Item, r.Fit(uint64(count), len(protocol.Ref{}), MaxRun))
	for i := range items {
		items[i] = ReadItem(r, g, form)
		// A body outlives its message, which a liar could pad to megabytes with repeats.
		items[i].Body = bytes.Clone(items[i].Body)
	}
	if r.Err() != nil {
		return Mention{}
	}
	draft := Draft(items...)
	return Mention{draft.Name(), draft}
}

// ReadItem reads one transaction in the Refs form or a longer one but BundleBody, and names it. Refs and Stubs need no g.
func ReadItem(r *protocol.Reader, g *protocol.Genesis, form Form) Item {
	switch form {
	case Refs:
		return Item{Ref: protocol.Ref(r.Hash())}
	case Stubs:
		return Stub(protocol.ID(r.Hash()), r.Signature())
	case BundleStub:
		if header := readHeader(r, g); header != nil {
			return HeaderItem(header)
		}
		return Item{}
	}
	tx := r.Tx()
	if err := g.ValidateTx(tx); err != nil {
		r.Fail(err)
		return Item{}
	}
	return TxItem(g.Network(), tx)
}
