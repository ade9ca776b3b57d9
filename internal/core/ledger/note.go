package ledger

import (
	"math"
	"slices"

	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Nearly always every lane lists the same *pool.Run, so the first to be read leaves a note of it,
// and the others never look at its transactions. A note says that:
//
//   - no expiry is too far ahead if the run's stamp is earliest or later;
//   - each transaction is done, or has the name that names locates; first is the first such;
//   - if it is whole, the order has found them chained;
//   - if it is a bundle, its predecessor is decided or is after.
//
// Each of these stays true until the notes are dropped. Notes never affect a result.

const (
	// The after of a note of several transactions holds, from the top, where its names start, their
	// number less one, and whole. That takes 32 bits, and any name takes more.
	whole     = 1
	countBits = 10
	maxNames  = 1 << (31 - countBits)

	// noName stands for a transaction that was done when its run was noted. As a
	// note's first, it means that the whole run is done.
	noName = order.NoName

	// The ring of notes doubles, up to 64 MiB, until it lasts for eraBlocks.
	leastNotes = 1 << 9
	maxNotes   = 1 << 21
	eraBlocks  = 64
	// nameBlocks keeps the names few on a quiet network.
	nameBlocks = 256
)

// note is what the ledger remembers of a run. The zero value remembers nothing.
type note struct {
	earliest     protocol.Stamp
	first, after order.Name
	number       uint64 // of the run, and not zero
}

// isSeveral reports whether the note is of more than one transaction.
func (n *note) isSeveral() bool { return n.after-1 < math.MaxUint32 }

// notes is a ring of them by the run's number, and has the names of runs of several transactions.
type notes struct {
	ring  []note
	wear  int // notes taken in this era
	names []order.Name
}

// noteOf returns the note of the run with a number, or nil.
func (n *notes) noteOf(run uint64) *note {
	if note := &n.ring[run&uint64(len(n.ring)-1)]; note.number == run && run != 0 {
		return note
	}
	return nil
}

func (n *notes) dropNotes() {
	if n.ring == nil {
		n.ring = make([]note, leastNotes)
	}
	clear(n.ring)
	n.names = n.names[:0]
}

// tendNotes makes room between blocks, so that a block seldom runs out.
func (n *notes) tendNotes(height uint64) {
	if len(n.names) > maxNames/2 || len(n.names) > 0 && height%nameBlocks == 0 {
		n.dropNotes()
	}
	if n.wear > len(n.ring) && len(n.ring) < maxNotes {
		// Each note is then also where its number never leads.
		n.ring = slices.Concat(n.ring, n.ring)
	}
	if height%eraBlocks == 0 {
		n.wear = 0
	}
}

// countOf takes the note of several transactions, and so does namesOf.
func countOf(note *note) int { return int(note.after>>1&(1<<countBits-1)) + 1 }

func (n *notes) namesOf(note *note) []order.Name {
	return n.names[note.after>>(1+countBits):][:countOf(note)]
}

// takeNote notes a run, given the name of each of its transactions, if there is room.
func (o *Orderer) takeNote(number uint64, txs []*pool.Tx, names []order.Name, after order.Name) {
	into, from, count := &o.ring[number&uint64(len(o.ring)-1)], len(o.names), len(names)
	if into.number == number || count == 0 || count > 1<<countBits || from+count > maxNames {
		return
	}
	o.wear++
	*into = note{number: number, after: after}
	for i, name := range slices.Backward(names) {
		if name != noName {
			into.first = name
			into.earliest = max(into.earliest, o.config.Genesis.Params.EarliestStamp(txs[i].Expiry())-protocol.Stamp(i))
		}
	}
	if count > 1 {
		into.after, o.names = order.Name(from<<countBits|(count-1))<<1, append(o.names, names...)
		o.sample(into)
	}
}
