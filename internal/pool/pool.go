package pool

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// linger is how long a new run stays findable when nothing holds it: long
// enough for the farthest lane's report of it to arrive.
const linger = 2 * time.Second

// Pool finds transactions and runs by name, for as long as they are held.
type Pool struct {
	txs  table[*Tx]
	runs table[*Run] // of two transactions or more

	shelf   shelf
	now     time.Duration
	fresh   []aging // oldest first
	changes uint64
}

type aging struct {
	run   *Run
	since time.Duration
}

// New returns an empty pool.
func New() *Pool { return &Pool{txs: newTable[*Tx](), runs: newTable[*Run]()} }

// Len returns the number of transactions held. One that has entered from the shelf counts twice.
func (p *Pool) Len() int { return p.txs.len() + p.shelf.len() }

// Changes counts the times that the pool has learnt a run or a body.
func (p *Pool) Changes() uint64 { return p.changes }

// Tick moves the pool's time on, and lets go of runs that have lingered.
func (p *Pool) Tick(now time.Duration) {
	p.now = now
	for len(p.fresh) > 0 && now-p.fresh[0].since > linger {
		p.Release(p.fresh[0].run)
		p.fresh[0] = aging{}
		p.fresh = p.fresh[1:]
	}
	p.clearShelf()
}

// Find returns the run that m names, or nil if the pool has none or, for a
// short name, several.
func (p *Pool) Find(m Mention) *Run {
	run := p.Peek(m)
	if run != nil && run.Shelved() {
		p.unshelve(run, func(int) bool { return true })
	}
	return run
}

// Peek is Find, but the run that it returns may be Shelved.
func (p *Pool) Peek(m Mention) *Run {
	if m.Mask != "" {
		if whole := p.Peek(Mention{Key: m.Key}); whole != nil {
			return p.take(whole, m.Mask)
		}
		return nil
	}
	var tx *Tx
	switch single := m.Key.Count() == 1; {
	case !single && m.Long == nil:
		return p.runs.guess(m.Key)
	case !single:
		return p.runs.find(m.Key, &m.Long.Digest)
	case m.Long == nil && p.txs.clashes[m.Key] > 0:
		return nil
	case m.Long == nil:
		tx = p.txs.first.get(m.Key)
	default:
		tx = p.txs.find(m.Key, &m.Long.Digest)
	}
	if tx == nil {
		if tx = p.fromShelf(m); tx == nil {
			return nil
		}
	}
	return tx.Single()
}

// Resolve is Find, but first takes in any references and bodies that m carries.
func (p *Pool) Resolve(m Mention) *Run {
	run := p.Find(m)
	if !m.hasItems() {
		return run
	}
	if run == nil {
		return p.adopt(m)
	}
	for i, tx := range run.Txs {
		p.fill(tx, m.Long.item(i))
	}
	return run
}

// fill gives tx its body, if it lacks one and item has it.
func (p *Pool) fill(tx *Tx, item Item) {
	if tx.Body == nil && item.Body != nil {
		tx.ID, tx.Body = item.ID, item.Body
		p.changes++
	}
}

// merge gives tx what a namesake has and it lacks: a body, and who answers for that.
func (p *Pool) merge(tx, namesake *Tx) {
	p.fill(tx, Item{Body: namesake.Body, ID: namesake.ID})
	if tx.Source.Load() != nil {
		return
	}
	if source := namesake.Source.Load(); source != nil {
		tx.Source.Store(source)
	} else if namesake.Check.Doubted() {
		tx.Check.Doubt()
	}
}

// enter has a run hold one of its new transactions, or the namesake that the pool knows.
func (p *Pool) enter(run *Run, i int) {
	tx := run.Txs[i]
	key := keyOf(1, tx.name())
	if known := p.txs.find(key, tx.name()); known == nil {
		p.txs.add(key, tx)
	} else {
		p.merge(known, tx)
		tx.Body, run.Txs[i] = nil, known
	}
	run.Txs[i].holds++
}

func (p *Pool) adopt(m Mention) *Run {
	run := m.Long.run()
	for _, tx := range run.Txs {
		p.txs.first.warm(keyOf(1, tx.name()))
	}
	for i := range run.Txs {
		p.enter(run, i)
	}
	if len(run.Txs) == 1 {
		run.Txs[0].single = run
	} else {
		p.runs.add(m.Key, run)
	}
	p.fresh = append(p.fresh, aging{run, p.now})
	p.changes++
	return run
}

// Tx returns the transaction with ref, which it makes if there is none.
func (p *Pool) Tx(ref protocol.Ref) *Tx {
	if tx := p.txs.find(keyOf(1, (*protocol.Hash)(&ref)), (*protocol.Hash)(&ref)); tx != nil {
		return tx
	}
	return p.adopt(MentionOf([]Item{{Ref: ref}})).Txs[0]
}

// Single returns the run that has only t.
func (t *Tx) Single() *Run {
	if t.single == nil {
		t.single = &Run{Digest: protocol.Hash(t.Ref), Txs: []*Tx{t}}
	}
	return t.single
}

// Clashes reports whether this pool knows another run with r's short name.
func (p *Pool) Clashes(r *Run) bool {
	key := r.frame().Key()
	return p.txs.clashes[key]+p.runs.clashes[key] > 0
}

// Hold keeps r and its transactions findable until the matching Release.
func (p *Pool) Hold(r *Run) {
	if r.holds++; r.holds > 1 {
		return
	}
	if len(r.Txs) > 1 && p.runs.find(r.Key(), &r.Digest) == nil {
		p.runs.add(r.Key(), r)
	}
	p.Pin(r.Txs)
}

// Release undoes one Hold.
func (p *Pool) Release(r *Run) {
	if r.holds--; r.holds > 0 {
		return
	}
	if len(r.Txs) > 1 {
		p.runs.remove(r.Key(), r)
	}
	p.Unpin(r.Txs)
}

// Pin keeps txs findable until the matching Unpin.
func (p *Pool) Pin(txs []*Tx) {
	for _, tx := range txs {
		if tx.holds++; tx.holds == 1 && p.txs.find(keyOf(1, tx.name()), tx.name()) == nil {
			p.txs.add(keyOf(1, tx.name()), tx)
		}
	}
}

// Unpin undoes one Pin.
func (p *Pool) Unpin(txs []*Tx) {
	for part := range slices.Chunk(txs, 64) {
		for _, tx := range part {
			if tx.holds == 1 {
				p.txs.first.warm(keyOf(1, tx.name()))
			}
		}
		for _, tx := range part {
			if tx.holds--; tx.holds == 0 {
				p.txs.remove(keyOf(1, tx.name()), tx)
			}
		}
	}
}

// Best returns tx if it has its body, and otherwise the namesake that the pool
// would give the body to.
func (p *Pool) Best(tx *Tx) *Tx {
	if tx.Body == nil {
		tx = p.Tx(tx.Ref)
		p.restock(tx)
	}
	return tx
}
