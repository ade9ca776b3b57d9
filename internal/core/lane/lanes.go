package lane

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// Limits on one lane. An honest author stops at half of the first two.
const (
	maxBacklogSegments = 1 << 16 // held above the final tip
	maxBacklogTxs      = 1 << 22
	maxVersions        = 2       // of one height, beyond any that a block needs
	maxBudget          = 1 << 20 // units, and calls, acknowledged in a burst
	idleBudget         = 100_000 // and a second, beyond three times what the own lane lists

	// maxAhead is how far a frontier may lead this node's clock and get an ack.
	maxAhead = protocol.Second
	// staleAfter is how far a segment may trail the final watermark and be of
	// use. Its author has restarted the lane by then.
	staleAfter = 4 * protocol.Second
)

// Time is a moment on both of a node's clocks.
type Time struct {
	Since time.Duration  // monotonic, for timers
	Clock protocol.Stamp // steered, for stamps
}

// Lanes is this node's copy of every lane.
type Lanes struct {
	g      *protocol.Genesis
	self   int
	pool   *pool.Pool
	chains []chain
	// abandoned has the own segments that a restart has left, and that are kept for a block.
	abandoned []*Segment

	standing *standing.Table

	synced     uint64 // the height of the own lane that is durable
	takesMarks bool
	wideCuts   bool

	now       Time
	watermark protocol.Stamp // of the last final block
	outage    outage
}

// New returns empty lanes. They keep their runs in p, and set s's clock.
func New(g *protocol.Genesis, self int, p *pool.Pool, s *standing.Table) *Lanes {
	l := &Lanes{g: g, self: self, pool: p, standing: s, chains: make([]chain, g.N())}
	for i := range l.chains {
		l.chains[i].budget = budget{maxBudget, maxBudget}
	}
	return l
}

// SetTime tells the time to the calls that follow.
func (l *Lanes) SetTime(now Time) {
	idle := int(min(now.Since-l.now.Since, time.Minute) * idleBudget / time.Second)
	l.earn(idle, idle)
	l.now = now
	l.standing.SetTime(now.Since)
}

// earn refills each lane's budget. Honest lanes all list the same traffic, so
// one that lists far more than this node's own is only making work.
func (l *Lanes) earn(units, calls int) {
	for i := range l.chains {
		l.chains[i].budget = l.chains[i].budget.plus(units, calls)
	}
}

// Tick retries what time alone held back.
func (l *Lanes) Tick() {
	for lane := range l.chains {
		l.advance(lane)
	}
	l.review()
	l.noteOutage(l.reach())
}

func (l *Lanes) advance(lane int) {
	c := &l.chains[lane]
	if lane == l.self {
		c.advance(l.now.Since, protocol.MaxStamp)
		c.acknowledge(false)
		return
	}
	// Store a lane that is out once f+1 acknowledge it, but do not acknowledge
	// it. Otherwise f liars and one operator that has not put the lane out could
	// force every cut to take it.
	if c.advance(l.now.Since, l.now.Clock+maxAhead); !l.out(lane) {
		c.acknowledge(true)
	}
}

// Wanted reports whether the segment with header h is new, and within limits.
func (l *Lanes) Wanted(h *Header, hash protocol.Hash) bool {
	c := &l.chains[h.Lane]
	switch {
	case c.find(h.Height, hash) != nil:
		return false
	case hash == c.fetch.missing:
		return true
	case h.Lane == l.self && h.Height > c.fetch.needed:
		return false // only a block can make a node take back what it forgot
	case h.Height <= c.floor, len(c.at(h.Height)) >= maxVersions:
		return false
	case c.backlog > maxBacklogTxs, len(from(c.segments, c.final.Height+1)) > maxBacklogSegments:
		return false
	}
	// Refuse segments from the far future. No cut takes them, so operators would
	// pass them round for ever.
	timely := h.date(l.now.Clock+staleAfter) >= l.watermark-staleAfter && h.Frontier <= l.now.Clock+staleAfter
	// And so they would an old one, if a need that has lapsed still let it in.
	needed := c.fetch.needed > 0 && l.now.Since-c.fetch.neededAt <= needLasts &&
		(h.Height <= c.fetch.needed+maxCutSegments || len(from(c.segments, c.fetch.needed+1)) < maxCutSegments)
	return needed || h.Height >= c.least && (timely && (!l.out(h.Lane) || l.soonOwed(h)) || h.Height <= l.ackedBy(h.Lane, l.g.F()+1))
}

// Add takes in a segment that is in the log.
func (l *Lanes) Add(s *Segment) {
	c := &l.chains[s.Lane]
	if c.find(s.Height, s.Hash) != nil {
		return
	}
	if l.rent(s); s.Lane == l.self {
		l.earn(3*s.Txs, 3*s.Calls)
	}
	// The log is read before the node knows the time, and peers judge what is listed again by its stamps.
	if s.arrived = l.now.Clock; s.arrived == 0 || s.Lane == l.self && s.Frontier < s.arrived {
		s.arrived = s.date(l.now.Clock + staleAfter)
	}
	c.insert(s)
	c.fetch.found(s)
	l.advance(s.Lane)
}

// Finalize records a final block's cut.
func (l *Lanes) Finalize(b *consensus.Block) {
	l.watermark = max(l.watermark, b.Watermark())
	for lane, tip := range b.Cut {
		l.chains[lane].finalize(tip)
		l.advance(lane)
	}
}

// Prune forgets the segments in and below b's cut, and those of other operators
// that had waited in vain for a cut since long before it.
func (l *Lanes) Prune(b *consensus.Block) {
	limit := b.Watermark() - 2*staleAfter
	for lane, tip := range b.Cut {
		c := &l.chains[lane]
		c.floor = max(c.floor, tip.Height)
		for _, s := range c.segments {
			if s.arrived > l.now.Clock+staleAfter && l.now.Clock > l.watermark {
				s.arrived = l.now.Clock // it was dated by a liar's frontier, or by a clock that has been set since
			}
		}
		c.drop(func(s *Segment) bool {
			return s.Height <= c.floor || s.arrived < limit && s.Height > c.final.Height && lane != l.self
		}, l.release)
		l.advance(lane)
	}
	l.abandoned = slices.DeleteFunc(l.abandoned, func(s *Segment) bool {
		passed := s.kept < b.Watermark()
		if passed {
			l.release(s)
		}
		return passed
	})
	l.renewRentals()
}

// PruneArrivals forgets the other operators' segments that arrived before limit. It spares those
// that are kept for blocks after a checkpoint, since their voters may have the last copies,
// and all up to a pledged cut, which a rewind must order again.
func (l *Lanes) PruneArrivals(limit, checkpoint protocol.Stamp, pledged []consensus.Tip) {
	for lane := range l.chains {
		if lane != l.self {
			l.chains[lane].drop(func(s *Segment) bool {
				return s.arrived < limit && s.kept < checkpoint && s.Height > pledged[lane].Height
			}, l.release)
		}
	}
	l.renewRentals()
}

// Abandon takes the own segments that no final cut has reached out of the lane, before a restart.
// Those that are kept for a block are set aside, in case that is checked or ordered again.
func (l *Lanes) Abandon() {
	c := &l.chains[l.self]
	c.drop(func(s *Segment) bool { return s.Height > c.final.Height }, func(s *Segment) {
		if s.kept > 0 {
			l.abandoned = append(l.abandoned, s)
		} else {
			l.release(s)
		}
	})
}

// takeBack returns an abandoned segment to the own lane, or returns nil.
func (l *Lanes) takeBack(height uint64, hash protocol.Hash) *Segment {
	i := slices.IndexFunc(l.abandoned, func(s *Segment) bool { return s.Height == height && s.Hash == hash })
	if i < 0 {
		return nil
	}
	s := l.abandoned[i]
	l.abandoned = slices.Delete(l.abandoned, i, i+1)
	l.chains[l.self].insert(s)
	l.advance(l.self)
	return s
}

// rent keeps a segment's runs in the pool, and leaves it only their seats.
func (l *Lanes) rent(s *Segment) {
	first, last, es := noSeat, pool.Seat(0), &s.Entries
	if s.Triage.Stands(l.pool, 0) {
		first, last = s.Triage.first, s.Triage.last
	} else {
		s.Triage = nil
	}
	reports := es.reports
	if es.runs == nil { // it has had seats before, which others may be reading
		reports = slices.Clone(reports)
	}
	for i, run := range s.Unusual() {
		seat := l.pool.Keep(run)
		first, last, reports[i].Number = min(first, seat), max(last, seat), uint64(seat)
	}
	s.room.free()
	s.Entries, s.Triage, s.room = Entries{reports: reports, rental: l.pool.Rent(first, last, len(reports))}, nil, nil
}

func (l *Lanes) release(s *Segment) { l.pool.End(s.Entries.rental) }

// renewRentals replaces long-lived segments by copies with new rentals, so
// that they do not keep whole old generations of runs in memory.
func (l *Lanes) renewRentals() {
	for lane := range l.chains {
		c := &l.chains[lane]
		for i, old := range c.segments {
			if !l.pool.Wasteful(old.Entries.rental) {
				continue
			}
			c.segments[i] = new(*old)
			l.rent(c.segments[i])
			l.release(old)
			if at := slices.Index(c.restarts, old); at >= 0 {
				c.restarts[at] = c.segments[i]
			}
		}
	}
}

// All yields every segment held.
func (l *Lanes) All() iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		for lane := range l.chains {
			for _, s := range l.chains[lane].segments {
				if !yield(s) {
					return
				}
			}
		}
		slices.Values(l.abandoned)(yield)
	}
}

// From returns a lane's segments from a height up, valid until the next call.
// It returns none if that height is pruned.
func (l *Lanes) From(lane int, height uint64) []*Segment {
	if height <= l.chains[lane].floor {
		return nil
	}
	return from(l.chains[lane].segments, height)
}

// Own returns all the own segments that are held, valid until the next call.
func (l *Lanes) Own() []*Segment { return l.chains[l.self].segments }

// Open returns the own segments that no final cut has reached, valid until the
// next call, and how many transactions they list.
func (l *Lanes) Open() ([]*Segment, int) {
	c := &l.chains[l.self]
	return from(c.segments, c.final.Height+1), c.backlog
}

// Stranded reports whether the own lane must restart: it has waited for a cut since
// before limit, or it is not Upgraded and there is little to list again.
func (l *Lanes) Stranded(limit protocol.Stamp) bool {
	c := &l.chains[l.self]
	top := c.final.Height
	if open, _ := l.Open(); len(open) > 0 {
		// A block may have made this node fetch an abandoned chain, which another restart would drop again.
		if cmp.Or(c.lastRestart(top, maxHeight), open[0]).arrived < limit {
			return true
		}
		top = open[len(open)-1].Height
	}
	return top > 0 && !Upgraded(top) && l.now.Clock-l.watermark < protocol.Second+4*l.g.Latest().Params.Tick
}

// Synced tells how far the own lane is durable, and so has gone to the peers.
func (l *Lanes) Synced(height uint64) { l.synced = height }

// Backed returns the height to which 2f+1 lanes have acknowledged the own one.
func (l *Lanes) Backed() uint64 { return l.chains[l.self].backed }

// frontierAt returns a lane's frontier at a height, or zero if that is not held.
func (l *Lanes) frontierAt(lane int, height uint64) protocol.Stamp {
	if segments := l.chains[lane].at(height); len(segments) > 0 {
		return segments[0].Frontier
	}
	return 0
}

// ReadUntil returns the frontier of the own lane as far as a peer acknowledges it, or zero if that is long ago.
func (l *Lanes) ReadUntil(peer int) protocol.Stamp {
	return l.frontierAt(l.self, l.ackOf(peer, l.self))
}

// Full reports whether the own lane must wait for a block before it grows.
func (l *Lanes) Full() bool {
	c := &l.chains[l.self]
	return c.backlog > maxBacklogTxs/2 || len(c.segments) > maxBacklogSegments/2 && len(from(c.segments, c.final.Height+1)) > maxBacklogSegments/2
}

// Acks returns the height to which this node vouches that it holds each lane.
func (l *Lanes) Acks() []uint64 {
	acks := make([]uint64, len(l.chains))
	for lane := range acks {
		acks[lane] = l.chains[lane].acked.Height
	}
	return acks
}

// ackedBy returns the height of lane that count lanes have acknowledged.
func (l *Lanes) ackedBy(lane, count int) uint64 {
	return highest(count, len(l.chains), func(i int) uint64 { return l.ackOf(i, lane) })
}

func (l *Lanes) ackOf(operator, lane int) uint64 {
	if acks := l.chains[operator].acks; acks != nil {
		return acks[lane]
	}
	return 0
}

// Supported returns the watermark that a leader with these copies should reach.
func (l *Lanes) Supported() protocol.Stamp {
	if l.awaiting() {
		return l.watermark
	}
	return l.reach()
}

// reach returns the watermark that it could.
func (l *Lanes) reach() protocol.Stamp {
	return highest(l.g.N()-l.g.F(), l.g.N(), func(lane int) protocol.Stamp {
		if c := &l.chains[lane]; l.out(lane) {
			return c.final.Frontier
		}
		return l.chains[lane].acked.Frontier
	})
}

// Certifiable returns the watermark of the lanes as far as a quorum acknowledges each.
func (l *Lanes) Certifiable() protocol.Stamp {
	return l.watermarkAt(func(lane int) uint64 { return l.ackedBy(lane, l.g.Quorum()) })
}

// Proposable returns the watermark that this node could reach as leader. That is less
// than Supported while later tips would owe segments that it lacks.
func (l *Lanes) Proposable() protocol.Stamp {
	reach, f := l.Supported(), l.g.F()
	for lane := range l.chains {
		c := &l.chains[lane]
		held := max(c.have.Height, c.least)
		if lane == l.self || c.forked() || l.ackedBy(lane, f+1) <= held {
			continue
		}
		// Of the n-f witnesses, f may acknowledge more than is held.
		reach = min(reach, highest(l.g.N()-2*f, l.g.N(), func(other int) protocol.Stamp {
			if other == lane {
				return c.have.Frontier // what it lacks of the author's acknowledges all before
			}
			return min(l.Frontier(other), l.chains[other].frontierUntil(lane, held))
		}))
	}
	return reach
}

// Acknowledged reports whether a quorum says that it holds every lane of a cut.
func (l *Lanes) Acknowledged(cut []consensus.Tip) bool {
	var lacking set.Set
	for lane, tip := range cut {
		for operator := range l.chains {
			if operator != lane && l.ackOf(operator, lane) < tip.Height {
				lacking.Add(operator)
			}
		}
	}
	return l.g.N()-lacking.Len() >= l.g.Quorum()
}

// SupportedBy returns the watermark of the lanes as far as one operator acknowledges them.
func (l *Lanes) SupportedBy(operator int) protocol.Stamp {
	return l.watermarkAt(func(lane int) uint64 { return l.ackOf(operator, lane) })
}

func (l *Lanes) watermarkAt(height func(lane int) uint64) protocol.Stamp {
	return highest(l.g.N()-l.g.F(), l.g.N(), func(lane int) protocol.Stamp {
		return l.frontierAt(lane, min(height(lane), l.chains[lane].have.Height))
	})
}

// Watermark returns that of the last final block.
func (l *Lanes) Watermark() protocol.Stamp { return l.watermark }

// Taken returns the own lane's tip in the last final block.
func (l *Lanes) Taken() consensus.Tip { return l.chains[l.self].final }

// Frontier returns how far this node holds a lane, in time.
func (l *Lanes) Frontier(lane int) protocol.Stamp { return l.chains[lane].have.Frontier }

// Follows reports whether a header is the next that this node needs of its
// lane. A header that final blocks have passed also counts, unless a block
// lacks a lower one.
func (l *Lanes) Follows(h *Header) bool {
	c := &l.chains[h.Lane]
	switch {
	case c.forked():
		return false
	case h.Height > c.have.Height:
		return h.Restarts() || h.Parent == c.have.Hash
	}
	return h.Height > c.floor && len(c.at(h.Height)) == 0 && (!l.blocked(h.Lane) || h.Height <= c.fetch.needed)
}

// Unbroken reports whether nothing is held of a lane beyond a gap.
func (l *Lanes) Unbroken(lane int) bool {
	c := &l.chains[lane]
	return c.latest != nil && c.latest.Height == c.have.Height
}

// Silent returns how long ago a lane last grew here, or its author said that it had no more.
func (l *Lanes) Silent(lane int) time.Duration {
	return l.now.Since - l.chains[lane].advanced
}

// Latest returns the highest header that this node has held of a lane, or nil.
func (l *Lanes) Latest(lane int) *Header { return l.chains[lane].latest }

// Remember offers Latest a header from the log.
func (l *Lanes) Remember(h *Header) { l.chains[h.Lane].remember(h) }
