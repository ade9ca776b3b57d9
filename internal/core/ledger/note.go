package ledger

import (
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
//   - if it is a bundle, its predecessor is decided or is the one in its link.
//
// Each of these stays true until the era ends. Notes never affect a result.

const (
	// A note's names holds, from the top, where its names start, their number less one, and whole.
	whole     = 1
	countBits = 10
	maxNames  = 1 << (31 - countBits)

	// noName stands for a transaction that was done when its run was noted. As a
	// note's first, it means that the whole run is done.
	noName = ^order.Name(0)

	// eraBlocks keeps the notes few on a quiet network.
	eraBlocks = 256
	// maxNotePages is 64 MiB of notes.
	maxNotePages = 1 << 14
)

// note is what the ledger remembers of a run. The zero value remembers nothing.
type note struct {
	first          order.Name
	earliest       protocol.Stamp
	after          order.Name // of its link, whose fields would not pack
	names          uint32
	taken, follows bool
}

// A notePage has the notes of runs with consecutive numbers.
type notePage [128]note

// notes holds those of this era, by the run's number, and the names of their transactions.
type notes struct {
	pages map[uint64]*notePage
	// recent saves the map lookup.
	recent [8192]struct {
		number uint64
		page   []note // a pointer would be checked by a load, which misses the cache
	}
	names []order.Name
}

// noteOf returns where the note of the run with a number is kept until the era ends.
func (n *notes) noteOf(run uint64) *note {
	const size = uint64(len(notePage{}))
	number := run / size
	recent := &n.recent[number%uint64(len(n.recent))]
	if recent.number != number || recent.page == nil {
		recent.number, recent.page = number, n.page(number)[:]
	}
	return &recent.page[run%size]
}

func (n *notes) page(number uint64) *notePage {
	if n.pages[number] == nil {
		n.pages[number] = new(notePage)
	}
	return n.pages[number]
}

func (n *notes) dropNotes() { *n = notes{pages: map[uint64]*notePage{}, names: n.names[:0]} }

// tendNotes starts a new era between blocks, so that a block seldom runs out of names.
func (n *notes) tendNotes(height uint64) {
	if len(n.names) > maxNames/2 || len(n.pages) > maxNotePages || height%eraBlocks == 0 {
		n.dropNotes()
	}
}

func countOf(note *note) int { return int(note.names>>1&(1<<countBits-1)) + 1 }

// isSingle reports whether a note is taken, and of one transaction.
func (n *note) isSingle() bool { return n.names&(1<<(1+countBits)-1) == whole }

func (n *notes) namesOf(note *note) []order.Name {
	return n.names[note.names>>(1+countBits):][:countOf(note)]
}

// takeNote notes a run, given the name of each of its transactions, if there is room.
func (o *Orderer) takeNote(run *pool.Run, names []order.Name, link link, into *note) {
	from, count := len(o.names), len(names)
	if count == 0 || count > 1<<countBits || from+count > maxNames {
		return
	}
	*into = note{taken: true, names: uint32(from<<countBits|(count-1)) << 1, first: noName, after: link.after, follows: link.follows}
	for i, name := range slices.Backward(names) {
		if name != noName {
			into.first = name
			into.earliest = max(into.earliest, o.config.Genesis.Params.EarliestStamp(run.Txs[i].Expiry())-protocol.Stamp(i))
		}
	}
	if count == 1 {
		into.names |= whole
	}
	o.names = append(o.names, names...)
	o.sample(into)
}
