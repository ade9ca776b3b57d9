package pool

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/fifo"
	"tidewater/protocol"
)

const (
	// linger is how long a new run stays findable when nothing holds it. That is as long as a node
	// may trail: one that forgot frames before it read their segments would have to fetch them all.
	linger = 6 * time.Second
	// A run goes sooner once final blocks have passed its arrival by lingerPast. A lane that is so far behind restarts.
	// This leans on no promise: a run that is listed after all is fetched.
	lingerPast = 3 * time.Second
	// usualLingerBytes is Pool.MaxLingerBytes unless that is set.
	usualLingerBytes = 512 << 20
	// unitBytes is about what a usual format 1 transaction takes, with its records and entries.
	unitBytes = 512
	// usualBodyBytes of those are its body.
	usualBodyBytes = 256
	// A pass learns about a tenth as many keys as there are classes.
	learntBits = 10
)

// Pool finds transactions and runs by name, for as long as they are held.
type Pool struct {
	// MaxLingerBytes bounds the runs that linger. Past it the oldest go early, and
	// are fetched if a lane then lists them.
	MaxLingerBytes int

	runs table[Run]
	txs  table[Tx] // of format 1

	now             time.Duration
	passed          time.Duration // what came before need not linger
	generations     generations
	lingering       fifo.Queue[aging]
	lingerBytes     int
	bundles         int
	weighedBytes    int // unitBytes and the body of each bundle, and what format 1 bodies have beyond the usual
	changes, bodies uint64
	// learnt has the low bits of changes, as of the last time that a key of some class became findable.
	learnt [1 << learntBits]uint32

	// Scratch space.
	keys      []Key
	releasing []place
}

type aging struct {
	since time.Duration
	at    place
	bytes uint32
}

// New returns an empty pool.
func New() *Pool {
	p := new(Pool)
	p.txs.init((*Tx).Name)
	p.runs.init((*Run).Name)
	p.runs.stale = p.listedLongAgo
	p.generations.next = firstSeat()
	p.beginGeneration()
	return p
}

// listedLongAgo reports whether r is unlikely to be what a short name means. A million units hold a clash by chance, and
// an author that has already let go of the older run gives the newer one's short name.
func (p *Pool) listedLongAgo(r *Run) bool {
	seat := Seat(r.state.Load() >> stateBits)
	return seat != 0 && !p.Open(seat)
}

// Reserve takes the memory for finding so many bundles now, so that no burst waits for it. More still fit.
func (p *Pool) Reserve(bundles int) { p.runs.reserve(bundles) }

// Len returns the number of transactions held.
func (p *Pool) Len() int { return p.txs.count + p.bundles }

// Load is Len, with one more for each unitBytes of the bodies of bundles and of long transactions.
func (p *Pool) Load() int { return p.txs.count + p.weighedBytes/unitBytes }

// Changes counts the times that the pool has learnt a run or a body.
func (p *Pool) Changes() uint64 { return p.changes }

func (p *Pool) classOf(key Key) *uint32 { return &p.learnt[p.runs.mix(key)>>(8*ShortSize-learntBits)] }

func (p *Pool) learn(key Key) {
	p.changes++
	*p.classOf(key) = uint32(p.changes)
}

// MayHaveLearnt is false if no run or stub with a key has come since Changes had a value. It costs far less than Find.
func (p *Pool) MayHaveLearnt(key Key, since uint64) bool {
	return uint64(uint32(p.changes)-*p.classOf(key)) < p.changes-since
}

// Bodies counts the bodies that it has learnt.
func (p *Pool) Bodies() uint64 { return p.bodies }

// Trails tells how far the last final block is behind the time of the last Tick.
func (p *Pool) Trails(lag time.Duration) {
	lag = max(lag, 0)
	p.passed, p.generations.span = p.now-lag-lingerPast, lag+generationSpan
}

// Tick moves the pool's time on, and lets go of runs that have lingered, or whose rentals have ended.
func (p *Pool) Tick(now time.Duration) {
	elapsed := now - p.now
	p.now = now
	p.tickGenerations(elapsed)
	old, before := p.releasing[:0], max(now-linger, p.passed)
	for p.lingering.First() != nil && (p.lingering.First().since < before || p.lingerBytes > cmp.Or(p.MaxLingerBytes, usualLingerBytes)) {
		aged := p.lingering.Pop()
		old, p.lingerBytes = append(old, aged.at), p.lingerBytes-int(aged.bytes)
	}
	p.release(old...)
	p.releasing = old
}

// Guess sets runs[i] to a run that has keys[i] and is not bare, or to nil. It may miss one, and of several
// it gives any. Unlike every other method it is safe from any goroutine, so each link can
// look up its own peer's entries.
func (p *Pool) Guess(keys []Key, runs []*Run) {
	var scout Scout
	clear(runs[:len(keys)])
	scout.Start(p, keys, runs)
	for from := 0; from < len(keys); from += ScoutSpan {
		scout.Next()
	}
}

// Find returns the run with a name, or nil if the pool has none or, for a short name, several.
func (p *Pool) Find(name Name) *Run {
	var run *Run
	var tx *Tx
	switch key, single := name.Key, name.Key.Count() == 1; {
	case !name.Short():
		if run = p.runs.find(name); run == nil && single {
			tx = p.txs.find(name)
		}
	case !p.Clashes(key):
		if run, _ = p.runs.guess(key); run == nil && single {
			tx, _ = p.txs.guess(key)
		}
	}
	if tx != nil {
		return p.Single(tx)
	}
	return run
}

// Clashes reports whether a short name may mean several runs here.
func (p *Pool) Clashes(key Key) bool {
	return p.runs.clashed(key) || key.Count() == 1 && p.txs.clashed(key)
}

// Adopt takes in a draft, which the caller gives up. It returns the pool's run of that
// name: the draft, or an earlier one that now knows all that the draft did.
func (p *Pool) Adopt(draft *Run) *Run {
	if run := p.runs.find(draft.Name()); run != nil {
		for i, tx := range run.Txs {
			p.merge(tx, draft.Txs[i])
		}
		if !draft.Bare {
			p.Identify(run)
		}
		return run
	}
	draft.Txs[0].dropUnverified()
	size := p.enter(draft, nil)
	p.lingering.Push(aging{p.now, draft.place, uint32(size)})
	p.lingerBytes += size
	return draft
}

// merge gives tx what a namesake has and it lacks.
func (p *Pool) merge(tx, namesake *Tx) {
	if tx.Bare() && !namesake.Bare() {
		namesake.dropUnverified()
		tx.ID, tx.stub = namesake.ID, namesake.stub
		p.learn(tx.key())
	}
	if tx.Body == nil && namesake.Body != nil {
		tx.Body = namesake.Body
		tx.Record, tx.Loc, tx.Place = namesake.Record, namesake.Loc, namesake.Place
		p.changes, p.bodies = p.changes+1, p.bodies+1
		p.weighBody(tx)
	}
	tx.Check.Settle(namesake.Check.Verdict())
	tx.Listed, tx.Reached = tx.Listed || namesake.Listed, max(tx.Reached, min(namesake.Reached, Pending))
}

// Known returns the transaction with ref, or nil if the pool has none.
func (p *Pool) Known(ref protocol.Ref) *Tx {
	digest := protocol.Hash(ref)
	name := Name{keyOf(1, &digest), digest}
	if !protocol.ID(ref).InBundle() {
		return p.txs.find(name)
	}
	if run := p.runs.find(name); run != nil {
		return run.Txs[0]
	}
	return nil
}

// Tx returns the transaction with ref, which it makes if there is none.
func (p *Pool) Tx(ref protocol.Ref) *Tx {
	return p.Best(&Tx{Ref: ref})
}

// Best returns tx if it has its body. Otherwise it returns the pool's Tx of the
// same name, which will get the body when that arrives.
func (p *Pool) Best(tx *Tx) *Tx {
	if tx.Body != nil || p.runOf(tx) != nil {
		return tx
	}
	known := p.Known(tx.Ref)
	if known == nil || known.Bare() && !tx.Bare() {
		return p.Adopt(Draft(tx.Stub())).Txs[0]
	}
	return known
}

// Single returns the run that has only tx.
func (p *Pool) Single(tx *Tx) *Run {
	if run := p.runOf(tx); run != nil && !run.Bare {
		return run
	}
	if run := p.runs.find(tx.Name()); run != nil {
		p.merge(run.Txs[0], tx)
		p.Identify(run)
		return run
	}
	return p.Adopt(newRun().fillSingle(tx))
}

// Revive returns r if the pool still holds it. Otherwise it returns the pool's
// current run of the same name, which then has all that r had.
func (p *Pool) Revive(r *Run) *Run {
	if p.has(r) {
		return r
	}
	draft := r // Adopt only reads it if there is a namesake
	if p.runs.find(r.Name()) == nil {
		draft = newRun().fill(slices.Clone(r.Txs), r.Digest)
		draft.Source = r.Source
		draft.setBare(r.Bare)
	}
	run := p.Adopt(draft)
	run.SetListed(run.Listed() || r.Listed())
	run.Form = r.Form
	return run
}
