package ledger

import (
	"tidewater/internal/lane"
	"tidewater/internal/order"
	"tidewater/internal/order/simd"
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

// piece is the transactions of one of a segment's entries, from one place up to
// another. It holds no pointer, to spare the collector's write barrier.
type piece struct{ entry, from, to int }

// After a chain shorter than this, the rest of the run is likely to be broken up too.
const shortChain = 4

func (o *Orderer) knows(run *pool.Run) bool { return run.Ledger.Word&^done == o.era }

// admitPiece has the effect of admit on each transaction of a piece.
func (o *Orderer) admitPiece(lane int, entry lane.Entry, p piece, out *Ordered) {
	run, note := entry.Run, &entry.Run.Ledger
	if note.Word == o.era|done {
		return
	}
	if !o.knows(run) || entry.Stamp <= o.frontiers[lane] || entry.Stamp < note.Earliest {
		for i := p.from; i < p.to; i++ {
			o.admit(lane, run.Txs[i], entry.Stamp+protocol.Stamp(i), out)
		}
		if p.to == len(run.Txs) && !o.config.plain {
			o.takeNote(run)
		}
		return
	}
	i := p.from
	if slot := order.Slot(note.Word & done); i == 0 && o.pending.txs[slot] == note.First {
		i = o.rule.ReportChain(lane, slot, entry.Stamp, p.to)
	}
	finished := 0
	for warmed, last := i, i; i < p.to; i += last {
		if last < shortChain && i >= warmed {
			warmed = min(i+warmSpan, p.to)
			o.warmChains(run.Txs[i:warmed])
		}
		if word := run.Txs[i].Ledger & done; word == done {
			last, finished = 1, finished+1
		} else {
			last = o.rule.ReportChain(lane, order.Slot(word), entry.Stamp+protocol.Stamp(i), p.to-i)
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

// warmChains starts to load what reports of a known run's transactions will need.
func (o *Orderer) warmChains(txs []*pool.Tx) {
	for _, tx := range txs {
		simd.Touch(&tx.Ledger)
	}
	for _, tx := range txs {
		if word := tx.Ledger & done; word != done {
			o.rule.Warm(order.Slot(word))
		}
	}
}

// warmPieces starts to load what admitPiece will need. Each loop follows the
// pointers that the one before has fetched.
func (o *Orderer) warmPieces(entries []lane.Entry) {
	unknown := false
	for _, p := range o.pieces {
		switch run := entries[p.entry].Run; {
		case !o.knows(run):
			unknown = true
			for _, tx := range run.Txs[p.from:p.to] {
				simd.Touch(&tx.Ref)
				simd.Touch(&tx.Ledger)
			}
		case run.Ledger.Word&done != done:
			slot := order.Slot(run.Ledger.Word & done)
			simd.Touch(&o.pending.txs[slot])
			o.rule.Warm(slot)
		}
	}
	if !unknown {
		return
	}
	for _, p := range o.pieces {
		run := entries[p.entry].Run
		if o.knows(run) {
			continue
		}
		for _, tx := range run.Txs[p.from:p.to] {
			if tx.Ledger&^done != o.era {
				o.pending.warm(hashRef(&tx.Ref))
				o.ordered.warm(hashOf((*[32]byte)(&tx.Ref)))
			}
		}
	}
}
