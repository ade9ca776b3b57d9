package replica

import (
	"slices"
	"time"

	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
)

const (
	// A run that a segment names usually comes from its client within grace.
	// After that its first namer and the nearest peer are asked for its bodies, and
	// after secondGrace every peer that named it is asked for its references, which
	// is all that a segment needs, so that no lane depends on another's author.
	grace       = 15 * time.Millisecond
	secondGrace = 75 * time.Millisecond
	// Those references cost n times what one copy of the bodies does. When a peer's
	// ration of them is gone, the links are likely to be full already, and its
	// segments wait for longGrace before any second request.
	longGrace = 500 * time.Millisecond
	// A segment that still lacks a run after giveUp is dropped, and fetched again.
	giveUp = 2 * time.Second

	// What may wait for runs, from each peer.
	maxWaiting      = 1024
	maxWaitingBytes = 16 << 20
	// Between ticks, a peer's segments are tried again only until this many have failed.
	// A lane's later segments are of no use before its earlier ones.
	retryDepth = 4
)

// inbox holds the segments that name a run which has not arrived.
type inbox struct {
	waiting [][]*waiting // by the peer that sent them, and then the copies
	bytes   []int
	changes uint64 // of the pool, at the last retry
}

type waiting struct {
	*lane.Packed
	size  int
	since time.Duration
	asks  int
}

// allAsks is how often a segment's runs are asked for: first bodies, then references.
const allAsks = 2

func (r *Replica) receive(from int, p *lane.Packed, size int) {
	if fork := r.lanes.Conflict(&p.Header, p.Hash); fork != nil {
		r.accuse(fork)
	}
	if !r.lanes.Wanted(&p.Header, p.Hash) {
		return
	}
	if p.Lookup(r.fromPeer) {
		r.accept(from, p)
		return
	}
	w := &waiting{Packed: p, size: size, since: r.now.Since}
	if from != p.Lane {
		w.since -= secondGrace // it was fetched, so it is late already
	}
	if r.inbox.hold(from, w) {
		r.counts.Missed++
	}
}

// hold lets a segment wait, and reports whether its sender had room.
func (in *inbox) hold(from int, w *waiting) bool {
	if len(in.waiting[from]) >= maxWaiting || in.bytes[from] >= maxWaitingBytes {
		return false
	}
	in.waiting[from], in.bytes[from] = append(in.waiting[from], w), in.bytes[from]+w.size
	return true
}

// fromPeer resolves a peer's mention. No client connection answers for a body
// that comes this way.
func (r *Replica) fromPeer(m pool.Mention) *pool.Run {
	if !m.HasBodies() {
		return r.pool.Resolve(m)
	}
	return doubt(r.pool.Resolve(m))
}

func doubt(run *pool.Run) *pool.Run {
	for _, tx := range run.Txs {
		if tx.Source.Load() == nil {
			tx.Check.Doubt()
		}
	}
	return run
}

func (r *Replica) accept(from int, p *lane.Packed) {
	if !r.lanes.Wanted(&p.Header, p.Hash) {
		return
	}
	s, err := p.Unpack()
	if err != nil {
		if from != r.nobody() {
			r.counts.Misled++
			r.Env.Send(from, peer.Lane, []byte{tagUnclear})
		}
		return
	}
	if fork := r.lanes.Conflict(&s.Header, s.Hash); fork != nil {
		r.accuse(fork)
	}
	r.recorder.Segment(s, false)
	r.lanes.Add(s)
	if r.grown = true; s.Txs > 0 {
		r.lastWork = r.now.Since
	}
	if s.Lane != r.Self {
		r.checker.Peer(s)
		r.noteListed(s)
	}
}

func (r *Replica) accuse(f *lane.Fork) {
	if !r.lanes.Accuse(f) {
		return
	}
	r.Logger.Warn("an operator signed two versions of its lane", "operator", f.Low.Lane, "height", f.Low.Height)
	r.recorder.Fork(f)
	r.Env.Send(Everyone, peer.Lane, f.Append([]byte{tagFork}))
	r.grown = true
}

// sift drops a sender's waiting segments for which done holds, until it has kept depth of them.
func (in *inbox) sift(from, depth int, done func(*waiting) bool) {
	queue, kept, seen := in.waiting[from], 0, 0
	for ; seen < len(queue) && kept < depth; seen++ {
		if w := queue[seen]; done(w) {
			in.bytes[from] -= w.size
		} else {
			queue[kept] = w
			kept++
		}
	}
	in.waiting[from] = slices.Delete(queue, kept, seen)
}

func (r *Replica) retryWaiting() {
	if r.inbox.changes == r.pool.Changes() {
		return
	}
	r.inbox.changes = r.pool.Changes()
	for from := range r.inbox.waiting {
		depth := retryDepth
		if from == r.nobody() {
			depth *= r.Genesis.N() // copies are of all lanes
		}
		r.inbox.sift(from, depth, func(w *waiting) bool { return r.retry(from, w) })
	}
}

func (r *Replica) retry(from int, w *waiting) bool {
	found := w.Retry(r.pool.Find)
	if found {
		r.accept(from, w.Packed)
	}
	return found
}

func (r *Replica) chaseWaiting() {
	r.asks.tick(r.now.Since)
	for from := range r.inbox.waiting {
		r.inbox.sift(from, maxWaiting, func(w *waiting) bool { return r.retry(from, w) || r.chase(from, w) })
	}
}

// chase asks for what a segment lacks if that is due, and reports whether to give it up.
func (r *Replica) chase(from int, w *waiting) bool {
	age := r.now.Since - w.since
	if age > giveUp || w.asks == 0 && age >= grace && !r.lanes.Wanted(&w.Header, w.Hash) {
		return true
	}
	if w.asks == 0 && age >= grace || w.asks == 1 && age >= secondGrace && !r.patient(from, w) {
		r.askFor(from, w)
	}
	return false
}

func (r *Replica) patient(from int, w *waiting) bool {
	return r.asks.refs[from].dry(r.now.Since) && r.now.Since-w.since < longGrace
}

func (r *Replica) askFor(from int, w *waiting) {
	var runs []pool.Mention
	bodies := w.asks == 0
	w.asks++
	w.Lookup(func(m pool.Mention) *pool.Run {
		run := r.pool.Find(m)
		if run != nil {
			return run
		}
		if bodies && r.asks.askBodies(m.Key, from, r.now.Since) || !bodies && r.askRefs(m.Key, from) {
			runs = append(runs, m)
		}
		return nil
	})
	r.want(from, runs, bodies)
	// The first peer to name a run is often near its client and far from here. If a
	// lost packet holds the frame up, the nearest peer has it too, and answers sooner.
	if bodies && len(runs) > 0 && r.secondRoutes() {
		if nearest := r.lanes.Nearest()[0]; r.lanes.Frontier(nearest)-r.lanes.Frontier(from) > r.Genesis.Params.Tick {
			r.want(nearest, runs, true)
		}
	}
}

func (r *Replica) want(from int, runs []pool.Mention, bodies bool) {
	r.counts.Wanted += uint64(len(runs))
	for part := range slices.Chunk(runs, maxMentions) {
		r.Env.Send(from, peer.Lane, encodeWant(part, bodies))
	}
}

func (r *Replica) chaseSegments() {
	if r.joining.active() {
		return
	}
	for _, request := range r.lanes.Requests() {
		if waiting := r.inbox.waiting[request.Lane]; len(waiting) > 0 && waiting[0].Height == request.From && r.patient(request.Lane, waiting[0]) {
			continue
		}
		r.counts.Requested++
		r.Env.Send(request.Peer, peer.Lane, encodeRequest(request))
	}
}
