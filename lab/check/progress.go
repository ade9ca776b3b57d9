package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/lab/workload"
)

const (
	// orderBound is the bound of promise 4.
	orderBound = 5 * time.Second
	// outageMargin covers the lab's own delay in starting and ending a fault.
	outageMargin = 500 * time.Millisecond

	// A network event this bad makes the network unhealthy.
	unhealthyLossPercent = 10
	unhealthyRTT         = time.Second
)

type period struct{ from, to record.Time }

// outages lists the times at which the network owes no progress, by their start.
func (c *checker) outages() (outages []period) {
	for _, w := range c.run.Faults {
		if w.BeyondF {
			outages = append(outages, period{w.From, w.To})
		}
	}
	for _, event := range c.run.Workload.NetworkEvents {
		if event.LossPercent >= unhealthyLossPercent || event.AddRTT.Duration() >= unhealthyRTT {
			outages = append(outages, period{event.Start(), event.End()})
		}
	}
	return byStart(outages)
}

func byStart(periods []period) []period {
	slices.SortFunc(periods, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	return periods
}

func (c *checker) outageAt(t record.Time) bool {
	return slices.ContainsFunc(c.outages(), func(p period) bool { return p.from <= t && t <= p.to })
}

// due is when something received at t must be ordered. An outage restarts the wait.
func due(t record.Time, outages []period) record.Time { return afterCalm(t, orderBound, outages) }

// afterCalm returns the end of the first stretch of some length, from t on, that has no setback.
func afterCalm(t record.Time, length time.Duration, setbacks []period) record.Time {
	for _, setback := range setbacks {
		if setback.from < t+length {
			t = max(t, min(setback.to, record.Never-length))
		}
	}
	return t + length
}

// finalTimes returns a function for when any client first knew a position to be final.
func (c *checker) finalTimes() func(position int) record.Time {
	steps := slices.Concat(c.feeds...)
	for commit, seen := range c.certificates.seen {
		steps = append(steps, arrival{commit.Result.Size, seen})
	}
	slices.SortFunc(steps, func(a, b arrival) int { return cmp.Compare(a.end, b.end) })
	steps = append(steps, arrival{maxRows + 1, record.Never})
	for i := len(steps) - 2; i >= 0; i-- {
		steps[i].at = min(steps[i].at, steps[i+1].at)
	}
	return func(position int) record.Time {
		return steps[sort.Search(len(steps), func(i int) bool { return steps[i].end > uint64(position) })].at
	}
}

// judgeWaits checks promise 4, for each unit. What dies by the horizon is received only if it is listed by its expiry.
func (c *checker) judgeWaits() {
	outages, finalAt := c.outages(), c.finalTimes()
	inParts(len(c.rows), func(from, to int) {
		for i := from; i < to; i++ {
			r := &c.rows[i]
			// Nothing is received before it is sent, so most rows need no closer look.
			if r.low == missing || r.outcome == record.Receipted && r.answered-r.sent < orderBound-time.Second {
				continue
			}
			received, _ := ranks(c.vector(i), c.honesty.at(c.at(r.low)), c.f)
			limit := due(c.at(received), outages)
			switch {
			case received == missing, r.continues(), !c.inTime(i, received):
			case i >= c.placed:
				if limit < c.at(c.newest().Time) {
					c.violate(promiseTime, 1, "%x reached f+1 honest operators at %v and was never ordered", r.id, brief(c.at(received)))
				}
			case r.outcome == record.Receipted && r.answered <= limit:
			default:
				// Once the clients have gone, only the block's own time tells.
				final := max(min(finalAt(i), c.ended), c.at(r.agreed))
				if final > limit {
					c.violate(promiseTime, 1, "position %d reached f+1 honest operators at %v and was not final before %v, in a block of time %v",
						i, brief(c.at(received)), brief(final), brief(c.at(r.agreed)))
				}
			}
		}
	})
	// What a halted network has received is in no final block, so no row shows it.
	if stopped := c.at(c.newest().Time); len(c.sources) > 0 && due(max(stopped, 0), outages) < c.ended {
		c.violate(promiseTime, 1, "no block became final after %v, though the run lasted until %v", brief(max(stopped, 0)), brief(c.ended))
	}
}

// judgeAnswers fails a run in which a well-behaved client got neither a receipt
// nor a refusal, with no outage to explain it. Promise 4 misses that case,
// because it covers only what some lane listed.
//
// Silence is excused round an outage, which can lose a first copy, so that the refusal of the next says nothing.
// If the transaction took no position, so is silence round a fault while all clients drop their connections.
// judgeOutcomes is stricter with a Stream's calls.
func (c *checker) judgeAnswers() {
	if c.run.Solo { // most receipts are not asked for
		return
	}
	var silent tally
	var drops []period
	for _, fault := range c.run.Workload.ClientFaults {
		if fault.Kind == workload.Reconnect && fault.Share >= 1 {
			drops = append(drops, period{fault.Start(), fault.End()})
		}
	}
	outages := c.outages()
	for i := range c.rows {
		r := &c.rows[i]
		if !r.wellBehaved() || r.streamed || r.outcome != record.Unanswered || r.sent > c.ended-orderBound {
			continue
		}
		near := func(p period) bool { return p.from < r.sent+orderBound && r.sent-orderBound < p.to }
		faulty := func(s spell) bool { return s.Faulty && near(period{s.From, s.caughtUp}) }
		dropped := i >= c.placed && slices.ContainsFunc(drops, near) && slices.ContainsFunc(c.honesty.spells, faulty)
		if !dropped && !slices.ContainsFunc(outages, near) {
			silent.add(r.sent)
		}
	}
	if silent.count > 0 {
		c.fail("%d transactions had neither a receipt nor a refusal from a healthy network; the first was sent at %v", silent.count, brief(silent.first))
	}
}

// judgeOutages checks promise 5: what was sent while no quorum could meet got no receipt until one could.
func (c *checker) judgeOutages() {
	for _, w := range c.run.Faults {
		if !c.leavesNoQuorum(w) {
			continue
		}
		from := w.From + outageMargin
		if !c.run.Shaped {
			// On real links another tool plays the fault, and may be seconds late.
			from = max(from, w.From+(w.To-w.From)/2)
		}
		for i := range c.rows {
			if r := &c.rows[i]; r.outcome == record.Receipted && r.sent > from && r.answered < w.To-outageMargin {
				c.violate(promiseQuorum, 1, "%x was sent at %v and receipted at %v, with no quorum in between", r.id, brief(r.sent), brief(r.answered))
			}
		}
	}
}

func (c *checker) leavesNoQuorum(w record.Window) bool {
	short := func(operators int) bool { return 3*operators <= 2*c.n }
	hit := len(w.Operators)
	// The window does not say how a fault was played, so every fault that it may stand for must agree.
	var found bool
	for _, fault := range c.run.Workload.Faults {
		if fault.Kind != w.Kind || fault.Faulty() != w.Faulty || !slices.Equal(fault.Operators, w.Operators) {
			continue
		}
		stopped := fault.Kind == workload.Kill && fault.Mode != workload.Graceful || fault.Kind == workload.Pause && fault.Off == 0
		split := fault.Kind == workload.Partition && !fault.OneWay && (len(fault.Others) == 0 || hit+len(fault.Others) == c.n) && short(hit)
		if found = (stopped || split) && fault.Door == nil && short(c.n-hit); !found {
			return false
		}
	}
	return found
}

// measureSilence finds the longest time that a feed reader got nothing while a
// well-behaved transaction that it had yet to see was on its way.
func (c *checker) measureSilence() {
	// waiting[i] is the first send among the positions from i on.
	waiting := make([]record.Time, c.placed+1)
	waiting[c.placed] = record.Never
	for i := c.placed - 1; i >= 0; i-- {
		if waiting[i] = waiting[i+1]; c.rows[i].wellBehaved() {
			waiting[i] = min(waiting[i], c.rows[i].sent)
		}
	}
	gap := func(from, to record.Time) {
		if silence := report.MillisOf(to - min(from, to)); silence > c.report.LongestSilence {
			c.report.LongestSilence, c.report.LongestSilenceAt = silence, brief(from).Seconds()
		}
	}
	for _, pages := range c.feeds {
		var last arrival
		for _, page := range pages {
			gap(max(last.at, waiting[min(last.end, uint64(c.placed))]), page.at)
			last = page
		}
		// Work that is never answered keeps a feed that has stopped waiting until the end.
		for i := c.placed; i < len(c.rows); i++ {
			if r := &c.rows[i]; r.wellBehaved() && r.outcome == record.Unanswered && r.sent > last.at {
				gap(r.sent, c.ended)
			}
		}
		gap(max(last.at, waiting[min(last.end, uint64(c.placed))]), c.ended)
	}
}
