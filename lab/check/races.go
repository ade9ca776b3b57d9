package check

import (
	"context"
	"maps"
	"slices"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/rivals"
	"tidewater/protocol"
)

// The rival rules are run on neighbourhoods of the sequence: the races whose
// later transaction falls in one span of positions, and a margin on each side.
const (
	raceSpan   = 1 << 17
	raceMargin = 1 << 14
)

// publishedTilt is the longest lead that planted cycles overturn in docs/fairness.md. It is one of report.Leads.
const publishedTilt report.Millis = 100

// race is a pair whose first led at every honest operator, and whose second took a position.
type race struct {
	first, second int
	scores        [2]*report.Race // of the run and of the phase
}

// measureRaces scores the liars' races and the probes by the victim's least lead. It fails the run if liars win one past publishedTilt.
func (c *checker) measureRaces(ctx context.Context) error {
	all := []*report.Figures{&c.report.Figures}
	for i := range c.report.Phases {
		all = append(all, &c.report.Phases[i].Figures)
	}
	for _, figures := range all {
		for _, lead := range report.Leads {
			figures.Races, figures.Probes = append(figures.Races, report.Race{Lead: lead}), append(figures.Probes, report.Race{Lead: lead})
		}
	}
	spans := map[int][]race{}
	enter := func(first, second *[32]byte, scores func(*report.Figures) []report.Race) bool {
		r := race{first: int(c.byRef.find(first)), second: int(c.byRef.find(second))}
		if r.first < 0 || r.second < 0 || r.second >= c.placed {
			return false
		}
		t := c.when(&c.rows[r.first])
		step, led := c.leadStep(r, t)
		if led {
			for i, figures := range c.figures(t) {
				r.scores[i] = &scores(figures)[step]
			}
			spans[r.second/raceSpan] = append(spans[r.second/raceSpan], r)
		}
		return led
	}
	for _, p := range c.pairs {
		enter(&p.first, &p.second, func(f *report.Figures) []report.Race { return f.Probes })
	}
	var started, void int
	for _, source := range c.run.Operators {
		err := record.Races.Read(ctx, source, func(r *record.Race) error {
			if r.Twins() {
				return nil
			}
			if started++; !enter(&r.VictimRef, &r.ThiefRef, func(f *report.Figures) []report.Race { return f.Races }) {
				void++
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if void > 0 {
		c.note("%d of the liars' %d races do not count: the victim did not lead at every honest operator, or the liar's trade took no position", void, started)
	}
	numbers := slices.Collect(maps.Keys(spans))
	_ = each(len(numbers), func(i int) error {
		c.scoreRaces(numbers[i], spans[numbers[i]])
		return nil
	})
	for _, race := range c.report.Races {
		if race.Lead >= publishedTilt && race.Won > 0 {
			c.fail("liars won %d races against leads past the published tilt of %v", race.Won, publishedTilt)
		}
	}
	untried := func(race report.Race) bool { return race.Tried == 0 }
	for _, figures := range all {
		figures.Races, figures.Probes = slices.DeleteFunc(figures.Races, untried), slices.DeleteFunc(figures.Probes, untried)
	}
	return nil
}

// leadStep finds a race's place in report.Leads, if its first led at all.
func (c *checker) leadStep(r race, t record.Time) (step int, led bool) {
	a, b := c.vector(r.first), c.vector(r.second)
	lead := missing
	for _, lane := range c.honesty.at(t) {
		if b[lane] != missing {
			lead = min(lead, b[lane]-a[lane])
		}
	}
	if lead <= 0 || lead == missing {
		return 0, false
	}
	for step = len(report.Leads) - 1; lead < protocol.Stamp(report.Leads[step])*protocol.Millisecond; {
		step--
	}
	return step, true
}

// scoreRaces counts one span's races. A first that took no position has lost.
func (c *checker) scoreRaces(span int, races []race) {
	from, to := max(span*raceSpan-raceMargin, 0), min((span+1)*raceSpan+raceMargin, c.placed)
	stamps := make([][]protocol.Stamp, 0, to-from)
	for i := from; i < to; i++ {
		stamps = append(stamps, c.vector(i))
	}
	outside := map[int]int{}
	for _, r := range races {
		if _, known := outside[r.first]; !known && (r.first < from || r.first >= to) {
			outside[r.first], stamps = len(stamps), append(stamps, c.vector(r.first))
		}
	}
	byMedian, byMajority := rivals.Median(stamps), rivals.Majority(stamps)

	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range races {
		first, known := outside[r.first]
		if !known {
			first = r.first - from
		}
		wins := func(positions []int) uint64 {
			return one(positions[first] < 0 || positions[r.second-from] < positions[first])
		}
		for _, score := range r.scores {
			score.Tried++
			score.Won += one(r.second < r.first)
			score.WonByMedian += wins(byMedian)
			score.WonByMajority += wins(byMajority)
		}
	}
}

func one(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
