package pool

import (
	"slices"

	"tidewater/protocol"
)

// A run is findable while it has a hold. A bundle is found through its run. A format 1
// transaction may be in many runs, so it has a place of its own, which each of them holds.

// inRun reports whether t is found only through the run that has it alone. A liar's bare reference
// could match a bundle, so one with the format bit in a longer run is not found at all, and is never merged.
func (t *Tx) inRun() bool { return protocol.ID(t.Ref).InBundle() }

func (p *Pool) has(r *Run) bool { return p.runs.has(r.place, r) }

// enter gives r a place with one hold, and returns about how many bytes it takes. A run
// that has a namesake in the pool is not findable. Its transactions become the pool's.
func (p *Pool) enter(r, namesake *Run) (size int) {
	var state cellState
	for i, tx := range r.Txs {
		if ahead := i + warmSpan; i%warmSpan == 0 && ahead < len(r.Txs) {
			p.keys = appendKeys(p.keys[:0], r.Txs[ahead:min(ahead+warmSpan, len(r.Txs))])
			p.txs.warm(p.keys)
		}
		size += RecordBytes + len(tx.Body)
		if !tx.inRun() {
			r.Txs[i], state.plain = p.holdTx(tx), true
		} else if namesake != nil && len(r.Txs) == 1 {
			p.merge(namesake.Txs[0], tx)
			r.Txs[0] = namesake.Txs[0]
		}
	}
	if namesake != nil {
		r.place = p.runs.put(r)
	} else {
		r.place = p.runs.add(r, r.Name())
		p.learn(r.Key())
		if tx := r.Txs[0]; len(r.Txs) == 1 && tx.inRun() {
			tx.place, state.bytes = r.place, uint32(unitBytes+len(tx.Body))
			if p.bundles++; tx.Body != nil {
				p.bodies++
			}
		}
	}
	kept := p.runs.state(r.place)
	kept.plain, kept.bytes, p.weighedBytes = state.plain, state.bytes, p.weighedBytes+int(state.bytes)
	return RecordBytes + size
}

// holdTx holds and returns the pool's namesake of a format 1 transaction, which is tx itself if there was none.
func (p *Pool) holdTx(tx *Tx) *Tx {
	if !p.txs.has(tx.place, tx) {
		known := p.txs.find(tx.Name())
		if known == nil {
			p.learn(tx.key())
			if tx.place = p.txs.add(tx, tx.Name()); tx.Body != nil {
				p.bodies++
				p.weighBody(tx)
			}
			return tx
		}
		p.merge(known, tx)
		tx = known
	}
	p.txs.state(tx.place).holds++
	return tx
}

// weighBody counts the body that tx has just got, if the pool holds tx.
func (p *Pool) weighBody(tx *Tx) {
	var state *cellState
	bytes := len(tx.Body)
	if run := p.runOf(tx); run != nil && p.runs.state(run.place).bytes > 0 {
		state = p.runs.state(run.place)
	} else if !tx.inRun() && p.txs.has(tx.place, tx) {
		state, bytes = p.txs.state(tx.place), max(bytes-usualBodyBytes, 0)
	} else {
		return
	}
	state.bytes, p.weighedBytes = state.bytes+uint32(bytes), p.weighedBytes+bytes
}

// runOf returns the pool's run that has only tx, if tx is found through it, or nil.
func (p *Pool) runOf(tx *Tx) *Run {
	if !tx.inRun() || int(tx.place.cell()) >= len(p.runs.states) {
		return nil
	}
	if run := p.runs.at(tx.place); run != nil && len(run.Txs) == 1 && run.Txs[0] == tx {
		return run
	}
	return nil
}

// Hold keeps r and its transactions findable until the matching Release.
func (p *Pool) Hold(r *Run) {
	if p.has(r) {
		p.runs.state(r.place).holds++
	} else {
		p.enter(r, p.runs.find(r.Name()))
	}
}

// Release undoes one Hold.
func (p *Pool) Release(r *Run) {
	if !p.has(r) {
		panic("pool: a run is released more often than it was held")
	}
	p.release(r.place)
}

// release ends one hold of the run at each place. It loads only those of format 1.
func (p *Pool) release(places ...place) {
	var room [warmSpan]*Run
	plain := room[:0]
	for _, at := range places {
		if !p.runs.release(at) {
			continue
		}
		if state := p.runs.state(at); state.plain {
			plain = append(plain, p.runs.at(at))
		} else if state.bytes > 0 {
			p.bundles, p.weighedBytes = p.bundles-1, p.weighedBytes-int(state.bytes)
		}
		if p.runs.remove(at); len(plain) == len(room) {
			plain = p.releaseTxs(plain)
		}
	}
	p.releaseTxs(plain)
}

func (p *Pool) releaseTxs(runs []*Run) (none []*Run) {
	WarmRuns(runs, 0)
	WarmUnits(runs)
	for _, r := range runs {
		for i, tx := range r.Txs {
			if WarmAhead(r.Txs, i); !tx.inRun() {
				p.releaseTx(tx.place)
			}
		}
	}
	return runs[:0]
}

func (p *Pool) releaseTx(at place) {
	if p.txs.release(at) {
		p.weighedBytes -= int(p.txs.state(at).bytes)
		p.txs.remove(at)
	}
}

// Pins keeps transactions findable until Unpin. The zero value keeps none.
type Pins struct{ runs, txs []place }

// Pin adds txs to pins. It replaces each Tx that the pool has released with the pool's Tx of the same name.
func (p *Pool) Pin(pins *Pins, txs []*Tx) {
	pins.runs = slices.Grow(pins.runs, len(txs))
	for i, tx := range txs {
		if !tx.inRun() {
			txs[i] = p.holdTx(tx)
			pins.txs = append(pins.txs, txs[i].place)
			continue
		}
		run := p.Single(tx)
		p.Hold(run)
		txs[i], pins.runs = run.Txs[0], append(pins.runs, run.place)
	}
}

// Unpin lets go of all that pins has, and empties it.
func (p *Pool) Unpin(pins *Pins) {
	p.release(pins.runs...)
	for _, at := range pins.txs {
		p.releaseTx(at)
	}
	*pins = Pins{}
}
