package follower

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/internal/wait"
	"tidewater/protocol"
)

// What is pending may be ordered long after its expiry, and only a ledger knows what is. So a follower
// calls expired only what lies in periods that the operators have closed, and passes those on.

const (
	expiriesInterval = 500 * time.Millisecond
	// wordPatience is how long a question waits for its expiry to be closed, which takes a checkpoint. Then it gets timeout.
	wordPatience = 6 * time.Second
)

// hearExpiries keeps an upstream's latest word, of those whose positions the archive has reached.
func (f *follower) hearExpiries(ctx context.Context, upstream int) {
	for wanted := true; wanted; wanted = wait.Sleep(ctx, expiriesInterval) {
		word, err := f.client.Expiries(ctx, upstream)
		if err != nil {
			continue // the judge reports on nodes that do not answer
		}
		for f.archive.Size() < word.Size {
			if !wait.Sleep(ctx, judgeInterval) {
				return
			}
		}
		f.closed[upstream].Store(&word.Closed)
	}
}

// vouchedClosed returns the expiries that liars cannot have closed alone.
func (j *judge) vouchedClosed() protocol.Periods {
	var words []protocol.Periods
	for i := range j.closed {
		if word := j.closed[i].Load(); word != nil {
			words = append(words, *word)
		}
	}
	return vouched(words, j.pace.vouchers)
}

// vouched returns the times that at least so many words have.
func vouched(words []protocol.Periods, vouchers int) (closed protocol.Periods) {
	type edge struct {
		at   protocol.Stamp
		step int
	}
	var edges []edge
	for _, period := range slices.Concat(words...) {
		edges = append(edges, edge{period.From, 1}, edge{period.To, -1})
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.at, b.at), b.step-a.step) })
	var from protocol.Stamp
	count := 0
	for _, e := range edges {
		switch count += e.step; {
		case e.step > 0 && count == vouchers:
			from = e.at
		case e.step < 0 && count == vouchers-1:
			closed = closed.Add(from, e.at)
		}
	}
	return closed
}
