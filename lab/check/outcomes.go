package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewater/lab/record"
	"tidewater/protocol"
)

const (
	// neverBound is how long after its expiry an ID that is not ordered may lack its proof.
	neverBound = 3 * time.Second
	// recoveryBound is how long after an outage the network may take to be healthy.
	recoveryBound = 10 * time.Second
	// caughtUpWithin is how late the feed may be, if a proof is to come in time after a grace of 2 s.
	caughtUpWithin = time.Second
	// In an overload, more than one call in shedShare gets no receipt.
	shedShare = 20
)

// judgeOutcomes checks the outcomes that clients reported. A call that ended as
// not sent or never must have no position. A call on a Stream must end in one
// of those ways, or with a receipt. A proof of never must come in time.
func (c *checker) judgeOutcomes() {
	var otherwise, late, excused tally
	outages, unhealthy := c.outages(), c.unhealthy()
	for i := range c.rows {
		switch r := &c.rows[i]; {
		case r.never && i < c.placed:
			c.violate(promiseSaved, 1, "position %d holds a call that ended as never", i)
		// Stand-ins list a transaction before its client has decided, and so may someone who replays it.
		case r.notSent && i < c.placed && !c.run.Solo && !c.replayed[rowNumber(i)]:
			c.violate(promiseSaved, 1, "position %d holds a call that ended as not sent", i)
		case !r.streamed || r.outcome == record.Receipted || r.notSent:
		case r.never:
			if r.answered > c.neverDue(r, outages, unhealthy) {
				late.add(c.expiry(r))
			} else if r.answered > c.neverDue(r, outages, nil) {
				excused.add(c.expiry(r))
			}
		case r.outcome == record.Refused:
			otherwise.add(r.sent)
		case c.run.Solo:
		case i >= c.placed && c.neverDue(r, outages, unhealthy) < c.ended, due(c.expiry(r), outages) < c.ended:
			otherwise.add(r.sent)
		}
	}
	if otherwise.count > 0 {
		c.fail("%d calls on a Stream did not end as ordered, not sent or never; the first was sent at %v", otherwise.count, brief(otherwise.first))
	}
	if late.count > 0 {
		c.fail("%d proofs of never came over %v after the expiry; the first of those expiries was at %v", late.count, c.neverWithin(), brief(late.first))
	}
	if excused.count > 0 {
		c.note("%d proofs of never were late in an overload or as a fault began; the first of their expiries was at %v", excused.count, brief(excused.first))
	}
}

// trailing lists the times at which the newest certificate that any client had was older than caughtUpWithin.
// Each period starts at that certificate's own time.
func (c *checker) trailing() (periods []period) {
	seen := c.certificates.seen
	var newest record.Time
	for _, commit := range slices.SortedFunc(maps.Keys(seen), func(a, b protocol.Commit) int { return cmp.Compare(seen[a], seen[b]) }) {
		switch at, last := seen[commit], len(periods)-1; {
		case at == record.Never || at-newest <= caughtUpWithin:
		case last >= 0 && periods[last].to >= newest:
			periods[last].to = at
		default:
			periods = append(periods, period{newest, at})
		}
		newest = max(newest, c.at(commit.Result.Time))
	}
	return periods
}

// unhealthy lists, by their start, each second in which load was shed, the onset of
// each fault that is no lie, and the times for which the feed trailed round those.
func (c *checker) unhealthy() []period {
	excess := map[time.Duration]int{} // by second, of the shed calls over their share
	for i := range c.rows {
		if r := &c.rows[i]; r.wellBehaved() {
			excess[r.sent.Truncate(time.Second)] += shedShare*int(one(i >= c.placed)) - 1
		}
	}
	var causes []period
	for from, calls := range excess {
		if calls > 0 {
			causes = append(causes, period{from, from + time.Second})
		}
	}
	for _, w := range c.run.Faults {
		if w.Faulty && !w.Lying {
			causes = append(causes, period{w.From, w.From + faultMargin})
		}
	}
	explained := slices.DeleteFunc(c.trailing(), func(p period) bool {
		return !slices.ContainsFunc(causes, func(cause period) bool { return cause.from <= p.to && p.from <= cause.to })
	})
	return byStart(append(explained, causes...))
}

func (c *checker) neverWithin() time.Duration { return cmp.Or(c.run.NeverWithin, neverBound) }

// neverDue is when a row with no position must have its proof. The wait restarts once the network is healthy again.
func (c *checker) neverDue(r *row, outages, unhealthy []period) record.Time {
	limit := afterCalm(c.expiry(r), c.neverWithin(), unhealthy)
	for _, outage := range outages {
		if outage.from < limit {
			limit = max(limit, min(outage.to, record.Never-recoveryBound)+recoveryBound)
		}
	}
	return limit
}

func (c *checker) expiry(r *row) record.Time { return c.at(protocol.ID(r.id).UnitExpiry()) }

// tally counts the cases of a failure, and keeps the earliest time.
type tally struct {
	count int
	first record.Time
}

func (t *tally) add(at record.Time) {
	if t.count++; t.count == 1 || at < t.first {
		t.first = at
	}
}
