package lane

import (
	"cmp"
	"slices"

	"tidewater/protocol"
)

// The tips of a cut that are at or above its watermark are its witnesses. An operator votes for a cut
// only if it takes each lane as far as f+1 witnesses acknowledge. One of those is honest, so the segments exist.
//
// A lying leader chooses the n-f witnesses. Even if f of them lie and f more are behind, for whatever
// reason, f+1 are left to speak for the lanes that it would hide. See journal/what-a-cut-owes.md.

// witnessesOf returns the lanes of a cut's witnesses, apart from those whose acks this node has pruned, which it counts.
func witnessesOf(cut []stretch) (lanes []int, pruned int) {
	lanes, watermark := make([]int, 0, len(cut)), watermarkOf(tipsOf(cut))
	for lane, t := range cut {
		switch {
		case t.tip.Frontier < watermark:
		case t.acks != nil:
			lanes = append(lanes, lane)
		case t.tip.Height > 0:
			pruned++
		}
	}
	return lanes, pruned
}

// spare returns how many witnesses may acknowledge more of a lane than the cut
// takes. Other voters may still hold the pruned ones, which could acknowledge anything.
func (l *Lanes) spare(pruned int) int { return max(l.g.F()-pruned, 0) }

// owed returns the height of lane that a cut owes, and whether it wrongly falls
// short of it. Its only excuses are a full cut and a fork at forkHeight.
func (l *Lanes) owed(cut []stretch, lane int, witnesses []int, spare int, forkHeight uint64) (height uint64, owed bool) {
	if len(witnesses) <= spare {
		return 0, false
	}
	height = highest(spare+1, len(witnesses), func(i int) uint64 { return cut[witnesses[i]].acks[lane] })
	return height, height > max(cut[lane].tip.Height, l.chains[lane].least) && !cut[lane].full() && !nearFork(forkHeight, cut[lane].start.Height)
}

// meetDebts extends a cut to every height that it owes. If this node lacks the
// segments, meetDebts asks for them and returns the first lane that falls
// short.
func (l *Lanes) meetDebts(cut []stretch) (short int, met bool) {
	for grown := true; grown; {
		grown = false
		witnesses, pruned := witnessesOf(cut)
		for lane := range cut {
			height, owed := l.owed(cut, lane, witnesses, l.spare(pruned), l.chains[lane].told()) // voters may know of no other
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

// restraints has, for each lane, the most that a tip which the leader takes of its own accord may acknowledge of others.
type restraints []map[int]uint64

func (r restraints) forbid(s *Segment) bool {
	for lane, height := range r[s.Lane] {
		if s.Acks[lane] > height {
			return true
		}
	}
	return false
}

// restrain makes the witnesses that acknowledge more of a lane than the leader holds wait for a later
// block, and reports whether any was left to restrain. It spares as many as a cut may have, so
// that f liars and a few slow operators cannot make the watermark wait for what only they hold.
func (l *Lanes) restrain(r restraints, cut []stretch, short int) bool {
	witnesses, pruned := witnessesOf(cut)
	held, spare := max(cut[short].tip.Height, l.chains[short].least), l.spare(pruned)
	var free []int
	for _, lane := range witnesses {
		switch limit, restrained := r[lane][short]; {
		case cut[lane].acks[short] <= held:
		case restrained && limit <= held: // it is the parent's tip, or is owed itself
			spare--
		default:
			free = append(free, lane)
		}
	}
	if len(free) == 0 {
		return false
	}
	slices.SortStableFunc(free, func(a, b int) int { return cmp.Compare(cut[a].tip.Frontier, cut[b].tip.Frontier) })
	for _, lane := range free[:max(len(free)-max(spare, 0), 1)] {
		if r[lane] == nil {
			r[lane] = map[int]uint64{}
		}
		r[lane][short] = held
	}
	return true
}
