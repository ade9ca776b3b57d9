package check

import (
	"context"
	"slices"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// measureCensored compares, site by site, the waits of each censor's victims with everyone else's.
func (c *checker) measureCensored(ctx context.Context) error {
	w := c.run.Workload
	for _, fault := range w.Faults {
		if fault.Kind != workload.Censor {
			continue
		}
		s := &scene.Scene{Workload: w}
		censored, victims, others := s.Censored(fault), make([]histogram, len(w.Sites)), make([]histogram, len(w.Sites))
		for _, source := range c.run.Generators {
			err := record.Txs.Read(ctx, source, func(tx *record.Tx) error {
				if !tx.Kind.WellBehaved() || !fault.Covers(tx.Scheduled) || tx.Site < 0 || tx.Site >= len(w.Sites) {
					return nil
				}
				var r row
				if r.hear(tx); censored(s.Key(scene.Account(tx.Account)).Public()) {
					victims[tx.Site].addWait(&r)
				} else {
					others[tx.Site].addWait(&r)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		for i, site := range w.Sites {
			if sent := victims[i].count(); sent > 0 {
				c.report.Censored = append(c.report.Censored, report.Censored{From: float64(fault.At), Site: site.Name, Sent: sent,
					Latency: victims[i].spread(), Others: others[i].spread()})
			}
		}
	}
	return nil
}

// measureSpreads finds how long after the first honest stamp the last one comes.
func (c *checker) measureSpreads() {
	type pair struct{ plain, hostile histogram }
	spreads := map[*report.Figures]*pair{}
	var stamps []protocol.Stamp
	for i := range c.placed {
		r, vector := &c.rows[i], c.vector(i)
		t := c.when(r)
		stamps = stamps[:0]
		for _, lane := range c.honesty.at(t) {
			if vector[lane] != missing {
				stamps = append(stamps, vector[lane])
			}
		}
		if len(stamps) == 0 {
			continue
		}
		spread := (slices.Max(stamps) - slices.Min(stamps)).Duration()
		for _, figures := range c.figures(t) {
			if spreads[figures] == nil {
				spreads[figures] = new(pair)
			}
			if r.wellBehaved() {
				spreads[figures].plain.add(spread)
			} else {
				spreads[figures].hostile.add(spread)
			}
		}
	}
	for figures, found := range spreads {
		figures.Spread, figures.HostileSpread = found.plain.spread(), found.hostile.spread()
	}
}

// measureSubsets finds the waits of the transactions that were sent to few operators.
func (c *checker) measureSubsets() {
	var waits histogram
	for i := range c.rows {
		if r := &c.rows[i]; r.recorded && r.kind == record.Subset {
			waits.addWait(r)
		}
	}
	c.report.SubsetLatency = waits.spread()
}
