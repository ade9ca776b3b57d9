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

// hearExpiries keeps an upstream's latest word, once the archive has reached its positions, or nil while it does not answer.
// No word outlasts the next question, since a liar may have been replaced.
func (f *follower) hearExpiries(ctx context.Context, upstream int) {
	for wanted := true; wanted; wanted = wait.Sleep(ctx, expiriesInterval) {
		word, _ := f.client.Expiries(ctx, upstream) // the judge reports on nodes that do not answer
		for waited := time.Duration(0); word != nil && f.archive.Size() < word.Size; waited += judgeInterval {
			if waited > maxAge || !wait.Sleep(ctx, judgeInterval) {
				word = &protocol.Expiries{Drafts: make([]protocol.Periods, len(word.Drafts))}
			}
		}
		f.words[upstream].Store(word)
	}
}

// vouchedClosed returns the expiries that liars cannot have closed alone. That takes f+1 words, or all of fewer named
// upstreams that answer. Followers that name each other would wait for each other, so they go by each other's drafts.
func (j *judge) vouchedClosed() (closed protocol.Periods, drafts []protocol.Periods) {
	var direct []protocol.Periods
	var relayed [protocol.ExpiryDrafts][]protocol.Periods
	for i := range j.words {
		switch word := j.words[i].Load(); {
		case word == nil:
		case len(word.Drafts) == 0 || j.certified == nil:
			direct = append(direct, word.Closed)
		default:
			for round, draft := range word.Drafts {
				relayed[round] = append(relayed[round], draft)
			}
		}
	}
	vouchers := j.config.Genesis.F() + 1
	if j.certified == nil {
		return vouched(direct, vouchers), nil
	}
	agreed := func(words []protocol.Periods) protocol.Periods { return vouched(words, min(vouchers, len(words))) }
	if closed = agreed(direct); len(direct) == 0 {
		closed = vouched(relayed[0], 1)
	}
	for _, words := range relayed {
		drafts, closed = append(drafts, closed), agreed(slices.Concat(direct, words))
	}
	return closed, drafts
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
