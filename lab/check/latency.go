package check

import (
	"math"
	"slices"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/workload"
)

const (
	// windowSeconds is the length of the worst window.
	windowSeconds = 10
	// defaultLimit is the p99 wait wherever the workload makes no exception.
	defaultLimit report.Millis = 1000
)

// waits are the times of one group of transactions.
type waits struct{ total, late, toKey, toBlock, toReceipt histogram }

// outcomes gathers what needs more than a count, of one group of transactions.
type outcomes struct {
	never      histogram // from the expiry
	signatures uint64
}

func (h *histogram) addWait(r *row) {
	if r.outcome == record.Receipted {
		h.add(r.answered - r.scheduled)
	} else if r.outcome != record.Unasked {
		h.infinite++
	}
}

func (c *checker) addWaits(w *waits, r *row) {
	w.total.addWait(r)
	w.late.add(time.Duration(r.lateMicros) * time.Microsecond)
	if r.outcome == record.Receipted && r.key != missing && r.agreed != 0 {
		key, block := c.at(r.key), c.at(r.agreed)
		w.toKey.add(key - r.scheduled)
		w.toBlock.add(block - key)
		w.toReceipt.add(r.answered - block)
	}
}

func (w *waits) fill(f *report.Figures, seconds float64) {
	f.Latency, f.GeneratorLateP99 = w.total.spread(), w.late.percentile(99)
	ordered := w.total
	ordered.infinite = 0
	f.OrderedLatency = ordered.spread()
	f.Stages = report.Stages{SendToKey: w.toKey.spread(), KeyToBlock: w.toBlock.spread(), BlockToReceipt: w.toReceipt.spread()}
	if seconds > 0 {
		f.TxPerS = round(float64(f.ReceiptsVerified) / seconds)
	}
}

// limitAt returns the number of the latency exception in force, or one past the last.
func (c *checker) limitAt(t record.Time) int {
	exceptions := c.run.Workload.LatencyExceptions
	for i := range exceptions {
		if exceptions[i].From.Duration() <= t && t < exceptions[i].To.Duration() {
			return i
		}
	}
	return len(exceptions)
}

// scored reports whether what is scheduled at t counts in the run's own waits.
func (c *checker) scored(t record.Time) bool {
	w := c.run.Workload
	limit := c.limitAt(t)
	return c.phaseScored(w.PhaseAt(t)) && (limit == len(w.LatencyExceptions) || w.LatencyExceptions[limit].P99 != nil)
}

// phaseScored takes every phase as scored in a workload that scores none.
func (c *checker) phaseScored(phase int) bool {
	phases := c.run.Workload.Phases
	return phases[phase].IsScored() || !slices.ContainsFunc(phases, workload.Phase.IsScored)
}

func (c *checker) measureLatency() {
	w, out := c.run.Workload, c.report
	var whole waits
	var all outcomes
	byPhase := make([]outcomes, len(w.Phases))
	phases := make([]waits, len(w.Phases))
	sites := make([]histogram, len(w.Sites))
	limits := make([]histogram, len(w.LatencyExceptions)+1)
	seconds, scoredSeconds := make([]histogram, len(out.Timeline)), make([]histogram, len(out.Timeline))
	for i := range c.rows {
		r := &c.rows[i]
		if !r.wellBehaved() {
			continue
		}
		phase, second := w.PhaseAt(r.scheduled), c.second(r.scheduled)
		c.countOutcome(&out.Figures, &all, r)
		c.countOutcome(&out.Phases[phase].Figures, &byPhase[phase], r)
		c.addWaits(&phases[phase], r)
		seconds[second].addWait(r)
		if r.outcome == record.Receipted && r.answered < time.Duration(len(seconds))*time.Second {
			out.Timeline[c.second(r.answered)].Receipts++
		}
		if c.phaseScored(phase) {
			limits[c.limitAt(r.scheduled)].addWait(r)
		}
		if c.scored(r.scheduled) {
			c.addWaits(&whole, r)
			scoredSeconds[second].addWait(r)
			if r.site >= 0 && int(r.site) < len(sites) {
				sites[r.site].addWait(r)
			}
		}
	}

	whole.fill(&out.Figures, out.Seconds)
	all.fill(&out.Figures)
	var generating time.Duration
	for _, generator := range c.generators {
		generating += generator.CPU
	}
	out.GeneratorCPU = round(float64(generating.Microseconds()) / float64(max(out.Sent, 1)))
	for i := range phases {
		byPhase[i].fill(&out.Phases[i].Figures)
		phases[i].fill(&out.Phases[i].Figures, float64(w.Phases[i].Seconds))
	}
	for i := range seconds {
		second := &out.Timeline[i]
		second.Sent, second.Missed, second.Latency = seconds[i].count(), seconds[i].infinite, seconds[i].spread()
	}
	out.Sites = []report.Site{}
	for i := range sites {
		if site := (report.Site{Name: w.Sites[i].Name, Sent: sites[i].count(), Latency: sites[i].spread()}); site.Sent > 0 {
			out.Sites, out.WorstSiteP99 = append(out.Sites, site), max(out.WorstSiteP99, site.Latency.P99)
		}
	}
	c.fillLimits(limits)
	c.findWorstWindow(scoredSeconds)
	if out.Sent > 0 && out.ReceiptsVerified == 0 {
		c.fail("none of the %d transactions got a receipt, so the promises were not put to the test", out.Sent)
	}
}

func (o *outcomes) fill(f *report.Figures) {
	f.NeverAfterExpiry = o.never.spread()
	f.SignaturesPerTx = math.Round(1000*float64(o.signatures)/float64(max(f.Sent-f.NotSent, 1))) / 1000
}

func (c *checker) countOutcome(f *report.Figures, o *outcomes, r *row) {
	if f.Sent++; !r.notSent {
		o.signatures += uint64(r.signatures)
	}
	switch r.outcome {
	case record.Receipted:
		f.ReceiptsVerified++
	case record.Refused:
		f.Refused++
		if r.notSent {
			f.NotSent++
		}
		if r.never {
			f.Never++
			o.never.add(r.answered - c.expiry(r))
		}
	case record.Unanswered:
		f.Unanswered++
	}
}

func (c *checker) fillLimits(limits []histogram) {
	exceptions := c.run.Workload.LatencyExceptions
	for i := range limits {
		limit := report.Limit{Why: "wherever the workload makes no exception", To: c.report.Seconds, Limit: defaultLimit}
		if i < len(exceptions) {
			e := exceptions[i]
			limit = report.Limit{Why: e.Why, From: float64(e.From), To: float64(e.To), Limit: report.Infinite}
			if e.P99 != nil {
				limit.Limit = report.Millis(*e.P99)
			}
		}
		limit.Sent, limit.P99 = limits[i].count(), limits[i].percentile(99)
		limit.Met = limit.P99 <= limit.Limit
		c.report.Limits = append(c.report.Limits, limit)
	}
}

// findWorstWindow slides a window, a second at a time, along each scored
// stretch. A stretch shorter than the window is one window.
func (c *checker) findWorstWindow(seconds []histogram) {
	inStretch := func(i int) bool {
		return seconds[i].count() > 0 || c.scored(time.Duration(i)*time.Second+time.Second/2)
	}
	for from, to := 0, 0; from < len(seconds); from = to + 1 {
		for to = from; to < len(seconds) && inStretch(to); {
			to++
		}
		for start := from; start == from || start+windowSeconds <= to; start++ {
			var window histogram
			for i := start; i < min(start+windowSeconds, to); i++ {
				window.merge(&seconds[i])
			}
			if p99 := window.percentile(99); p99 > c.report.WorstWindowP99 {
				c.report.WorstWindowP99, c.report.WorstWindowAt = p99, float64(start)
			}
		}
	}
}
