package lane

import (
	"math"
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

// A cut stops taking a lane's segments once it has this much of them. The caps
// keep the first block after an outage as quick as any other.
const (
	maxCutTxs      = 2 * MaxSegmentTxs
	maxCutSegments = 256
)

// stretch is what one cut takes of one lane.
type stretch struct {
	start, tip    consensus.Tip
	acks          []uint64 // of the tip; nil if it is too old to be held
	segments, txs int
}

func (l *Lanes) stretchAt(lane int, tip consensus.Tip) stretch {
	if s := l.chains[lane].find(tip.Height, tip.Hash); s != nil {
		return stretch{start: tip, tip: tip, acks: s.Acks}
	}
	return stretch{start: tip, tip: tip}
}

func (t *stretch) take(s *Segment) {
	if s.Restarts() {
		// Voters trace a tip back to its restart and no further, so nothing before it counts.
		*t = stretch{start: t.start, tip: t.start}
	}
	t.tip, t.acks, t.segments, t.txs = s.after(t.tip), s.Acks, t.segments+1, t.txs+s.Calls
}

func (t *stretch) full() bool { return t.txs >= maxCutTxs || t.segments >= maxCutSegments }

// owed returns the height of lane that 2f+1 tips of a cut acknowledge, and
// whether the cut wrongly falls short of it. f+1 of those tips are honest, so
// the leader can get the segments. Its only excuses are a full cut and a fork
// at forkHeight. unknown is how many tips to count as acknowledging everything.
func (l *Lanes) owed(cut []stretch, lane, unknown int, forkHeight uint64) (height uint64, owed bool) {
	height = highest(2*l.g.F()+1-unknown, len(cut), func(i int) uint64 {
		if cut[i].acks == nil {
			return 0
		}
		return cut[i].acks[lane]
	})
	return height, height > max(cut[lane].tip.Height, l.chains[lane].least) && !cut[lane].full() && !nearFork(forkHeight, cut[lane].start.Height)
}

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
	// A lane that comes only by fetching, as when its link is cut, is always owed further
	// than it is held. So the tips that acknowledge more of it wait for a later block.
	held := slices.Repeat([]uint64{math.MaxUint64}, len(parent))
	for {
		cut := l.level(parent, upTo, held)
		lane, met := l.meetDebts(cut)
		if met {
			return tipsOf(cut), true
		}
		if cut[lane].tip.Height >= held[lane] {
			return nil, false
		}
		held[lane] = cut[lane].tip.Height
	}
}

// level is like extend, but in a backlog it takes all lanes up to the same
// time. A lane that trailed the others would distort the order.
func (l *Lanes) level(parent []consensus.Tip, upTo func(lane int) protocol.Stamp, held []uint64) []stretch {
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

// meetDebts extends a cut to every height that it owes. If this node lacks the
// segments, meetDebts asks for them and returns the first lane that falls
// short.
func (l *Lanes) meetDebts(cut []stretch) (short int, met bool) {
	for grown := true; grown; {
		grown = false
		unknown := l.unknownTips(cut)
		for lane := range cut {
			height, owed := l.owed(cut, lane, unknown, l.chains[lane].told()) // voters may know of no other
			for ; owed && cut[lane].tip.Height < height && !cut[lane].full(); grown = true {
				s := l.proposable(lane, cut[lane].tip, height)
				if s == nil {
					l.need(lane, cut[lane].tip.Height, height, protocol.Hash{}, l.self)
					return lane, false
				}
				cut[lane].take(s)
			}
		}
	}
	return 0, true
}

func tipsOf(cut []stretch) []consensus.Tip {
	tips := make([]consensus.Tip, len(cut))
	for lane := range cut {
		tips[lane] = cut[lane].tip
	}
	return tips
}

func watermarkOf(cut []consensus.Tip) protocol.Stamp { return (&consensus.Block{Cut: cut}).Watermark() }

// unknownTips counts the tips whose acks this node has pruned, but that other
// voters may still apply. It returns at most f, so that whatever the cut then
// owes has an honest holder.
func (l *Lanes) unknownTips(cut []stretch) (count int) {
	watermark := watermarkOf(tipsOf(cut))
	for _, t := range cut {
		if t.acks == nil && t.tip.Height > 0 && t.tip.Frontier >= watermark {
			count++
		}
	}
	return min(count, l.g.F())
}

// extend takes each lane to upTo, as far as it stays within the ceiling and acknowledges no more of any than held.
func (l *Lanes) extend(parent []consensus.Tip, upTo func(lane int) protocol.Stamp, ceiling protocol.Stamp, held []uint64) []stretch {
	cut := make([]stretch, len(parent))
	for lane := range cut {
		cut[lane] = l.stretchAt(lane, parent[lane])
		t, limit := &cut[lane], l.offered(lane)
		for !t.full() && t.tip.Frontier < upTo(lane) {
			s := l.proposable(lane, t.tip, limit)
			if s == nil || s.Height > limit || s.Frontier > ceiling || acknowledgesMore(s, held) {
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

func acknowledgesMore(s *Segment, held []uint64) bool {
	for lane, height := range s.Acks {
		if height > held[lane] {
			return true
		}
	}
	return false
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
	// The leader may have pruned a tip that trails the watermark, so its acks cannot
	// bind the cut. The n-f other tips still include 2f+1 honest ones.
	watermark := watermarkOf(proposed)
	for lane := range cut {
		if cut[lane].tip.Frontier < watermark {
			cut[lane].acks = nil
		}
	}
	for lane := range cut {
		if _, owed := l.owed(cut, lane, 0, l.chains[lane].forkedTo); owed {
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
			s.arrived = max(s.arrived, watermark)
		}
	}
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
