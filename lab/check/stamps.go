package check

import (
	"context"
	"slices"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/workload"
)

const (
	// earlyMargin allows for the steering of clocks and for noting the time after a write.
	earlyMargin = 5 * time.Millisecond
	// suspectLag is the median lag past which an operator's stamps deserve a note.
	suspectLag report.Millis = 10
)

type stampLags struct {
	lags            histogram
	early, unlisted uint64
}

// measureStamps compares each operator's stamps with the times at which the
// generators saw the same transactions reach it. Fairness is judged by stamps,
// so an operator that stamped after a queue would otherwise look fair.
func (c *checker) measureStamps(ctx context.Context) error {
	results := make([][]stampLags, len(c.generators))
	spells := make([][]spell, c.n)
	for _, s := range c.honesty.spells {
		// A wrong wall clock is no excuse unless the workload says so.
		if s.Faulty || s.Kind != workload.ClockSkew {
			spells[s.operator] = append(spells[s.operator], s)
		}
	}
	paths := c.paths()
	err := together(len(c.generators), func(g int) error {
		results[g] = make([]stampLags, c.n)
		return record.Frames.Read(ctx, c.run.Generators[g], func(frame *record.Frame) error {
			if frame.Number >= uint64(len(c.frames[g])) || len(frame.Handed) != c.n {
				return nil
			}
			for operator, t := range frame.Handed {
				if slices.ContainsFunc(spells[operator], func(s spell) bool { return s.near(t) }) {
					frame.Handed[operator] = record.Never
				}
			}
			for i := c.frames[g][frame.Number]; i != noRow; i = c.rows[i].nextInFrame {
				if r := &c.rows[i]; r.wellBehaved() && r.outcome != record.Refused && int(r.site) < len(paths) {
					c.addLags(results[g], int(i), frame.Handed, paths[r.site])
				}
			}
			return nil
		})
	})
	if err != nil {
		return err
	}
	var slow []int
	for operator := range c.n {
		var all histogram
		out := &c.report.PerOperator[operator]
		for _, result := range results {
			all.merge(&result[operator].lags)
			out.Early, out.Unlisted = out.Early+result[operator].early, out.Unlisted+result[operator].unlisted
		}
		if out.StampLag, out.Stamped = all.spread(), all.count(); out.StampLag.P50 > suspectLag {
			slow = append(slow, operator)
		}
	}
	if len(slow) > 0 {
		c.note("operators %v stamped most transactions more than %v after they arrived", slow, suspectLag)
	}
	return nil
}

// paths gives, by site and operator, the delay that comes after Frame.Handed.
func (c *checker) paths() [][]time.Duration {
	w := c.run.Workload
	paths := make([][]time.Duration, len(w.Sites))
	for site := range paths {
		paths[site] = make([]time.Duration, c.n)
		for operator := 0; operator < c.n && !c.run.Shaped; operator++ {
			paths[site][operator] = w.RoundTrip(site, w.SiteOf(operator)) / 2
		}
	}
	return paths
}

func (c *checker) addLags(results []stampLags, number int, handed []record.Time, paths []time.Duration) {
	for operator, stamp := range c.vector(number) {
		result := &results[operator]
		switch {
		case handed[operator] == record.Never:
		case stamp == missing:
			result.unlisted++
		default:
			lag := c.at(stamp) - handed[operator] - paths[operator]
			if result.lags.add(lag); lag < -earlyMargin {
				result.early++
			}
		}
	}
}
