package replica

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/net/fetch"
	"tidewater/protocol"
)

// What may wait from each peer. Past it a segment is dropped, and fetched again.
const (
	maxWaiting      = 1024
	maxWaitingBytes = 32 << 20
)

// maxLineTxs bounds the segments that a stage takes together, at about 20 ms of work.
const maxLineTxs = 1 << 17

// inbox holds the segments that wait. It only keeps their order and their count: exchange_waiting.go works on them.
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
	queue                 *queue
	since, wantAt, dropAt time.Duration
	turn                  time.Duration // when it came within its queue's window
	doors                 time.Duration // how long it gives the doors to read their backlog
	lacking               int           // about how many transactions, as of when it was last not away
	wanted                int           // transactions
	lacked                int           // runs, when dropAt was set
	bulk                  bool          // it lacks too much to state wants
	away                  bool          // Packed belongs to a stage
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

// lineFrom returns a segment and those behind it that are not away, up to maxLineTxs.
func (q *queue) lineFrom(first *waiting) []*waiting {
	line, txs := []*waiting{first}, first.Txs
	for _, w := range q.waiting[q.above(first.Height):] {
		if txs += w.Txs; w.away || txs > maxLineTxs {
			break
		}
		line = append(line, w)
	}
	return line
}

func (q *queue) empty() bool { return len(q.waiting) == 0 }

// add reports whether there was room for a segment.
func (in *inbox) add(from int, w *waiting) bool {
	s, q := &in.senders[from], in.queueOf(w.Lane, from)
	if s.waiting >= maxWaiting || s.bytes >= maxWaitingBytes {
		return false
	}
	if w.wantAt = w.since; from == w.Lane { // or else it was fetched, and is late already
		w.wantAt += grace
	}
	q.waiting, w.queue = slices.Insert(q.waiting, q.above(w.Height), w), q
	s.count(1, w)
	w.weigh()
	in.resumed -= w.Len() // so segments can leave as fast as they come
	return true
}

func (s *sender) count(sign int, w *waiting) {
	if s.waiting, s.bytes = s.waiting+sign, s.bytes+sign*w.Bytes(); s.waiting < 0 || s.bytes < 0 {
		panic("replica: a segment leaves the inbox twice")
	}
}

// rank puts the queues in the order of their senders.
func (in *inbox) rank(peers []int) {
	var rank [protocol.MaxOperators]int
	for i, from := range peers {
		rank[from] = i
	}
	slices.SortStableFunc(in.queues, func(a, b *queue) int { return cmp.Compare(rank[a.from], rank[b.from]) })
}

// sift drops the segments of q for which done holds, until it has kept depth of them or they lack a window.
func (in *inbox) sift(q *queue, depth int, done func(*waiting) bool) {
	kept, seen, txs := 0, 0, 0
	for ; seen < len(q.waiting) && kept < depth && txs < windowTxs; seen++ {
		if w := q.waiting[seen]; done(w) {
			in.senders[q.from].count(-1, w)
		} else {
			q.waiting[kept], kept, txs = w, kept+1, txs+w.lacking
		}
	}
	q.waiting = slices.Delete(q.waiting, kept, seen)
}

func (w *waiting) weigh() { w.lacking = w.Txs * w.Lacks() / max(w.Len(), 1) }

func (in *inbox) spent() bool { return in.resumed >= maxResumed }

// sought notes that all that a segment lacks has been looked for, and so many transactions wanted.
func (w *waiting) sought(now, again time.Duration, txs int) {
	if w.wantAt, w.wanted = again, max(w.wanted, txs); w.dropAt == 0 || w.Lacks() < w.lacked {
		w.dropAt, w.lacked = now+fetch.Patience, w.Lacks()
	}
}
