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

// word is what an upstream last said of expiries.
type word struct {
	protocol.Expiries
	// silent says that it did not answer the last question.
	silent bool
}

// hearExpiries keeps an upstream's latest word, of those whose positions the archive has reached.
func (f *follower) hearExpiries(ctx context.Context, upstream int) {
	var last protocol.Expiries
	for wanted := true; wanted; wanted = wait.Sleep(ctx, expiriesInterval) {
		said, err := f.client.Expiries(ctx, upstream)
		if err == nil { // the judge reports on nodes that do not answer
			last = *said
		}
		for f.archive.Size() < last.Size {
			if !wait.Sleep(ctx, judgeInterval) {
				return
			}
		}
		f.words[upstream].Store(&word{last, err != nil})
	}
}

// vouchedClosed returns the expiries that liars cannot have closed alone. That takes f+1 words, or all of fewer named
// upstreams that answer. Relayed words count only if no other upstream answers, since a ring would wait for itself.
func (j *judge) vouchedClosed() protocol.Periods {
	var direct, relayed []protocol.Periods
	answering, vouchers := 0, j.config.Genesis.F()+1
	for i := range j.words {
		switch w := cmp.Or(j.words[i].Load(), &word{}); {
		case w.Relayed:
			relayed = append(relayed, w.Closed)
		case w.silent:
			direct = append(direct, w.Closed)
		default:
			direct, answering = append(direct, w.Closed), answering+1
		}
	}
	switch {
	case j.certified == nil:
		return vouched(slices.Concat(direct, relayed), vouchers)
	case answering > 0:
		return vouched(direct, min(vouchers, answering))
	case len(relayed) > 0:
		return vouched(relayed, 1)
	}
	return vouched(direct, min(vouchers, len(direct)))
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
