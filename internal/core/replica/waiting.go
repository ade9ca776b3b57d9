package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/net/fetch"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// A segment waits while it names a run that has not arrived. A node that is behind has
// seconds of every lane waiting, and gets back only if that makes no frame cost more.
// So it works on the oldest of each lane, and leaves the rest untouched.

const (
	// A run that a segment names usually comes from its client within grace. After that it is wanted.
	grace = 15 * time.Millisecond
	// A segment's wants are stated every waitAgain, and it is dropped if none is met for fetch.Patience.
	waitAgain = fetch.Patience / 4

	// What may wait from each peer. Past it a segment is dropped, and fetched again.
	maxWaiting      = 1024
	maxWaitingBytes = 32 << 20
	// windowTxs is how much of a queue has its runs fetched at once: about what a peer serves in one burst.
	windowTxs = 1 << 16
	// Between ticks, a queue is tried again only until this many segments have failed.
	retryDepth = 2
	// When this operator's frames are late, every lane lacks the same runs, and to want each n times
	// would fill the goroutine. So a segment that lacks more than fewWants is passed over if they seem to
	// be wanted already, or the tick has stated maxStated. That spares one lane, whose turn it is.
	maxStated = 4096
	fewWants  = 64
	// A turn accepts waiting segments until they have had maxResumed entries, which take about 10 ms.
	// One that took a whole backlog would keep out the frames that the next segments name.
	maxResumed = 1 << 16
)

// inbox holds the segments that wait.
type inbox struct {
	senders []sender // by peer
	queues  []*queue
	changes uint64 // of the pool, at the last retry
	ticks   int
	resumed int // entries, in this turn
	stalls  [protocol.MaxOperators]stall
}

// stall is when a lane's next segment first waited, while the lane was held up to frontier.
type stall struct {
	frontier protocol.Stamp
	since    time.Duration
	begun    bool
}

// queue is the segments of one lane that one peer sent, lowest first.
type queue struct {
	lane, from int
	waiting    []*waiting
}

type waiting struct {
	*lane.Packed
	since, wantAt, dropAt time.Duration
	wanted                int // transactions
	lacked                int // runs, when dropAt was set
	// While it is away, Packed belongs to the Find stage. It is back until the next retry.
	away, back bool
}

func (in *inbox) queueOf(lane, from int) *queue {
	at := slices.IndexFunc(in.queues, func(q *queue) bool { return q.lane == lane && q.from == from })
	if at < 0 {
		at, in.queues = len(in.queues), append(in.queues, &queue{lane: lane, from: from})
	}
	return in.queues[at]
}

// hold makes a segment wait.
func (r *Replica) hold(from int, w *waiting) {
	in, q := &r.inbox.senders[from], r.inbox.queueOf(w.Lane, from)
	at := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].Height > w.Height })
	if in.waiting >= maxWaiting || in.bytes >= maxWaitingBytes {
		r.charge(from, w.Len())
		return
	}
	if w.wantAt = r.now.Since; from == w.Lane { // or else it was fetched, and is late already
		w.wantAt += grace
	}
	q.waiting, in.waiting, in.bytes = slices.Insert(q.waiting, at, w), in.waiting+1, in.bytes+w.Bytes()
	r.counts.Missed++
	r.inbox.resumed -= w.Len() // so segments can leave as fast as they come
	if w.Unchecked() {
		r.sendAway(w)
	}
}

// sift drops the segments of q for which done holds, until it has kept depth of them or a window.
func (in *inbox) sift(q *queue, depth int, done func(*waiting) bool) {
	kept, seen, txs := 0, 0, 0
	for ; seen < len(q.waiting) && kept < depth && txs < windowTxs; seen++ {
		if w := q.waiting[seen]; done(w) {
			in.senders[q.from].waiting--
			in.senders[q.from].bytes -= w.Bytes()
		} else {
			q.waiting[kept], kept, txs = w, kept+1, txs+w.Txs
		}
	}
	q.waiting = slices.Delete(q.waiting, kept, seen)
}

// dropBefore drops the oldest segments of each queue, up to a frontier.
func (in *inbox) dropBefore(frontier protocol.Stamp) {
	for _, q := range in.queues {
		in.sift(q, 1, func(w *waiting) bool { return w.Frontier < frontier })
	}
}

func (in *inbox) spent() bool { return in.resumed >= maxResumed }

func (r *Replica) retryWaiting() {
	in := &r.inbox
	if in.changes == r.pool.Changes() {
		return
	}
	in.changes = r.pool.Changes()
	for i := range in.queues {
		q := in.queues[(i+in.ticks)%len(in.queues)] // no lane is always last
		in.sift(q, retryDepth, func(w *waiting) bool { return !in.spent() && r.retry(q.from, w) })
	}
	if in.spent() {
		in.changes-- // so the next turn goes on
	}
}

// retry reports whether a segment need wait no longer.
func (r *Replica) retry(from int, w *waiting) bool {
	if w.away {
		return false
	}
	if r.out(w.Lane) && r.superseded(from, w) {
		return true
	}
	// A node that has missed frames lacks them in every lane, which is too much for this goroutine to look up.
	if !w.back && w.Lacks() > fewWants && w.Arriving(r.pool) {
		r.sendAway(w)
		return false
	}
	w.back = false
	found := w.Search(r.pool, false)
	if found && w.Unchecked() {
		r.sendAway(w)
		return false
	}
	if found && !r.superseded(from, w) {
		r.inbox.resumed += w.Len()
		r.accept(from, w)
	}
	return found
}

// sendAway has the Find stage look up and hash a segment.
func (r *Replica) sendAway(w *waiting) {
	w.away = true
	r.Env.Go(Find, func() Event {
		w.GuessAgain(r.pool)
		return func() {
			w.away, w.back = false, true
			r.inbox.changes-- // so this turn retries
		}
	})
}

func (r *Replica) chaseWaiting() {
	in := &r.inbox
	in.ticks++
	r.retryWaiting() // first, since it favours no lane
	var rank [protocol.MaxOperators]int
	for i, from := range r.wants.Nearest() {
		rank[from] = i
	}
	slices.SortStableFunc(in.queues, func(a, b *queue) int { return cmp.Compare(rank[a.from], rank[b.from]) })
	stated := 0
	for _, q := range in.queues {
		itsTurn := q.lane == in.ticks%r.Genesis.N()
		in.sift(q, maxWaiting, func(w *waiting) bool {
			switch {
			case !w.away && in.spent() && w.Arriving(r.pool):
				return false // the next turn goes on with it
			case r.retry(q.from, w):
				return true
			case w.away, r.now.Since < w.wantAt:
				return false
			case r.superseded(q.from, w):
				return true
			case w.dropAt != 0 && r.now.Since > w.dropAt:
				r.charge(q.from, w.Len()+w.wanted)
				return true
			case r.joining.fetching:
				return false // the checkpoint needs the link, and will cover most of them
			case w.Lacks() > fewWants && (!r.wants.asked[q.from].Left(r.now.Since) || !itsTurn && (stated >= maxStated || r.seemsWanted(w))):
				return false
			}
			stated, itsTurn = stated+w.Lacks(), false
			return !r.wantRuns(q.from, w)
		})
	}
	in.queues = slices.DeleteFunc(in.queues, func(q *queue) bool { return len(q.waiting) == 0 })
}

func (r *Replica) seemsWanted(w *waiting) bool {
	return r.wants.Covered(r.now.Since, lack{Name: w.Lacking(0)}) || r.wants.Covered(r.now.Since, lack{Name: w.Lacking(w.Lacks() / 2)})
}

// wantRuns states what a segment lacks, and reports whether it is worth waiting for.
func (r *Replica) wantRuns(from int, w *waiting) bool {
	w.Search(r.pool, true)
	if w.wantAt = r.now.Since + waitAgain; w.dropAt == 0 || w.Lacks() < w.lacked {
		w.dropAt, w.lacked = r.now.Since+fetch.Patience, w.Lacks()
	}
	wanted := 0
	for i := range w.Lacks() {
		name := w.Lacking(i)
		if name.Short() && r.pool.Clashes(name.Key) {
			r.misled(from, w)
			return false
		}
		r.wants.Want(r.now.Since, lack{Name: name}, name.Key.Count(), from, set.Of(from))
		wanted += name.Key.Count()
	}
	w.wanted = max(w.wanted, wanted)
	return true
}

// waitedFor returns how long each lane's next segment has waited, or zero if none does.
// Any peer can send one false copy after another, so all but the author's count only for waitAgain together.
func (r *Replica) waitedFor() (waited [protocol.MaxOperators]time.Duration) {
	for _, q := range r.inbox.queues {
		if len(q.waiting) == 0 || !r.lanes.Follows(&q.waiting[0].Header) {
			continue
		}
		s := &r.inbox.stalls[q.lane]
		if frontier := r.lanes.Frontier(q.lane); !s.begun || s.frontier != frontier {
			*s = stall{frontier, r.now.Since, true}
		}
		if q.from == q.lane || r.now.Since-s.since < waitAgain {
			waited[q.lane] = max(waited[q.lane], r.now.Since-q.waiting[0].since, 1)
		}
	}
	return waited
}
