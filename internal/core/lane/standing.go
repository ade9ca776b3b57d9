package lane

import (
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/standing"
	"tidewater/internal/set"
	"tidewater/protocol"
)

const (
	// A lane is needed if the watermark would trail by neededSlack without it.
	neededSlack = 250 * protocol.Millisecond
	// ackPatience is the longest that a lane and the acks of it take to go round.
	ackPatience = time.Second
)

// conduct is what this node has seen of a lane that bears on its author's standing.
type conduct struct {
	claimed protocol.Stamp // the highest frontier signed, whether or not it is stored

	// 2f+1 lanes have acknowledged it up to backed, and last did so, or had no cause to, at backedAt.
	backed   uint64
	backedAt time.Duration

	askers  set.Set // the voters that have had to fetch it since askedAt
	askedAt time.Duration
}

func (l *Lanes) out(lane int) bool { return l.standing.Grade(lane) == standing.Out }

// soonOwed reports whether f+1 lanes go on acknowledging a lane that is out here, and h is within one cut of their acks.
// Cuts will owe that segment, and a leader or voter that had dropped it would hold up each block for a round trip.
func (l *Lanes) soonOwed(h *Header) bool {
	c, acked := &l.chains[h.Lane], l.ackedBy(h.Lane, l.g.F()+1)
	last := c.at(acked)
	if len(last) == 0 || l.now.Clock-last[0].arrived > protocol.SpanOf(ackPatience) || h.Height > acked+maxCutSegments || c.forked() {
		return false
	}
	ahead := stretch{wide: l.wideCuts}
	for _, s := range from(c.segments, acked+1) {
		ahead.units, ahead.calls = ahead.units+s.Txs, ahead.calls+s.Calls
	}
	return !ahead.full()
}

// Note takes a signed header, stored or not. A lane that is out is still heard.
func (l *Lanes) Note(h *Header) {
	c := &l.chains[h.Lane]
	if h.Height < c.least || h.Frontier <= c.claimed || h.Frontier > l.now.Clock+maxAhead {
		return
	}
	if c.claimed = h.Frontier; l.out(h.Lane) {
		c.advanced = l.now.Since
	}
}

// Stalled notes that a voter had to fetch a lane's segments to judge a block.
func (l *Lanes) Stalled(lane, voter int) {
	c := &l.chains[lane]
	if l.now.Since-c.askedAt > ackPatience {
		c.askers, c.askedAt = set.Set{}, l.now.Since
	}
	if c.askers.Add(voter); c.askers.Len() > l.g.F() && lane != l.self {
		c.askers, c.askedAt = set.Set{}, l.now.Since
		l.standing.Charge(lane, standing.Stalled)
	}
}

// review charges the lanes that others shun, and tells the standing how each keeps up.
func (l *Lanes) review() {
	for lane := range l.chains {
		c := &l.chains[lane]
		if backed := l.ackedBy(lane, 2*l.g.F()+1); backed > c.backed || backed >= c.have.Height {
			c.backed, c.backedAt = max(c.backed, backed), l.now.Since
		} else if l.now.Since-c.backedAt > ackPatience {
			l.standing.Charge(lane, standing.Unacknowledged)
		}
	}
	reach := highest(l.g.N()-l.g.F(), l.g.N(), func(lane int) protocol.Stamp {
		if c := &l.chains[lane]; l.standing.Earned(lane) == standing.Out {
			return c.have.Frontier // it gets no ack
		}
		return l.chains[lane].acked.Frontier
	})
	// Compare with the median lane. Judged by its own claims, a flooding lane
	// would be let back in whenever it had made one honest lane late. Judged by
	// the clock, it would be let in whenever this node was overloaded.
	middle := highest(2*l.g.F()+1, l.g.N(), l.Frontier)
	limit := max(reach, middle-protocol.SpanOf(ackPatience)) - neededSlack
	l.standing.Review(func(lane int) standing.Pace {
		switch frontier := l.chains[lane].acked.Frontier; {
		case frontier >= limit:
			return standing.Current
		case frontier >= limit-protocol.MaxLag && l.Silent(lane) < ackPatience/2:
			return standing.Trailing
		}
		return standing.Stopped
	})
}

// offered returns how far this node, as leader, takes a lane of its own accord.
func (l *Lanes) offered(lane int) uint64 {
	acked := l.chains[lane].acked.Height
	if lane == l.self {
		acked = l.synced // voters would wait for the rest
	}
	switch grade := l.standing.Grade(lane); {
	case grade == standing.Out:
		return 0
	case l.outage.reach > 0: // then every lane goes unacknowledged
		return acked
	case grade == standing.Slow, l.standing.Returning(lane):
		return min(acked, l.ackedBy(lane, l.g.Quorum()))
	default:
		return acked
	}
}

// watchLeader implicates a leader that brings in an offending lane, long after
// an honest leader would have seen that the others shun it.
func (l *Lanes) watchLeader(parent, cut []consensus.Tip, leader int) {
	for lane, tip := range cut {
		c := &l.chains[lane]
		if l.now.Since-c.backedAt > 2*ackPatience && tip.Height > max(parent[lane].Height, c.backed) && l.standing.Caught(lane) {
			l.standing.Implicate(leader)
		}
	}
}
