package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Plot is how the Liars work together to keep one honest operator behind. They stop for good
// as the storm ends, so that the quorum needs it.
type Plot struct {
	From    time.Duration
	Laggard int
	// Withholds says which of their commits and certificates they keep to themselves.
	Withholds Commits
	// Confides gives the laggard those certificates all the same, and Shuns gives it nothing else of agreement.
	Confides, Shuns bool
	// Hides says what they keep from a joiner.
	Hides Hidden
	// Pad is how many empty blocks they put before the first of each view that they lead. Unless it is zero, they lead first.
	Pad int
}

// Commits names the commits of some blocks.
type Commits string

// What liars may withhold.
const (
	OfCheckpoints Commits = "of checkpoints"
	OfAllBlocks   Commits = "of all blocks"
)

// Hidden is a part of what a joiner asks for.
type Hidden string

// What liars may hide.
const (
	Windows    Hidden = "windows"
	Everything Hidden = "everything"
)

func (p Plot) String() string {
	type fields Plot
	return fmt.Sprintf("a plot of %+v", fields(p))
}

const (
	// With ShrinkBlocks, the limits on blocks span as much time as they do unshrunk at quickTick.
	quickTick = 10 * ms
	// blocksInReach is how far above its own an operator takes a block, unshrunk.
	blocksInReach = 1024
)

// Conspire shrinks the limits on blocks in most scenarios, and gives a third of them a Plot. It draws with dice of its own.
func Conspire(s Scenario) Scenario {
	d := dice{rand.New(rand.NewPCG(s.Seed, 15))}
	if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == Surge }) {
		return s
	}
	if d.IntN(8) > 0 {
		s.Scale.ShrinkBlocks = int(s.Tick / quickTick)
	}
	if d.IntN(3) == 0 {
		d.addPlot(&s)
	}
	return s
}

// addPlot draws one of three kinds of plot, and leaves the rest of the lies and faults to chance.
func (d dice) addPlot(s *Scenario) {
	f, operators := (s.Operators-1)/4, d.Perm(s.Operators)
	s.Twins, s.Lying, s.Aims, s.Liars = nil, false, nil, operators[:f]
	s.Faults = slices.DeleteFunc(slices.Clone(s.Faults), func(Fault) bool { return d.IntN(4) > 0 })
	p := Plot{Laggard: operators[f], Withholds: pick(d, "", OfCheckpoints, OfAllBlocks),
		Confides: d.IntN(4) == 0, Shuns: d.IntN(2) == 0, Hides: pick(d, "", Windows, Everything)}
	// The laggard leaves before the lies begin, and is back before they end, by these times.
	length, left, back := d.millis(2000, 8000), pick(d, 0, d.millis(0, 3000), d.millis(0, 9000)), pick(d, 0, 0, d.millis(0, 5000))
	switch d.IntN(3) {
	case 0: // a leap in height
		reach := blocksInReach / max(s.Scale.ShrinkBlocks, 1)
		p.Pad, length = pick(d, reach/8, reach-2-d.IntN(4), reach-2-d.IntN(4)), pick(d, d.millis(700, 2500), d.millis(700, 2500), length)
	case 1: // a stretch without a checkpoint to join from, which outlasts the blocks that are kept
		p.Withholds, length = OfCheckpoints, d.millis(11000, 24000)
	case 2: // a checkpoint that only liars can offer, to a laggard that needs one
		p.Withholds, p.Confides, p.Hides = OfAllBlocks, false, pick(d, "", Windows, Windows, Windows)
		left, back = d.millis(8000, 16000), d.millis(1500, 4000)
		length += back
	}
	s.Storm = max(s.Storm, 2*second+left+length)
	p.From = s.Storm - length
	if s.Plot = p; !p.Shuns || d.IntN(4) > 0 {
		d.addAbsence(s, p.From-left, max(s.Storm-back, p.From+100*ms))
	}
	for range pick(d, 0, 0, 1, 2) {
		s.Faults = append(s.Faults, Fault{Kind: pick(d, Kill, Kill, PowerCut, Stop), Who: operators[f+1:],
			At: s.Storm - d.millis(1, int(length/ms)/2), For: d.millis(1, 300)})
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
}

// addAbsence keeps the laggard away. It may come back to liars that are quicker than its honest peers, and crash as it joins.
func (d dice) addAbsence(s *Scenario, from, back time.Duration) {
	laggard := []int{s.Plot.Laggard}
	s.Faults = append(s.Faults, Fault{Kind: pick(d, Kill, Kill, PowerCut, Pause, Partition), Who: laggard, At: from, For: back - from})
	if back == s.Storm {
		return
	}
	if alone := d.millis(1500, 5000); d.IntN(4) < 3 {
		s.Faults = append(s.Faults, Fault{Kind: Cloister, Who: laggard, At: back, For: alone})
	}
	if d.IntN(2) == 0 {
		crash := d.crash(pick(d, Jumps, pick(d, joinCues...)))
		crash.After, crash.Target = back, pick(d, Itself, Itself, crash.Target)
		s.Aims = []Aim{crash}
	}
}

// leaders puts liars that pad at the head of an order of leaders.
func (s Scenario) leaders(drawn []int) []int {
	if s.Plot.Pad == 0 {
		return drawn
	}
	return slices.Concat(s.Liars, slices.DeleteFunc(drawn, func(operator int) bool { return slices.Contains(s.Liars, operator) }))
}
