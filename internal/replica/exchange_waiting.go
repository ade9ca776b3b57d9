package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// A segment waits while it names a run that has not arrived. A node that is
// behind has seconds of every lane waiting, and can catch up only if that
// backlog makes no frame cost more. So the node works on the oldest segments of
// each lane, and leaves the rest untouched.

const (
	// Between ticks, a queue is tried again only until this many segments have failed.
	retryDepth = 2
	// A pass accepts waiting segments until it has loaded the runs of maxResumed entries, which takes about 10 ms.
	// One that took a whole backlog would keep out the frames that the next segments name.
	maxResumed = 1 << 16
	// That is one ration. A pass has another for each rationTime that the last took: see Rations.
	rationTime = 15 * time.Millisecond
	maxRations = 8
	// Of the entries that need no loading, routineShare count as one.
	routineShare = 8
)

func (xc *exchange) hasWaiting() bool { return len(xc.inbox.queues) > 0 }

// hold makes a segment wait, and reports whether there was room.
func (xc *exchange) hold(from int, w *waiting) bool {
	if !xc.inbox.add(from, w) {
		xc.charge(from, w.Len())
		return false
	}
	xc.counts.Missed++
	return true
}

func (xc *exchange) skipBefore(frontier func(lane int) protocol.Stamp) {
	for l := range xc.Genesis.N() {
		xc.skipped[l].Store(int64(frontier(l)))
	}
	for _, q := range xc.inbox.queues {
		xc.inbox.sift(q, 1, func(w *waiting) bool { return xc.skips(&w.Header) })
	}
}

// Rations returns how many rations of peers' work a pass may take, if the last one took so long. A pass takes all
// the clients' frames that have come, so with one ration the lanes would fall behind whenever passes are long.
func Rations(last time.Duration) int { return min(1+int(last/rationTime), maxRations) }

// beginPass allows more entries, by the time since the last pass began.
func (xc *exchange) beginPass(gap time.Duration) { xc.inbox.resumed = maxResumed * (1 - Rations(gap)) }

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
		xc.inbox.resumed += max(xc.accept(from, w), w.Len()/routineShare)
	}
	return finding == lane.Complete
}

// guessOn has the Find stage look up and hash a segment, and go on with those behind it until one lacks a run.
// It takes two passes to lend a segment and store it. One at a time, a lane would slow down as passes grow longer.
func (xc *exchange) guessOn(w *waiting) {
	line := w.queue.lineFrom(w)
	xc.lend(line, Find, func() {
		for _, w := range line {
			if w.GuessOn(xc.pool); w.Lacks() > 0 {
				return
			}
		}
	}, func() {})
}

// lend gives segments to a stage for some work. The pass that takes them back tries them again.
func (xc *exchange) lend(line []*waiting, stage Stage, work, back func()) {
	for _, w := range line {
		if w.away {
			panic("replica: a segment is lent to two stages")
		}
		w.away = true
	}
	xc.Env.Go(stage, func() Event {
		work()
		return func() {
			for _, w := range line {
				w.away = false
				w.weigh()
			}
			xc.inbox.stirred = true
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
	in.rank(xc.wants.Nearest())
	c := chase{unread: xc.unread(), soonest: math.MaxInt64}
	xc.noteDoors(c.unread)
	for _, q := range in.queues {
		in.sift(q, maxWaiting, func(w *waiting) bool { return xc.chase(&c, q.from, w) })
	}
	in.queues = slices.DeleteFunc(in.queues, (*queue).empty)
}

// chase is what one tick knows as it goes over the queues.
type chase struct {
	unread  time.Duration
	soonest time.Duration // the least delay of a peer that can be asked in bulk
}

// chase reports whether a segment need wait no longer.
func (xc *exchange) chase(c *chase, from int, w *waiting) bool {
	w.turn = cmp.Or(w.turn, xc.now.Since)
	switch due := (!w.bulk || xc.ripe(c, from, w)) && xc.now.Since >= max(w.wantAt, w.since+xc.doorsNeed(w)); {
	case w.away, w.bulk && !due: // those come in order, so retryWaiting will do
		return false
	case xc.inbox.spent() && w.Lacks() == 0:
		return false // the next pass goes on with it
	case !xc.inbox.spent() && xc.retry(from, w):
		return true
	case !due || w.away: // since that try
		return false
	case xc.superseded(from, w):
		return true
	case w.dropAt == 0 && xc.atTheDoors(w):
	case xc.execution.fetchingCheckpoint():
		w.dropAt = 0 // the checkpoint will cover most of them
	case w.dropAt != 0 && xc.now.Since-c.unread > w.dropAt:
		if xc.charge(from, w.Len()+w.wanted); w.LacksShort() { // it may mean several runs to the sender
			xc.refuseHints(from)
		}
		return true
	case !w.bulk && xc.wants.mayState(from, xc.now.Since, w.Lacks()):
		return !xc.wantRuns(from, w)
	case !w.bulk:
		w.bulk, w.doors = true, xc.wants.doorsDue-xc.now.Since
		return xc.chase(c, from, w)
	case xc.unclear(from, w, w.Lacking(w.Lacks()-1)):
		return true
	default:
		xc.askInBulk(from, w, c.unread)
	}
	return false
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
