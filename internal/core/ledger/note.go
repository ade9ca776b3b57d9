package ledger

import (
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Nearly always every lane lists the same *pool.Run, so the first to be read leaves a note in it,
// and the others never look at its transactions. A note of this era says that:
//
//   - no expiry is too far ahead if the run's stamp is Earliest or later;
//   - each transaction is done, or has the name that Names locates; First is the first such;
//   - if it is whole, the order has found them chained.
//
// Each of these stays true until the era ends. Notes never affect a result.

const (
	// A note's Names holds, from the top, where its names start, their number less one, and whole.
	whole     = 1
	countBits = 10
	maxNames  = 1 << (31 - countBits)

	// noName stands for a transaction that was done when its run was noted, and in First for a run
	// that is all done.
	noName = ^order.Name(0)

	// eraBlocks keeps the names few on a quiet network, and ends an era long before one can come round.
	eraBlocks = 256
)

// notes holds the names of the transactions in the runs noted in this era.
type notes struct {
	noteEra uint32
	names   []order.Name
}

func (n *notes) dropNotes() { n.noteEra, n.names = eras.Add(1), n.names[:0] }

// tendNotes starts a new era between blocks, so that a block seldom runs out of names.
func (n *notes) tendNotes(height uint64) {
	if len(n.names) > maxNames/2 || height%eraBlocks == 0 {
		n.dropNotes()
	}
}

func countOf(note *pool.RunNote) int { return int(note.Names>>1&(1<<countBits-1)) + 1 }

func (n *notes) namesOf(note *pool.RunNote) []order.Name {
	return n.names[note.Names>>(1+countBits):][:countOf(note)]
}

// takeNote leaves a note in a run, if all that a note says is true of it.
func (o *Orderer) takeNote(run *pool.Run) {
	from, count := len(o.names), len(run.Txs)
	if count == 0 || count > 1<<countBits || from+count > maxNames {
		return
	}
	note := pool.RunNote{Era: o.noteEra, Names: uint32(from<<countBits|(count-1)) << 1, First: uint64(noName)}
	for i, tx := range run.Txs {
		name := noName
		switch {
		case tx.Ledger&^done != o.era:
			o.names = o.names[:from]
			return
		case tx.Ledger&done != done:
			if name = o.rule.Name(order.Slot(tx.Ledger & done)); note.First == uint64(noName) {
				note.First = uint64(name)
			}
			note.Earliest = max(note.Earliest, o.config.Genesis.Params.EarliestStamp(tx.Expiry())-protocol.Stamp(i))
		}
		o.names = append(o.names, name)
	}
	if count == 1 {
		note.Names |= whole
	}
	run.Ledger = note
}
