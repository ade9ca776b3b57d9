package lane

import (
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// A cut stops taking a lane's segments once it has this much of them. The caps
// keep the first block after an outage as quick as any other.
const (
	maxCutTxs      = 2 * MaxSegmentTxs // units, and before edition 8 also calls
	maxCutCalls    = 8 * MaxSegmentTxs
	maxCutSegments = 256
)

// stretch is what one cut takes of one lane.
type stretch struct {
	start, tip             consensus.Tip
	acks                   []uint64 // of the tip; nil if it is too old to be held
	segments, units, calls int
	wide                   bool
}

func (l *Lanes) stretchAt(lane int, tip consensus.Tip) stretch {
	if s := l.chains[lane].find(tip.Height, tip.Hash); s != nil {
		return stretch{start: tip, tip: tip, acks: s.Acks, wide: l.wideCuts}
	}
	return stretch{start: tip, tip: tip, wide: l.wideCuts}
}

func (t *stretch) take(s *Segment) {
	if s.Restarts() {
		// Voters trace a tip back to its restart and no further, so nothing before it counts.
		*t = stretch{start: t.start, tip: t.start, wide: t.wide}
	}
	t.tip, t.acks = s.after(t.tip), s.Acks
	t.segments, t.units, t.calls = t.segments+1, t.units+s.Txs, t.calls+s.Calls
}

func (t *stretch) full() bool {
	return t.units >= maxCutTxs || t.calls >= maxCutCalls || t.calls >= maxCutTxs && !t.wide || t.segments >= maxCutSegments
}

// SetWideCuts says whether the cuts that are proposed and checked next may take maxCutCalls.
func (l *Lanes) SetWideCuts(wide bool) { l.wideCuts = wide }

// Propose returns the freshest valid cut after parent whose debts it can meet. It fails
// while it lacks a segment that even the parent's tips would owe, or awaits a lane after an outage.
func (l *Lanes) Propose(parent []consensus.Tip) ([]consensus.Tip, bool) {
	return l.ProposeUpTo(parent, func(int) protocol.Stamp { return protocol.MaxStamp })
}

// ProposeUpTo is Propose, but takes a lane past upTo only as far as the cut owes it.
func (l *Lanes) ProposeUpTo(parent []consensus.Tip, upTo func(lane int) protocol.Stamp) ([]consensus.Tip, bool) {
	if l.awaiting() {
		return nil, false
	}
	held := make(restraints, len(parent))
	for {
		cut := l.level(parent, upTo, held)
		lane, met := l.meetDebts(cut)
		if met {
			return tipsOf(cut), true
		}
		if !l.restrain(held, cut, lane) {
			return nil, false
		}
	}
}

// level is like extend, but in a backlog it takes all lanes up to the same
// time. A lane that trailed the others would distort the order.
func (l *Lanes) level(parent []consensus.Tip, upTo func(lane int) protocol.Stamp, held restraints) []stretch {
	cut := l.extend(parent, upTo, protocol.MaxStamp, held)
	if slices.ContainsFunc(cut, func(t stretch) bool { return t.full() }) {
		common := highest(l.g.N()-l.g.F(), len(cut), func(lane int) protocol.Stamp {
			if cut[lane].full() {
				return cut[lane].tip.Frontier
			}
			return protocol.MaxStamp
		})
		cut = l.extend(parent, func(lane int) protocol.Stamp { return min(common, upTo(lane)) }, l.holdBack(cut), held)
	}
	return cut
}

func tipsOf(cut []stretch) []consensus.Tip {
	tips := make([]consensus.Tip, len(cut))
	for lane := range cut {
		tips[lane] = cut[lane].tip
	}
	return tips
}

func watermarkOf(cut []consensus.Tip) protocol.Stamp { return (&consensus.Block{Cut: cut}).Watermark() }

// extend takes each lane to upTo, as far as it stays within the ceiling and its restraints.
func (l *Lanes) extend(parent []consensus.Tip, upTo func(lane int) protocol.Stamp, ceiling protocol.Stamp, held restraints) []stretch {
	cut := make([]stretch, len(parent))
	for lane := range cut {
		cut[lane] = l.stretchAt(lane, parent[lane])
		t, limit := &cut[lane], l.offered(lane)
		for !t.full() && t.tip.Frontier < upTo(lane) {
			s := l.proposable(lane, t.tip, limit)
			if s == nil || s.Height > limit || s.Frontier > ceiling || held.forbid(s) {
				break
			}
			t.take(s)
		}
	}
	return cut
}

// proposable returns the segment that a leader may put after tip, on its way to a height. A lying leader's block
// can have made it fetch some from the future, for which no voter would vote. It passes over those, to a restart.
func (l *Lanes) proposable(lane int, tip consensus.Tip, height uint64) *Segment {
	c, ceiling := &l.chains[lane], max(tip.Frontier, l.now.Clock+staleAfter-maxAhead)
	// Voters that acknowledge a restart may never have held what lies before it, and its author no longer does.
	if restart := c.lastRestart(tip.Height, height); restart != nil && restart.Frontier <= ceiling {
		return restart
	}
	s := c.next(tip)
	if s == nil || lane == l.self || s.Frontier <= ceiling {
		return s
	}
	for _, restart := range from(c.restarts, s.Height) {
		if restart.Frontier <= ceiling {
			return restart
		}
	}
	return nil
}

// Check judges a proposed cut. On Wait, Requests asks for what is missing.
func (l *Lanes) Check(parent, proposed []consensus.Tip, leader int) consensus.Verdict {
	segments, verdict := l.Between(parent, proposed, leader)
	if verdict != consensus.Valid {
		return verdict
	}
	cut := make([]stretch, len(parent))
	for lane := range cut {
		cut[lane] = l.stretchAt(lane, parent[lane])
		for _, s := range segments[lane] {
			if cut[lane].full() || s.Height < l.chains[lane].least {
				return consensus.Invalid
			}
			cut[lane].take(s)
		}
		if cut[lane].tip != proposed[lane] {
			return consensus.Invalid
		}
		// A seat's frontier never falls, whoever holds it later. Not Invalid: this node's clock may be the wrong one.
		if proposed[lane].Frontier > max(parent[lane].Frontier, l.now.Clock+staleAfter) {
			return consensus.Wait
		}
	}
	witnesses, _ := witnessesOf(cut)
	for lane := range cut {
		if _, owed := l.owed(cut, lane, witnesses, l.g.F(), l.chains[lane].forkedTo); owed {
			// Not Invalid: the leader's evidence of a fork may be on its way.
			return consensus.Wait
		}
	}
	Keep(segments, proposed)
	l.watchLeader(parent, proposed, leader)
	return consensus.Valid
}

// Keep makes the segments of a valid cut as young as its watermark. Until a final
// watermark passes that, the block may still have to be ordered.
func Keep(segments [][]*Segment, cut []consensus.Tip) {
	watermark := watermarkOf(cut)
	for _, path := range segments {
		for _, s := range path {
			s.arrived, s.kept = max(s.arrived, watermark), max(s.kept, watermark)
		}
	}
}

// KeepUpTo is Keep for all that is held up to a cut. It is for a start, since the log does not say what was kept.
func (l *Lanes) KeepUpTo(cut []consensus.Tip) {
	segments := make([][]*Segment, len(cut))
	for lane, tip := range cut {
		held := l.chains[lane].segments
		segments[lane] = held[:len(held)-len(from(held, tip.Height+1))]
	}
	Keep(segments, cut)
}

// Between returns each lane's segments that cut adds to parent. On Wait,
// Requests asks for what is missing, from holder among others.
func (l *Lanes) Between(parent, cut []consensus.Tip, holder int) ([][]*Segment, consensus.Verdict) {
	segments, verdict := make([][]*Segment, len(cut)), consensus.Valid
	for lane := range cut {
		var v consensus.Verdict
		switch segments[lane], v = l.path(lane, parent[lane], cut[lane], holder); v {
		case consensus.Invalid:
			return nil, v
		case consensus.Wait:
			verdict = v
		}
	}
	return segments, verdict
}

func (l *Lanes) path(lane int, start, end consensus.Tip, holder int) ([]*Segment, consensus.Verdict) {
	var path []*Segment
	for height, hash := end.Height, end.Hash; height != start.Height || hash != start.Hash; {
		if height <= start.Height || len(path) == maxCutSegments {
			return nil, consensus.Invalid
		}
		s := l.chains[lane].find(height, hash)
		if s == nil && lane == l.self {
			s = l.takeBack(height, hash)
		}
		if s == nil {
			l.need(lane, start.Height, height, hash, holder)
			return nil, consensus.Wait
		}
		if path = append(path, s); s.Restarts() {
			break
		}
		height, hash = height-1, s.Parent
	}
	slices.Reverse(path)
	return path, consensus.Valid
}
