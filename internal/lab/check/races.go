package check

import (
	"context"
	"slices"

	"tidewater/internal/lab/record"
	"tidewater/internal/lab/report"
	"tidewater/protocol"
)

// measureRaces scores the liars' races and the probes by the victim's least lead.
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
	for _, p := range c.pairs {
		c.scoreRace(&p.first, &p.second, func(f *report.Figures) []report.Race { return f.Probes })
	}
	var started, scored int
	for _, source := range c.run.Operators {
		err := record.Races.Read(ctx, source, func(race *record.Race) error {
			if started++; c.scoreRace(&race.VictimRef, &race.ThiefRef, func(f *report.Figures) []report.Race { return f.Races }) {
				scored++
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if scored < started {
		c.note("%d of the liars' %d races do not count: the victim did not lead at every honest operator, or the liar's trade took no position", started-scored, started)
	}
	untried := func(race report.Race) bool { return race.Tried == 0 }
	for _, figures := range all {
		figures.Races, figures.Probes = slices.DeleteFunc(figures.Races, untried), slices.DeleteFunc(figures.Probes, untried)
	}
	return nil
}

// scoreRace counts a race if the victim led at every honest operator and the
// other took a position. A victim that took none has lost.
func (c *checker) scoreRace(victimRef, otherRef *[32]byte, scores func(*report.Figures) []report.Race) bool {
	victim, other := int(c.byRef.find(victimRef)), int(c.byRef.find(otherRef))
	if victim < 0 || other < 0 || other >= c.placed {
		return false
	}
	t := c.when(&c.rows[victim])
	a, b := c.vector(victim), c.vector(other)
	lead := missing
	for _, lane := range c.honesty.at(t) {
		if b[lane] != missing {
			lead = min(lead, b[lane]-a[lane])
		}
	}
	if lead <= 0 || lead == missing {
		return false
	}
	step := len(report.Leads) - 1
	for lead < protocol.Stamp(report.Leads[step])*protocol.Millisecond {
		step--
	}
	for _, figures := range c.figures(t) {
		race := &scores(figures)[step]
		if race.Tried++; other < victim {
			race.Won++
		}
		if c.rows[other].key < c.rows[victim].key {
			race.WonByMedian++
		}
	}
	return true
}
