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
	// What may wait from each peer. Past it a segment is dropped, and fetched again.
	maxWaiting      = 1024
	maxWaitingBytes = 32 << 20
	// Between ticks, a queue is tried again only until this many segments have failed.
	retryDepth = 2
	// When this operator's frames are late, every lane lacks the same runs, and to want each n times
	// would fill the goroutine. So a segment that lacks more than fewWants is passed over if they seem to
	// be wanted already, or the tick has stated maxStated. That spares one lane, another at each tick.
	maxStated = 4096
	// A pass accepts waiting segments until they have had maxResumed entries, which take about 10 ms.
	// One that took a whole backlog would keep out the frames that the next segments name.
	maxResumed = 1 << 16
)

// inbox holds the segments that wait.
type inbox struct {
	senders []sender // by peer
	queues  []*queue
	changes uint64 // of the pool, at the last retry
	ticks   int
	resumed int // entries, in this pass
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

// beforeWaiting cuts a request at the first segment that is here, and only waits.
func (in *inbox) beforeWaiting(request lane.Request) lane.Request {
	for _, q := range in.queues {
		if q.lane != request.Lane {
			continue
		}
		if at := q.above(request.From - 1); at < len(q.waiting) {
			request = request.Before(q.waiting[at].Height)
		}
	}
	return request
}

// above returns where the segments above a height begin.
func (q *queue) above(height uint64) int {
	return sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].Height > height })
}

func (xc *exchange) hasWaiting() bool { return len(xc.inbox.queues) > 0 }

// hold makes a segment wait.
func (xc *exchange) hold(from int, w *waiting) {
	in, q := &xc.inbox.senders[from], xc.inbox.queueOf(w.Lane, from)
	if in.waiting >= maxWaiting || in.bytes >= maxWaitingBytes {
		xc.charge(from, w.Len())
		return
	}
	if w.wantAt = xc.now.Since; from == w.Lane { // or else it was fetched, and is late already
		w.wantAt += grace
	}
	q.waiting, in.waiting, in.bytes = slices.Insert(q.waiting, q.above(w.Height), w), in.waiting+1, in.bytes+w.Bytes()
	xc.counts.Missed++
	xc.inbox.resumed -= w.Len() // so segments can leave as fast as they come
	if w.Unchecked() {
		xc.sendAway(w)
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

// dropWaitingBefore drops the oldest segments of each queue, up to a frontier.
func (xc *exchange) dropWaitingBefore(frontier protocol.Stamp) {
	in := &xc.inbox
	for _, q := range in.queues {
		in.sift(q, 1, func(w *waiting) bool { return w.Frontier < frontier })
	}
}

// beginPass allows another maxResumed entries.
func (xc *exchange) beginPass() { xc.inbox.resumed = 0 }

func (in *inbox) spent() bool { return in.resumed >= maxResumed }

func (xc *exchange) retryWaiting() {
	in := &xc.inbox
	if in.changes == xc.pool.Changes() {
		return
	}
	in.changes = xc.pool.Changes()
	for i := range in.queues {
		q := in.queues[(i+in.ticks)%len(in.queues)] // no lane is always last
		in.sift(q, retryDepth, func(w *waiting) bool { return !in.spent() && xc.retry(q.from, w) })
	}
	if in.spent() {
		in.changes-- // so the next pass goes on
	}
}

// retry reports whether a segment need wait no longer.
func (xc *exchange) retry(from int, w *waiting) bool {
	if w.away {
		return false
	}
	if xc.out(w.Lane) && xc.superseded(from, w) {
		return true
	}
	// A node that has missed frames lacks them in every lane, which is too much for this goroutine to look up.
	if !w.back && w.Lacks() > fewWants && w.Arriving(xc.pool) {
		xc.sendAway(w)
		return false
	}
	w.back = false
	found := w.Search(xc.pool, false)
	if found && w.Unchecked() {
		xc.sendAway(w)
		return false
	}
	if found && !xc.superseded(from, w) {
		xc.inbox.resumed += w.Len()
		xc.accept(from, w)
	}
	return found
}

// sendAway has the Find stage look up and hash a segment.
func (xc *exchange) sendAway(w *waiting) {
	w.away = true
	xc.Env.Go(Find, func() Event {
		w.GuessAgain(xc.pool)
		return func() {
			w.away, w.back = false, true
			xc.inbox.changes-- // so this pass retries
		}
	})
}

func (xc *exchange) chaseWaiting() {
	in := &xc.inbox
	in.ticks++
	xc.retryWaiting() // first, since it favours no lane
	var rank [protocol.MaxOperators]int
	for i, from := range xc.wants.Nearest() {
		rank[from] = i
	}
	slices.SortStableFunc(in.queues, func(a, b *queue) int { return cmp.Compare(rank[a.from], rank[b.from]) })
	stated, read := 0, xc.now.Since-xc.unread()
	for _, q := range in.queues {
		spared := q.lane == in.ticks%xc.Genesis.N()
		in.sift(q, maxWaiting, func(w *waiting) bool {
			switch {
			case !w.away && in.spent() && w.Arriving(xc.pool):
				return false // the next pass goes on with it
			case xc.retry(q.from, w):
				return true
			case w.away, xc.now.Since < w.wantAt:
				return false
			case xc.superseded(q.from, w):
				return true
			case w.dropAt != 0 && read > w.dropAt:
				xc.charge(q.from, w.Len()+w.wanted)
				return true
			case xc.execution.fetchingCheckpoint():
				return false // the checkpoint needs the link, and will cover most of them
			case w.Lacks() > fewWants && (!xc.wants.asked[q.from].Left(xc.now.Since) || !spared && (stated >= maxStated || xc.seemsWanted(w))):
				return false
			}
			stated, spared = stated+w.Lacks(), false
			return !xc.wantRuns(q.from, w)
		})
	}
	in.queues = slices.DeleteFunc(in.queues, func(q *queue) bool { return len(q.waiting) == 0 })
}

func (xc *exchange) seemsWanted(w *waiting) bool {
	return xc.wants.Covered(xc.now.Since, lack{Name: w.Lacking(0)}) || xc.wants.Covered(xc.now.Since, lack{Name: w.Lacking(w.Lacks() / 2)})
}

// wantRuns states what a segment lacks, and reports whether it is worth waiting for.
func (xc *exchange) wantRuns(from int, w *waiting) bool {
	w.Search(xc.pool, true)
	if w.wantAt = xc.now.Since + waitAgain; w.dropAt == 0 || w.Lacks() < w.lacked {
		w.dropAt, w.lacked = xc.now.Since+fetch.Patience, w.Lacks()
	}
	wanted := 0
	for i := range w.Lacks() {
		name := w.Lacking(i)
		if name.Short() && xc.pool.Clashes(name.Key) {
			xc.misled(from, w)
			return false
		}
		xc.wants.Want(xc.now.Since, lack{Name: name}, name.Key.Count(), from, set.Of(from))
		wanted += name.Key.Count()
	}
	w.wanted = max(w.wanted, wanted)
	return true
}

// waitedFor returns how long each lane's next segment has waited, or zero if none does.
// Any peer can send one false copy after another, so all but the author's count only for waitAgain together.
func (xc *exchange) waitedFor() (waited [protocol.MaxOperators]time.Duration) {
	for _, q := range xc.inbox.queues {
		if len(q.waiting) == 0 || !xc.lanes.Follows(&q.waiting[0].Header) {
			continue
		}
		s := &xc.inbox.stalls[q.lane]
		if frontier := xc.lanes.Frontier(q.lane); !s.begun || s.frontier != frontier {
			*s = stall{frontier, xc.now.Since, true}
		}
		if q.from == q.lane || xc.now.Since-s.since < waitAgain {
			waited[q.lane] = max(waited[q.lane], xc.now.Since-q.waiting[0].since, 1)
		}
	}
	return waited
}
