package replica

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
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
	// A pass accepts waiting segments until they have had maxResumed entries, which take about 10 ms.
	// One that took a whole backlog would keep out the frames that the next segments name.
	maxResumed = 1 << 16
)

// inbox holds the segments that wait.
type inbox struct {
	senders []sender // by peer
	queues  []*queue
	changes uint64 // of the pool, at the last retry
	stirred bool   // a segment may be able to go on, though the pool has not changed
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
	wanted                int  // transactions
	lacked                int  // runs, when dropAt was set
	bulk                  bool // it lacks too much to state wants
	away                  bool // Packed belongs to a stage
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

// hold makes a segment wait, and reports whether there was room.
func (xc *exchange) hold(from int, w *waiting) bool {
	in, q := &xc.inbox.senders[from], xc.inbox.queueOf(w.Lane, from)
	if in.waiting >= maxWaiting || in.bytes >= maxWaitingBytes {
		xc.charge(from, w.Len())
		return false
	}
	if w.wantAt = xc.now.Since; from == w.Lane { // or else it was fetched, and is late already
		w.wantAt += grace
	}
	q.waiting, in.waiting, in.bytes = slices.Insert(q.waiting, q.above(w.Height), w), in.waiting+1, in.bytes+w.Bytes()
	xc.counts.Missed++
	xc.inbox.resumed -= w.Len() // so segments can leave as fast as they come
	return true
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
	if in.changes == xc.pool.Changes() && !in.stirred {
		return
	}
	in.changes = xc.pool.Changes()
	for i := range in.queues {
		q := in.queues[(i+in.ticks)%len(in.queues)] // no lane is always last
		in.sift(q, retryDepth, func(w *waiting) bool { return !in.spent() && xc.retry(q.from, w) })
	}
	in.stirred = in.spent()
}

// retry reports whether a segment need wait no longer.
func (xc *exchange) retry(from int, w *waiting) bool {
	if w.away {
		return false
	}
	if xc.out(w.Lane) && xc.superseded(from, w) {
		return true
	}
	finding := w.Search(xc.pool)
	switch {
	case finding == lane.Laborious:
		xc.guessOn(w)
	case finding == lane.Complete && !xc.superseded(from, w):
		xc.inbox.resumed += w.Len()
		xc.accept(from, w)
	}
	return finding == lane.Complete
}

// guessOn has the Find stage look up and hash a segment.
func (xc *exchange) guessOn(w *waiting) {
	xc.lend(w, Find, func() { w.GuessOn(xc.pool) }, func() {})
}

// lend gives a segment to a stage for some work. The pass that takes it back tries it again.
func (xc *exchange) lend(w *waiting, stage Stage, work, back func()) {
	w.away = true
	xc.Env.Go(stage, func() Event {
		work()
		return func() {
			w.away, xc.inbox.stirred = false, true
			back()
		}
	})
}

// chaseWaiting asks for what the waiting segments lack, of the nearest peers first.
func (xc *exchange) chaseWaiting() {
	in := &xc.inbox
	in.ticks++
	xc.retryWaiting() // first, since it favours no lane
	if in.queues = slices.DeleteFunc(in.queues, (*queue).empty); len(in.queues) == 0 {
		xc.wants.bulk = nil
		return
	}
	var rank [protocol.MaxOperators]int
	for i, from := range xc.wants.Nearest() {
		rank[from] = i
	}
	slices.SortStableFunc(in.queues, func(a, b *queue) int { return cmp.Compare(rank[a.from], rank[b.from]) })
	c := chase{unread: xc.unread(), soonest: math.MaxInt64}
	for _, q := range in.queues {
		in.sift(q, maxWaiting, func(w *waiting) bool { return xc.chase(&c, q.from, w) })
	}
	in.queues = slices.DeleteFunc(in.queues, (*queue).empty)
}

func (q *queue) empty() bool { return len(q.waiting) == 0 }

// chase is what one tick knows as it goes over the queues.
type chase struct {
	unread  time.Duration
	soonest time.Duration // the least delay of a peer that can be asked in bulk
}

// chase reports whether a segment need wait no longer.
func (xc *exchange) chase(c *chase, from int, w *waiting) bool {
	askable := w.bulk && xc.wants.askable(from, xc.now.Since)
	if askable {
		c.soonest = min(c.soonest, xc.wants.Delay(from))
	}
	switch due := xc.now.Since >= w.wantAt; {
	case w.away, w.bulk && !due: // those come in order, so retryWaiting will do
		return false
	case xc.inbox.spent() && w.Lacks() == 0:
		return false // the next pass goes on with it
	case !xc.inbox.spent() && xc.retry(from, w):
		return true
	case w.away, !due:
		return false
	case xc.superseded(from, w):
		return true
	case xc.execution.fetchingCheckpoint():
		w.dropAt = 0 // the checkpoint needs the link, and will cover most of them
	case w.dropAt != 0 && xc.now.Since-c.unread > w.dropAt:
		xc.charge(from, w.Len()+w.wanted)
		return true
	case !w.bulk && xc.wants.mayState(from, xc.now.Since, w.Lacks()):
		return !xc.wantRuns(from, w)
	case !w.bulk:
		w.bulk = true
		return xc.chase(c, from, w)
	case xc.unclear(from, w, w.Lacking(w.Lacks()-1)):
		return true
	// The doors may have read the runs already, and a nearer peer is likely to name them soon.
	case askable && xc.now.Since >= w.since+grace+min(xc.now.Trail.Duration(), nearHead/2)+(xc.wants.Delay(from)-c.soonest)/2:
		xc.askInBulk(from, w, c.unread)
	}
	return false
}

// unclear drops a segment if one of its short names may mean several runs, and reports whether it did.
func (xc *exchange) unclear(from int, w *waiting, name pool.Name) bool {
	clashes := name.Short() && xc.pool.Clashes(name.Key)
	if clashes {
		xc.misled(from, w)
	}
	return clashes
}

// sought notes that all that a segment lacks has been looked for, and so many transactions wanted.
func (w *waiting) sought(now, again time.Duration, txs int) {
	if w.wantAt, w.wanted = again, max(w.wanted, txs); w.dropAt == 0 || w.Lacks() < w.lacked {
		w.dropAt, w.lacked = now+fetch.Patience, w.Lacks()
	}
}

// wantRuns states what a segment lacks, and reports whether it is worth waiting for.
func (xc *exchange) wantRuns(from int, w *waiting) bool {
	if w.Lookup(xc.pool.Find) {
		xc.inbox.stirred = true
	}
	txs := 0
	for i := range w.Lacks() {
		name := w.Lacking(i)
		if xc.unclear(from, w, name) {
			return false
		}
		xc.wants.Want(xc.now.Since, lack{Name: name}, name.Key.Count(), from, set.Of(from))
		txs += name.Key.Count()
	}
	w.sought(xc.now.Since, xc.now.Since+waitAgain, txs)
	return true
}

// askInBulk has the Serve stage ask a segment's sender for what it lacks, but for what others have been asked for.
func (xc *exchange) askInBulk(from int, w *waiting, unread time.Duration) {
	if xc.wants.bulk == nil {
		xc.wants.bulk = new(fetch.Bulk)
	}
	s, bulk, round := &xc.wants.suppliers[from], xc.wants.bulk, xc.wants.Begin(xc.now.Since, unread, from)
	need, lacks := s.need(xc.now.Since, needBulk), w.Lacks()
	s.looking, s.bulkUntil = s.looking+lacks, xc.now.Since+unread+fetch.Patience
	var names []pool.Name
	var txs int
	xc.lend(w, Serve, func() {
		w.GuessAll(xc.pool)
		for i := range bulk.Claim(round, w.LackingKeys()) {
			names = append(slices.Grow(names, w.Lacks()-i), w.Lacking(i))
		}
		txs = xc.sendWants(from, names, need)
	}, func() {
		s.looking -= lacks
		xc.noteAsked(from, len(names), txs)
		xc.wants.End(round)
		w.sought(xc.now.Since, round.Next, txs)
	})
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
