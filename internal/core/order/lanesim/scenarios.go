package lanesim

import "cmp"

// Scenarios lists the standard cases. Unless its name says otherwise, each is 2 s at 150,000 single
// transactions a second with 2 ms of jitter.
func Scenarios() []Scenario {
	all := []Scenario{
		{Name: "healthy"},
		{Name: "healthy-400k", Rate: 400e3},
		{Name: "healthy-1M", Rate: 1e6},
		{Name: "frames10-400k", Rate: 400e3, Frame: 10},
		{Name: "frames10-1M", Rate: 1e6, Frame: 10},
		{Name: "frames100-400k", Rate: 400e3, Frame: 100},
		{Name: "frames100-1M", Rate: 1e6, Frame: 100},
		{Name: "hold60", Haste: 140},
		{Name: "hold0", Haste: 200},
		{Name: "jitter10", Jitter: 10},
		{Name: "loss0.1", Loss: 0.001},
		{Name: "loss1", Loss: 0.01},
		{Name: "silent1", Silent: 1},
		{Name: "silent5", Silent: 5},
		{Name: "silent5-loss0.1", Silent: 5, Loss: 0.001},
		{Name: "silent5-loss1", Silent: 5, Loss: 0.01},
		{Name: "silent5-loss0.1-400k", Rate: 400e3, Silent: 5, Loss: 0.001},
		{Name: "silent5-loss0.1-frames10-400k", Rate: 400e3, Frame: 10, Silent: 5, Loss: 0.001},
		{Name: "silent5-loss0.1-frames100-400k", Rate: 400e3, Frame: 100, Silent: 5, Loss: 0.001},
		{Name: "skew", Skew: true},
		{Name: "skew-silent1", Skew: true, Silent: 1},
		{Name: "skew-silent5", Skew: true, Silent: 5},
		{Name: "skew-scramble5", Skew: true, Liars: 5, Lie: Scramble},
		{Name: "skew-frames10", Skew: true, Frame: 10},
		{Name: "skew-silent5-frames10", Skew: true, Frame: 10, Silent: 5},
		{Name: "skew-scramble5-frames10", Skew: true, Frame: 10, Liars: 5, Lie: Scramble},
		{Name: "target1", Liars: 1},
		{Name: "target1-loss1", Liars: 1, Loss: 0.01},
		{Name: "target5", Liars: 5},
		{Name: "reverse5", Liars: 5, Lie: Reverse},
		{Name: "scramble5", Liars: 5, Lie: Scramble},
		{Name: "scramble5-seed2", Liars: 5, Lie: Scramble, Seed: 2},
		{Name: "scramble5-seed3", Liars: 5, Lie: Scramble, Seed: 3},
		{Name: "scramble5-frames10-400k", Rate: 400e3, Frame: 10, Liars: 5, Lie: Scramble},
		{Name: "scramble5-loss0.1", Liars: 5, Lie: Scramble, Loss: 0.001},
		{Name: "scramble5-loss1", Liars: 5, Lie: Scramble, Loss: 0.01},
		{Name: "scramble5-withhold160", Liars: 5, Lie: Scramble, Withhold: 160},
		{Name: "scramble5-withhold350", Liars: 5, Lie: Scramble, Withhold: 350},
		{Name: "scramble5-withhold1000", Liars: 5, Lie: Scramble, Withhold: 1000},
		{Name: "liars1-ring1", Liars: 1, Ring: 1},
		{Name: "liars1-ring5", Liars: 1, Ring: 5},
		{Name: "liars1-ring5-loss1", Liars: 1, Ring: 5, Loss: 0.01},
		{Name: "liars5-ring1", Liars: 5, Ring: 1},
		{Name: "liars5-ring4", Liars: 5, Ring: 4},
		{Name: "liars1-ring1-spread450", Liars: 1, Ring: 1, Spread: 450},
		{Name: "liars5-ring1-spread450", Liars: 5, Ring: 1, Spread: 450},
	}
	for i := range all {
		s := &all[i]
		s.Seed, s.Seconds = cmp.Or(s.Seed, 1), 2
		s.Rate, s.Jitter, s.Spread = cmp.Or(s.Rate, 150e3), cmp.Or(s.Jitter, 2), cmp.Or(s.Spread, 150)
	}
	return all
}
