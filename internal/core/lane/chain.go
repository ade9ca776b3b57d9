package lane

import (
	"slices"
	"sort"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// chain is this node's copy of one lane. It may hold several branches.
type chain struct {
	segments []*Segment // by height; versions of one height in order of arrival
	restarts []*Segment // those of segments that restart the lane
	latest   *Header    // the highest ever held, kept for the author's recovery

	least uint64        // heights below are a retired key's
	floor uint64        // heights up to here are pruned
	final consensus.Tip // as the last final block has it
	have  consensus.Tip // the end of the unbroken path from final
	acked consensus.Tip // how much of that path the meter has let through
	acks  []uint64      // of the segment at have

	backlog   int           // transactions in segments above final
	budget    budget        // what acked may still pass
	advanced  time.Duration // when have last moved, or a pulse confirmed it
	announced uint64        // the height in the last pulse

	fork     *Fork // the latest that the peers were told of, at toldAt
	toldAt   time.Duration
	forkedTo uint64 // the height of the highest known, told or not

	conduct
	fetch fetch
	mend  fetch // times the requests for a gap while fetch serves a block
}

// from returns the segments at a height and above.
func from(segments []*Segment, height uint64) []*Segment {
	count := len(segments)
	if count == 0 || segments[count-1].Height < height {
		return segments[count:]
	}
	// Each step of a search misses the cache, and the last heights nearly always come once each.
	if back := segments[count-1].Height - height; back < uint64(count-1) {
		if at := count - 1 - int(back); segments[at].Height >= height && segments[at-1].Height < height {
			return segments[at:]
		}
	}
	return segments[sort.Search(count, func(i int) bool { return segments[i].Height >= height }):]
}

// at returns the versions held of one height.
func (c *chain) at(height uint64) []*Segment {
	rest := from(c.segments, height)
	return rest[:len(rest)-len(from(rest, height+1))]
}

func (c *chain) find(height uint64, hash protocol.Hash) *Segment {
	for _, s := range c.at(height) {
		if s.Hash == hash {
			return s
		}
	}
	return nil
}

// next returns a segment that may follow tip, or nil.
func (c *chain) next(tip consensus.Tip) *Segment {
	for _, s := range c.at(tip.Height + 1) {
		if s.Parent == tip.Hash && s.Height >= c.least {
			return s
		}
	}
	if later := from(c.restarts, max(tip.Height+1, c.least)); len(later) > 0 {
		return later[0]
	}
	return nil
}

// lastRestart returns the highest restart in (above, upTo], or nil. The author
// has abandoned every lower segment that no block has taken. For a forked lane
// it returns nil, because heights then prove nothing.
func (c *chain) lastRestart(above, upTo uint64) *Segment {
	for _, restart := range slices.Backward(from(c.restarts, max(above+1, c.least))) {
		if restart.Height <= upTo && !c.forked() {
			return restart
		}
	}
	return nil
}

// frontierUntil returns how far the lane goes before it acknowledges more than a height of another.
func (c *chain) frontierUntil(lane int, height uint64) protocol.Stamp {
	open := from(c.segments, c.final.Height+1)
	switch i := sort.Search(len(open), func(i int) bool { return open[i].Acks[lane] > height }); i {
	case len(open):
		return protocol.MaxStamp
	case 0:
		return c.final.Frontier
	default:
		return open[i-1].Frontier
	}
}

func (c *chain) insert(s *Segment) {
	c.segments = slices.Insert(c.segments, len(c.segments)-len(from(c.segments, s.Height+1)), s)
	if s.Restarts() {
		c.restarts = slices.Insert(c.restarts, len(c.restarts)-len(from(c.restarts, s.Height+1)), s)
	}
	if s.Height > c.final.Height {
		c.backlog += s.Calls
	}
	c.remember(&s.Header)
}

func (c *chain) remember(h *Header) {
	if c.latest == nil || h.Height > c.latest.Height {
		latest := *h // a copy, or it would keep the segment's transactions alive
		c.latest = &latest
	}
}

// advance moves have as far as it can go.
func (c *chain) advance(now time.Duration, ceiling protocol.Stamp) {
	for s := c.next(c.have); s != nil && s.Frontier <= ceiling; s = c.next(c.have) {
		c.have, c.acks, c.advanced = s.after(c.have), s.Acks, now
	}
}

// budget counts units as well as calls, or a lane could list a bundle of one call for each call in the others' long ones.
type budget struct{ units, calls int }

func (b budget) left() bool { return b.units > 0 && b.calls > 0 }

func (b budget) plus(units, calls int) budget {
	return budget{min(b.units+units, maxBudget), min(b.calls+calls, maxBudget)}
}

// acknowledge moves acked towards have.
func (c *chain) acknowledge(metered bool) {
	for c.acked.Height < c.have.Height && (!metered || c.budget.left()) {
		s := c.next(c.acked)
		if s == nil || s.Height > c.have.Height {
			// A late segment has opened another path than the one to have.
			c.acked = c.have
			return
		}
		c.acked, c.budget = s.after(c.acked), c.budget.plus(-s.Txs, -s.Calls)
	}
}

// finalize records that tip is agreed, and leaves any branch that lost.
func (c *chain) finalize(tip consensus.Tip) {
	if tip.Height <= c.final.Height {
		return
	}
	for _, s := range from(c.segments, c.final.Height+1) {
		if s.Height > tip.Height {
			break
		}
		c.backlog -= s.Calls
	}
	c.final = tip
	if c.have.Height <= tip.Height || c.forked() {
		c.have = tip
	}
	if c.acked.Height <= tip.Height || c.forked() {
		c.acked = tip
	}
}

// drop removes the segments that gone picks.
func (c *chain) drop(gone func(*Segment) bool, dropped func(*Segment)) {
	c.restarts = slices.DeleteFunc(c.restarts, gone)
	c.segments = slices.DeleteFunc(c.segments, func(s *Segment) bool {
		if !gone(s) {
			return false
		}
		if s.Height > c.final.Height {
			c.backlog -= s.Calls
			c.have, c.acked = c.final, c.final
		}
		dropped(s)
		return true
	})
}
