package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// outcomeLimit is how long the Go client may take to end a transaction: max_expiry_ms plus Config.Patience.
const outcomeLimit = 40 * time.Second

// callsInRow is how many calls the trader gives the Go client for one account, before it takes another. They wait in line.
const callsInRow = 3

// request is a transaction that went through the product's Go client, and what the client said of it.
type request struct {
	*sent
	outcomes int
	position uint64
	marked   bool // as OutOfOrder
	err      error
}

// sendBurst writes three frames back to back on the same streams.
func (t *traffic) sendBurst(_ context.Context, d *rand.Rand) {
	links, txs := pick(d, t.main, t.other), t.many(d, "burst", 6)
	for part := range slices.Chunk(txs, 2) {
		t.submit(d, links, nil, flagReceipts, part...)
	}
	t.with(func() { t.bursts = append(t.bursts, txs) })
}

// trade sends through one Go client, which finds its own way round faults, until ctx ends.
// It then waits for every outcome.
func (t *traffic) trade(ctx context.Context, d *rand.Rand) error {
	genesis, err := protocol.ParseGenesis(t.g.text)
	if err != nil {
		return err
	}
	c, err := client.Dial(ctx, client.Config{Genesis: genesis})
	if err != nil {
		return err
	}
	defer c.Close()
	streamed, streamDice := make(chan error, 1), dice(d.Uint64(), 0)
	go func() { streamed <- t.tradeOnStream(ctx, streamDice, c) }()
	// Most calls are close enough together for a slip in the order to show.
	var key ed25519.PrivateKey
	for call := 0; sleep(ctx, pick[time.Duration](d, 0, 0, 1, 40)*time.Millisecond); call++ {
		if call%callsInRow == 0 {
			key = pick(d, t.keys...)
		}
		r := &request{sent: t.sign(d, key, "traded", lifetime, d.IntN(200), nil)}
		t.leaving([]*sent{r.sent}, nil)
		t.with(func() { t.requests = append(t.requests, r) })
		if err := c.Send(client.Batch{Txs: []protocol.Tx{r.body}, Done: func(outcomes []client.Outcome) {
			t.with(func() {
				r.outcomes, r.position, r.err = r.outcomes+len(outcomes), outcomes[0].Entry.Position, outcomes[0].Err
				r.marked = outcomes[0].OutOfOrder
			})
			if outcomes[0].Err == nil {
				t.claimOutcome(outcomes[0])
			}
		}}); err != nil {
			return err
		}
	}
	t.awaitOutcomes(ctx, func() bool { return !slices.ContainsFunc(t.requests, func(r *request) bool { return r.outcomes == 0 }) })
	return <-streamed
}

func (r *record) claimOutcome(o client.Outcome) {
	r.claim([]entry{(&cursor{rest: o.Entry.Append(nil)}).entry()}, true)
}

// awaitOutcomes calls all with the record locked.
func (r *record) awaitOutcomes(ctx context.Context, all func() bool) {
	await(context.WithoutCancel(ctx), outcomeLimit, 50*time.Millisecond, func() (ended bool) {
		r.with(func() { ended = all() })
		return ended
	})
}

// judgeBursts requires that a stream's transactions keep their order, if n-f operators admitted both from it
// and none refused only the earlier.
func (e *evidence) judgeBursts(v *verdict, placed map[hash]entry) {
	now := time.Now()
	for _, txs := range e.bursts {
		for i, later := range txs[1:] {
			earlier, both, disputed := txs[i], 0, false
			for operator := range e.g.n {
				if e.received(earlier, operator, now) && e.received(later, operator, now) {
					both++
				}
				disputed = disputed || earlier.refusals[operator] != "" && later.refusals[operator] == ""
			}
			if b, ordered := placed[later.id]; ordered && !disputed && both >= e.g.n-e.g.f {
				a, ordered := placed[earlier.id]
				v.require(checkStreamOrder, ordered && a.Position < b.Position, "at %v, %d operators read %v and then %v on one stream", e.clock(earlier.at), both, a, b)
			}
		}
	}
}

// judgeRequests checks the outcomes that the Go client reported. It keeps
// an account's order whatever happens, so a mark excuses no swap.
func (e *evidence) judgeRequests(v *verdict, placed map[hash]entry) {
	tops := map[protocol.PublicKey]*request{}
	for _, r := range e.requests {
		at, ordered := placed[r.id]
		outage := e.nearOutage(r.at)
		v.require(checkOutcomes, r.outcomes == 1 && (r.err == nil && ordered && at.Position == r.position || r.err != nil && outage && (!client.Final(r.err) || !ordered && errors.Is(r.err, client.ErrNever))),
			"%v, sent at %v, had %d outcomes: position %d, error %v; the feed has %v", r.id, e.clock(r.at), r.outcomes, r.position, r.err, at)
		account := protocol.Tx(r.body).Account()
		switch top := tops[account]; {
		case r.err != nil || !ordered:
		case top == nil:
			tops[account] = r
		case r.position > top.position:
			tops[account] = r
			v.count(checkClientOrder, 1)
		default:
			v.require(checkClientOrder, false, "%s (marked: %v)", e.slip(top, r), top.marked || r.marked)
		}
	}
}

// slip says when two transactions were sent, and when each lane listed them.
func (e *evidence) slip(earlier, later *request) string {
	var parts []string
	for _, r := range []*request{earlier, later} {
		var listed []time.Duration
		if e.stamps != nil {
			for _, stamp := range e.stamps.rowAt(r.position) {
				if listed = append(listed, 0); stamp != missing {
					listed[len(listed)-1] = timeOf(stamp).Sub(e.start).Round(10 * time.Microsecond)
				}
			}
		}
		parts = append(parts, fmt.Sprintf("sent at %v, position %d, listed at %v", e.clock(r.at), r.position, listed))
	}
	return strings.Join(parts, "; then ")
}
