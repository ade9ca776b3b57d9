package replica

import (
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/fetch"
)

// A separate want fetches a run soonest, whatever a liar does, but costs more
// than all other work on a frame. So past a ration, the node asks for runs in
// bulk: see fetch.Bulk, and journal/late-frames.md.

// statedRate bounds the runs that one peer's segments, or the blocks' outputs, may want one by one. The rest are asked for in bulk.
var statedRate = budget.Rate{PerSecond: 1 << 10, Burst: 1 << 9}

// A flood can keep the doors late for good, so no segment waits for them for over doorsPatience.
const doorsPatience = time.Second

// sampled is how many of the runs that a segment lacks stand for the rest.
const sampled = 32

func (w *wants) mayState(from int, now time.Duration, runs int) bool {
	return runs <= statedRate.Burst && w.suppliers[from].stated.Take(statedRate, now, runs)
}

// askable reports whether a peer may be asked for more in bulk.
func (w *wants) askable(from int, now time.Duration) bool {
	return w.suppliers[from].looking < maxMentions && w.suppliers[from].asked.Left(now)
}

// ripe reports whether a segment's sender may be asked in bulk now. It takes the nearest senders first.
func (xc *exchange) ripe(c *chase, from int, w *waiting) bool {
	if !xc.wants.askable(from, xc.now.Since) {
		return false
	}
	delay := xc.wants.Delay(from)
	c.soonest = min(c.soonest, delay)
	// A nearer peer is likely to name the runs soon. That counts from the segment's turn, or in a backlog all would wait for the farthest.
	return xc.now.Since >= max(w.since+grace+xc.doorsNeed(w), w.turn)+(delay-c.soonest)/2
}

// doorsNeed returns how long a segment gives the doors to bring its runs. They will check what has reached them
// in any case, and the own lane waits for that too.
func (xc *exchange) doorsNeed(w *waiting) time.Duration {
	patience := doorsPatience
	if xc.hurriesAsLeader() {
		patience = nearHead / 2
	}
	return max(min(xc.now.Trail.Duration(), patience), w.doors)
}

// noteDoors takes how far the links are unread. Whatever has held them up has left as much in the clients' sockets. The doors
// must read and check that in any case, and to fetch it too would cost as much again.
func (xc *exchange) noteDoors(unread time.Duration) {
	xc.wants.doorsDue = max(xc.wants.doorsDue, xc.now.Since+min(unread, doorsPatience))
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
	var fair bool
	xc.lend([]*waiting{w}, Serve, func() {
		fair = !w.LacksNamed() // a false name with a true key would make whoever gave that run seem late
		// All but one lane lack only what is on its way. Anything else of theirs can wait until that is due.
		if sample := w.Sample(xc.pool, sampled); len(sample) > sampled/2 && bulk.Covers(round, sample) {
			return
		}
		w.GuessAll(xc.pool)
		names = bulk.Claim(round, w.LackingNames())
		txs = xc.sendWants(from, names, need)
	}, func() {
		s.looking -= lacks
		xc.noteAsked(from, len(names), txs)
		if fair {
			xc.wants.End(round)
		}
		w.sought(xc.now.Since, round.Next, txs)
	})
}

// askAnybody asks for bodies in bulk, of the nearest peers that have budget left. It returns when to ask again.
func (xc *exchange) askAnybody(names []pool.Name) (again time.Duration) {
	now, unread := xc.now.Since, xc.unread()
	again, xc.wants.outputsUntil = now+grace, now+unread+fetch.Patience
	for _, to := range xc.wants.Nearest() {
		if !xc.wants.askable(to, now) {
			continue
		}
		round := xc.wants.Begin(now, unread, to)
		claimed := xc.wants.outputs.Claim(round, names)
		if xc.wants.End(round); len(claimed) > 0 {
			xc.wants.suppliers[to].bulkUntil = xc.wants.outputsUntil
		}
		xc.noteAsked(to, len(claimed), xc.sendWants(to, claimed, needBulk))
		if again = now + waitAgain; len(claimed) == len(names) {
			break
		}
	}
	return again
}
