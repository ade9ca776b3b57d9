package ledger

import (
	"tidewater/internal/lane"
	"tidewater/internal/order"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// Nearly always every lane lists the same *pool.Run, so the first to be read
// leaves a note in it. A note whose Word is of this era says that:
//
//   - each transaction's own word is of this era, so it is pending or done;
//   - the order chains nothing after one of them but the next in the run;
//   - no expiry is too far ahead if the run's stamp is Earliest or later;
//   - all are done, if Word says done; else Word has a slot, which is that of the
//     run's First transaction if the slot holds First.
//
// Each of these stays true until the era ends. Notes never affect a result.

// piece is the transactions of an entry from one place up to another.
type piece struct {
	lane.Entry
	from, to int
}

func (o *Orderer) knows(run *pool.Run) bool { return run.Ledger.Word&^done == o.era }

// admitPiece has the effect of admit on each transaction of a piece.
func (o *Orderer) admitPiece(lane int, p piece, out *Ordered) {
	run, note := p.Run, &p.Run.Ledger
	if note.Word == o.era|done {
		return
	}
	if !o.knows(run) || p.Stamp <= o.frontiers[lane] || p.Stamp < note.Earliest {
		for i := p.from; i < p.to; i++ {
			o.admit(lane, run.Txs[i], p.Stamp+protocol.Stamp(i), out)
		}
		if p.to == len(run.Txs) && !o.config.plain {
			o.takeNote(run)
		}
		return
	}
	i := p.from
	if slot := order.Slot(note.Word & done); i == 0 && o.pending.txs[slot] == note.First {
		i = o.rule.ReportChain(lane, slot, p.Stamp, p.to)
	}
	finished := 0
	for i < p.to {
		if word := run.Txs[i].Ledger & done; word == done {
			i, finished = i+1, finished+1
		} else {
			i += o.rule.ReportChain(lane, order.Slot(word), p.Stamp+protocol.Stamp(i), p.to-i)
		}
	}
	if finished == len(run.Txs) {
		note.Word = o.era | done
	}
}

// takeNote leaves a note in a run, if all that a note says is true of it.
func (o *Orderer) takeNote(run *pool.Run) {
	note, next := pool.RunNote{Word: o.era | done}, order.NoSlot
	for i := len(run.Txs) - 1; i >= 0; i-- {
		tx := run.Txs[i]
		if tx.Ledger&^done != o.era {
			return
		}
		if tx.Ledger&done == done {
			next = order.NoSlot
			continue
		}
		slot := order.Slot(tx.Ledger & done)
		if i < len(run.Txs)-1 && !o.rule.ChainsOnly(slot, next) {
			return
		}
		note.Earliest = max(note.Earliest, tx.Ref.Expiry()-o.config.Genesis.Params.MaxExpiry-protocol.Stamp(i))
		note.Word, note.First, next = tx.Ledger, run.Txs[0], slot
	}
	run.Ledger = note
}

// warmPieces loads, in loops whose misses overlap, what admitPiece will need.
func (o *Orderer) warmPieces() {
	var unknown uint64
	for _, p := range o.pieces {
		switch word := p.Run.Ledger.Word; {
		case word&^done != o.era:
			for _, tx := range p.Run.Txs[p.from:p.to] {
				unknown |= tx.Ledger ^ o.era
			}
		case word&done != done:
			if slot := order.Slot(word & done); o.pending.txs[slot] != nil {
				o.rule.Warm(slot)
			}
		}
	}
	if unknown&^done == 0 {
		return
	}
	for _, p := range o.pieces {
		if o.knows(p.Run) {
			continue
		}
		for _, tx := range p.Run.Txs[p.from:p.to] {
			if tx.Ledger&^done != o.era {
				o.warmer.pending(o.pending, o.pending.hash(&tx.Ref))
				o.warmer.name(o.ordered, (*[32]byte)(&tx.Ref))
			}
		}
	}
	o.warmer.load()
}
