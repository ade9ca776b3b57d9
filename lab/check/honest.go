package check

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/protocol"
)

const (
	// faultMargin widens a fault, to cover the transactions in flight at its ends.
	faultMargin = time.Second

	// An operator has caught up once, for four buckets in a row, it stamps nine
	// transactions in ten within promptWithin of their key.
	promptBucket = 250 * time.Millisecond
	promptWithin = 500 * protocol.Millisecond
	// readyBound is how long after a fault an operator may take to catch up.
	readyBound = 30 * time.Second
)

// spell is a fault of one operator.
type spell struct {
	record.Window
	operator int
	caughtUp record.Time
}

func (s spell) near(t record.Time) bool { return t >= s.From-faultMargin && t-faultMargin < s.caughtUp }

// honesty says who is honest when.
type honesty struct {
	spells []spell
	eras   []era // the first starts before any time
}

// era is a stretch with one honest set, of at least n-f operators.
type era struct {
	from   record.Time
	honest []int
}

func (h *honesty) eraAt(t record.Time) int {
	return sort.Search(len(h.eras), func(i int) bool { return h.eras[i].from > t }) - 1
}

func (h *honesty) at(t record.Time) []int { return h.eras[h.eraAt(t)].honest }

// everLied is for what outlasts a lie, as a fork does.
func (h *honesty) everLied(operator int) bool {
	return slices.ContainsFunc(h.spells, func(s spell) bool { return s.Lying && s.operator == operator })
}

func allBut(n int, out []int) (rest []int) {
	for operator := range n {
		if !slices.Contains(out, operator) {
			rest = append(rest, operator)
		}
	}
	return rest
}

func (c *checker) findHonest(context.Context) error {
	h, w := &c.honesty, c.run.Workload
	c.report.Faults = []report.Fault{}
	var edges []record.Time
	var caughtUp func(int, record.Time) record.Time
	if len(c.run.Faults) > 0 {
		caughtUp = c.promptness()
	}
	for _, window := range c.run.Faults {
		window.To = min(window.To, max(c.ended, w.Duration()))
		fault := report.Fault{Kind: window.Kind, Operators: window.Operators, From: window.From.Seconds(), To: window.To.Seconds()}
		for _, operator := range window.Operators {
			s := spell{window, operator, window.To}
			if !window.Lying {
				s.caughtUp = caughtUp(operator, window.To)
			}
			if s.caughtUp == record.Never {
				fault.CatchUp = report.Infinite
			} else {
				fault.CatchUp = max(fault.CatchUp, report.MillisOf(s.caughtUp-s.To))
			}
			if limit := c.readyDue(s); s.caughtUp > limit && limit < w.Duration() {
				c.fail("operator %d had not caught up at %v, %v after its %s ended", operator, brief(limit), brief(limit-s.To), s.Kind)
				s.caughtUp = limit
			}
			h.spells, edges = append(h.spells, s), append(edges, s.From-faultMargin, s.From, s.To)
			if s.caughtUp != record.Never {
				edges = append(edges, s.caughtUp+faultMargin)
			}
		}
		c.report.Faults = append(c.report.Faults, fault)
	}
	for _, fault := range w.ClientFaults {
		c.report.Faults = append(c.report.Faults, report.Fault{Kind: fault.Kind, From: fault.Start().Seconds(), To: fault.End().Seconds()})
	}
	for _, event := range w.NetworkEvents {
		c.report.Faults = append(c.report.Faults, report.Fault{Kind: "network_event", From: event.Start().Seconds(), To: event.End().Seconds()})
	}
	slices.SortStableFunc(c.report.Faults, func(a, b report.Fault) int { return cmp.Compare(a.From, b.From) })

	h.eras = []era{{-record.Never, allBut(c.n, nil)}}
	slices.Sort(edges)
	for _, t := range slices.Compact(edges) {
		if honest := allBut(c.n, c.faultyAt(t)); !slices.Equal(honest, h.eras[len(h.eras)-1].honest) {
			h.eras = append(h.eras, era{t, honest})
		}
	}
	return nil
}

// readyDue is when an operator must have caught up. An outage, or another fault of its own, restarts the wait.
func (c *checker) readyDue(s spell) record.Time {
	setbacks := c.outages()
	for _, w := range c.run.Faults {
		if slices.Contains(w.Operators, s.operator) {
			setbacks = append(setbacks, period{w.From, w.To})
		}
	}
	return afterCalm(s.To, readyBound, byStart(setbacks))
}

// faultyAt returns at most f operators to leave out of the honest set.
//
// The order cannot know who is faulty, so it owes its promises to every choice
// of f: no choice here can raise a false alarm. When more than f are faulty,
// the choice narrows, and the crashed are judged by what their lanes do hold.
func (c *checker) faultyAt(t record.Time) []int {
	for _, counts := range []func(spell) bool{
		func(s spell) bool { return s.near(t) },
		func(s spell) bool { return s.near(t) && !s.BeyondF },
		func(s spell) bool { return s.From <= t && t < s.To && !s.BeyondF },
		func(s spell) bool { return s.From <= t && t < s.To && s.Lying },
	} {
		var faulty []int
		for _, s := range c.honesty.spells {
			if s.Faulty && counts(s) && !slices.Contains(faulty, s.operator) {
				faulty = append(faulty, s.operator)
			}
		}
		if len(faulty) <= c.f {
			return faulty
		}
	}
	return nil
}

// promptness returns a function that finds when an operator caught up after a time.
func (c *checker) promptness() func(operator int, after record.Time) record.Time {
	buckets := int(max(c.ended, c.run.Workload.Duration())/promptBucket) + 1
	late := make([][]int, buckets) // by bucket and operator; the last is the bucket's total
	for i := range late {
		late[i] = make([]int, c.n+1)
	}
	for i := range c.placed {
		if r := &c.rows[i]; r.wellBehaved() && r.key != missing {
			counts := late[min(max(int(c.at(r.key)/promptBucket), 0), buckets-1)]
			counts[c.n]++
			for operator, stamp := range c.vector(i) {
				if stamp > r.key+promptWithin {
					counts[operator]++
				}
			}
		}
	}
	return func(operator int, after record.Time) record.Time {
		first, good, busy := max(int(after/promptBucket), 0), 0, false
		for i := first; i < buckets && good < 4; i++ {
			switch total := late[i][c.n]; {
			case total == 0: // silence proves nothing
			case 10*late[i][operator] <= total:
				good++
			default:
				first, good, busy = i+1, 0, true
			}
		}
		if busy && good == 0 {
			return record.Never
		}
		return max(after, record.Time(first)*promptBucket)
	}
}
