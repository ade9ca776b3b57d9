package pool

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"tidewater/internal/core/order/simd"
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

const (
	// linger is how long a new run stays findable when nothing holds it. That is as long as a node
	// may trail: one that forgot frames before it read their segments would have to fetch them all.
	linger = 6 * time.Second
	// usualLingerBytes is Pool.MaxLingerBytes unless that is set.
	usualLingerBytes = 512 << 20
	// unitBytes is about what a usual format 1 transaction takes, with its records and entries.
	unitBytes = 512
)

// Pool finds transactions and runs by name, for as long as they are held.
type Pool struct {
	// MaxLingerBytes bounds the runs that linger. Past it the oldest go early, and
	// are fetched if a lane then lists them.
	MaxLingerBytes int

	txs  table[Tx]
	runs table[Run]
	bare table[Run] // see tableOf

	now             time.Duration
	generations     generations
	lingering       fifo.Queue[aging]
	lingerBytes     int
	bundleBytes     int // of the bodies held
	changes, bodies uint64

	// Scratch space.
	keys      []Key
	releasing []*Run
	unpinning []*Tx
}

type aging struct {
	run   *Run
	since time.Duration
	bytes int
}

// New returns an empty pool.
func New() *Pool {
	p := new(Pool)
	p.txs.private = true
	p.txs.init((*Tx).Name)
	p.runs.init((*Run).Name)
	p.bare.init((*Run).Name)
	p.beginGeneration()
	return p
}

// Len returns the number of transactions held.
func (p *Pool) Len() int { return p.txs.count }

// Load is Len, with one more for each unitBytes of the bundles' bodies.
func (p *Pool) Load() int { return p.txs.count + p.bundleBytes/unitBytes }

// Changes counts the times that the pool has learnt a run or a body.
func (p *Pool) Changes() uint64 { return p.changes }

// Bodies counts the bodies that it has learnt.
func (p *Pool) Bodies() uint64 { return p.bodies }

// Tick moves the pool's time on, and lets go of runs that have lingered, or whose rentals have ended.
func (p *Pool) Tick(now time.Duration) {
	elapsed := now - p.now
	p.now = now
	p.tickGenerations(elapsed)
	old := p.releasing[:0]
	for p.lingering.First() != nil && (now-p.lingering.First().since > linger || p.lingerBytes > cmp.Or(p.MaxLingerBytes, usualLingerBytes)) {
		aged := p.lingering.Pop()
		old, p.lingerBytes = append(old, aged.run), p.lingerBytes-aged.bytes
	}
	p.Release(old...)
	clear(old)
	p.releasing = old
}

// Guess sets runs[i] to a run that has keys[i], or to nil. It may miss one, and of several
// it gives any. Unlike every other method it is safe from any goroutine, so each link can
// look up its own peer's entries.
func (p *Pool) Guess(keys []Key, runs []*Run) {
	for from := 0; from < len(keys); from += warmSpan {
		part := span(keys, from)
		p.runs.findEach(part, runs)
		simd.TouchPointed(runs[:len(part)], 0, unsafe.Offsetof(Run{}.Digest))
		for i, key := range part {
			if runs[i] != nil && runs[i].Key() != key {
				runs[i] = nil
			}
		}
		runs = runs[len(part):]
	}
}

// Find returns the run with a name, or nil if the pool has none or, for a short name, several.
func (p *Pool) Find(name Name) *Run {
	var run *Run
	var tx *Tx
	switch key, single := name.Key, name.Key.Count() == 1; {
	case !name.Short():
		if run = p.run(name); run == nil && single {
			tx = p.txs.find(name)
		}
	case !p.Clashes(key):
		if run, _ = p.runs.guess(key); run == nil {
			run, _ = p.bare.guess(key)
		}
		if run == nil && single {
			tx, _ = p.txs.guess(key)
		}
	}
	if tx != nil {
		return p.Single(tx)
	}
	return run
}

func (p *Pool) run(name Name) *Run {
	if run := p.runs.find(name); run != nil || p.bare.count == 0 {
		return run
	}
	return p.bare.find(name)
}

// Clashes reports whether a short name may mean several runs here.
func (p *Pool) Clashes(key Key) bool {
	return p.runs.clashed(key) || p.bare.clashed(key) || key.Count() == 1 && p.txs.clashed(key)
}

// Adopt takes in a draft, which the caller gives up. It returns the pool's run of that
// name: the draft, or an earlier one that now knows all that the draft did.
func (p *Pool) Adopt(draft *Run) *Run {
	if run := p.run(draft.Name()); run != nil {
		for i, tx := range run.Txs {
			p.merge(tx, draft.Txs[i])
		}
		if !draft.Bare {
			p.Identify(run)
		}
		return run
	}
	size := RecordBytes
	for i, tx := range draft.Txs {
		if ahead := i + warmSpan; i%warmSpan == 0 && ahead < len(draft.Txs) {
			p.keys = appendKeys(p.keys[:0], draft.Txs[ahead:min(ahead+warmSpan, len(draft.Txs))])
			p.txs.warm(p.keys)
		}
		size += RecordBytes + len(tx.Body)
		if len(draft.Txs) > 1 && protocol.ID(tx.Ref).InBundle() {
			// A liar's bare reference could match a bundle, which must be a run by
			// itself. A permanent hold keeps this Tx out of the table, so that it is
			// never merged with the bundle.
			tx.holds = max(tx.holds, 1)
		} else if known := p.txs.add(tx); known != tx {
			p.merge(known, tx)
			draft.Txs[i] = known
		} else if tx.Body != nil && tx.holds == 0 {
			p.bodies++
		}
		p.hold(draft.Txs[i])
	}
	draft.holds, draft.unverified = 1, nil
	p.tableOf(draft).add(draft)
	p.lingering.Push(aging{draft, p.now, size})
	p.lingerBytes += size
	p.changes++
	return draft
}

// merge gives tx what a namesake has and it lacks.
func (p *Pool) merge(tx, namesake *Tx) {
	if tx.Bare() && !namesake.Bare() {
		tx.ID, tx.stub = namesake.ID, namesake.stub
	}
	if tx.Body == nil && namesake.Body != nil {
		tx.Body = namesake.Body
		tx.Record, tx.Loc, tx.Place = namesake.Record, namesake.Loc, namesake.Place
		if p.changes, p.bodies = p.changes+1, p.bodies+1; tx.holds > 0 {
			p.bundleBytes += tx.bundleBytes()
		}
	}
	tx.Check.Settle(namesake.Check.Verdict())
	tx.Listed, tx.Reached = tx.Listed || namesake.Listed, max(tx.Reached, min(namesake.Reached, Pending))
}

// Known returns the transaction with ref, or nil if the pool has none.
func (p *Pool) Known(ref protocol.Ref) *Tx {
	digest := protocol.Hash(ref)
	return p.txs.find(Name{keyOf(1, &digest), digest})
}

// Tx returns the transaction with ref, which it makes if there is none.
func (p *Pool) Tx(ref protocol.Ref) *Tx {
	return p.Best(&Tx{Ref: ref})
}

// Best returns tx if it has its body. Otherwise it returns the pool's Tx of the
// same name, which will get the body when that arrives.
func (p *Pool) Best(tx *Tx) *Tx {
	if tx.Body != nil {
		return tx
	}
	known := p.txs.find(tx.Name())
	if known == nil || known.Bare() && !tx.Bare() {
		return p.Adopt(Draft(tx.Stub())).Txs[0]
	}
	return known
}

// Single returns the run that has only tx.
func (p *Pool) Single(tx *Tx) *Run {
	if run := p.run(tx.Name()); run != nil {
		p.merge(run.Txs[0], tx)
		p.Identify(run)
		return run
	}
	single := &struct {
		Run
		list [1]*Tx
	}{list: [1]*Tx{tx}}
	single.number = lastNumber.Add(1)
	return p.Adopt(single.fill(single.list[:], *tx.name()))
}

// Revive returns r if the pool still holds it. Otherwise it returns the pool's
// current run of the same name, which then has all that r had.
func (p *Pool) Revive(r *Run) *Run {
	if r.holds > 0 {
		return r
	}
	draft := r // Adopt only reads it if there is a namesake
	if p.run(r.Name()) == nil {
		draft = NewRuns(1)[0].fill(slices.Clone(r.Txs), r.Digest)
		draft.Source, draft.Bare = r.Source, r.Bare
	}
	run := p.Adopt(draft)
	run.SetListed(run.Listed() || r.Listed())
	run.Form = r.Form
	return run
}

// Hold keeps r and its transactions findable until the matching Release.
func (p *Pool) Hold(r *Run) {
	if r.holds++; r.holds == 1 {
		p.tableOf(r).add(r)
		p.Pin(r.Txs)
	}
}

// Release undoes one Hold of each run.
func (p *Pool) Release(runs ...*Run) {
	var freed [warmSpan]*Run
	var keys [warmSpan]Key
	for part := range slices.Chunk(runs, warmSpan) {
		simd.TouchPointed(part, 0, unsafe.Offsetof(Run{}.holds))
		count := 0
		for _, r := range part {
			if r.holds--; r.holds == 0 {
				r.WarmName()
				simd.Touch(&r.Txs[0])
				freed[count], count = r, count+1
			} else if r.holds < 0 {
				panic("pool: a run is released more often than it was held")
			}
		}
		txs := p.unpinning[:0]
		for i, r := range freed[:count] {
			keys[i], txs = r.Key(), append(txs, r.Txs...)
		}
		p.Unpin(txs)
		p.runs.warmPlaces(keys[:count])
		for _, r := range freed[:count] {
			p.tableOf(r).remove(r)
		}
		clear(txs)
		p.unpinning = txs
	}
}

// Pin keeps txs findable until the matching Unpin. It replaces each Tx that the
// pool has released with the pool's Tx of the same name.
func (p *Pool) Pin(txs []*Tx) {
	for i, tx := range txs {
		if tx.holds == 0 {
			txs[i] = p.txs.add(tx)
			p.merge(txs[i], tx)
		}
		p.hold(txs[i])
	}
}

func (p *Pool) hold(tx *Tx) {
	if tx.holds++; tx.holds == 1 {
		p.bundleBytes += tx.bundleBytes()
	}
}

// Unpin undoes one Pin.
func (p *Pool) Unpin(txs []*Tx) {
	var keys [warmSpan]Key
	for part := range slices.Chunk(txs, warmSpan) {
		WarmTxs(part)
		p.txs.warmPlaces(appendKeys(keys[:0], part))
		for _, tx := range part {
			if tx.holds--; tx.holds == 0 {
				p.txs.remove(tx)
				p.bundleBytes -= tx.bundleBytes()
			} else if tx.holds < 0 {
				panic("pool: a transaction is unpinned more often than it was pinned")
			}
		}
	}
}
