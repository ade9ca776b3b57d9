package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
)

// Entry is one position of the feed, and one leaf of its Merkle tree.
type Entry struct {
	Position uint64 `json:"position"`
	Batch    uint64 `json:"batch"`
	Time     Stamp  `json:"time"`
	ID       ID     `json:"id"`
	Ref      Ref    `json:"ref"`

	unlimited mark // see Proven.NoteEditions
}

// mark is a flag that == does not see, so that an entry equals its saved copies. It is the sign of a zero.
type mark float32

func markIf(set bool) mark {
	if set {
		return mark(math.Copysign(0, -1))
	}
	return 0
}

func (m mark) isSet() bool { return math.Signbit(float64(m)) }

// EntrySize is the size of an Entry's binary form.
const EntrySize = 3*8 + len(ID{}) + len(Ref{})

// Append appends e's binary form to b.
func (e Entry) Append(b []byte) []byte {
	b = slices.Grow(b, EntrySize)
	e.put((*[EntrySize]byte)(b[len(b):][:EntrySize]))
	return b[:len(b)+EntrySize]
}

func (e *Entry) put(b *[EntrySize]byte) {
	binary.BigEndian.PutUint64(b[0:], e.Position)
	binary.BigEndian.PutUint64(b[8:], e.Batch)
	binary.BigEndian.PutUint64(b[16:], uint64(e.Time))
	*(*ID)(b[24:]), *(*Ref)(b[24+len(e.ID):]) = e.ID, e.Ref
}

// Entry reads what Entry.Append wrote.
func (r *Reader) Entry() Entry {
	return Entry{Position: r.Uint64(), Batch: r.Uint64(), Time: Stamp(r.Uint64()), ID: ID(r.Hash()), Ref: Ref(r.Hash())}
}

// Leaf returns the RFC 6962 leaf hash of e's binary form.
func (e Entry) Leaf() Hash {
	var input [1 + EntrySize]byte
	return sha256.Sum256(e.Append(input[:1]))
}

// Leaves returns the leaf hash of each entry.
func Leaves(entries []Entry) []Hash { return AppendLeaves(nil, entries) }

// AppendLeaves appends what Leaves returns to leaves.
func AppendLeaves(leaves []Hash, entries []Entry) []Hash {
	return appendAlikeSums(leaves, len(entries), func(b []byte, i int) []byte {
		b = append(slices.Grow(b, 1+EntrySize), 0)[:len(b)+1+EntrySize]
		entries[i].put((*[EntrySize]byte)(b[len(b)-EntrySize:]))
		return b
	})
}
