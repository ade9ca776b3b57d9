package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// trade is one call on the Go client's Stream. Its nonce finds it in the feed, even if it never got an ID.
type trade struct {
	nonce    uint64
	at       time.Time
	joined   bool // it was in one Send with the call before
	outcomes int
	position uint64
	err      error
	disproof error // what is wrong with its proof of never
}

// tradeOnStream sends two accounts' calls on one Stream until ctx ends. It then waits for every outcome.
func (t *traffic) tradeOnStream(ctx context.Context, d *rand.Rand, c *client.Client) error {
	stream, err := c.Stream(client.StreamConfig{})
	if err != nil {
		return err
	}
	keys := []*protocol.PrivateKey{protocol.GenerateKey(), protocol.GenerateKey()}
	t.with(func() { t.traders = []hash{hash(keys[0].Public()), hash(keys[1].Public())} })
	for nonce := uint64(0); sleep(ctx, pick[time.Duration](d, 0, 1, 2, 80)*time.Millisecond); {
		if !t.takesBundles.Load() {
			continue
		}
		var calls []client.Call
		var trades []*trade
		for i := range pick(d, 1, 1, 3) {
			nonce++
			calls = append(calls, client.Call{Key: pick(d, keys...), Nonce: nonce, Payload: noise(d, d.IntN(200))})
			trades = append(trades, &trade{nonce: nonce, at: time.Now(), joined: i > 0})
		}
		t.with(func() { t.trades = append(t.trades, trades...) })
		done := func(outcomes []client.Outcome) {
			for i, o := range outcomes {
				t.ended(trades[i], o)
			}
		}
		if _, err := stream.Send(done, calls...); err != nil {
			done(slices.Repeat([]client.Outcome{{Err: err}}, len(calls)))
		}
	}
	t.awaitOutcomes(ctx, func() bool { return !slices.ContainsFunc(t.trades, func(c *trade) bool { return c.outcomes == 0 }) })
	return nil
}

func (r *record) ended(c *trade, o client.Outcome) {
	var disproof error
	if never, ok := errors.AsType[*client.NeverError](o.Err); ok {
		disproof = r.g.verifyDenial(never.Proof, hash(o.ID))
		r.with(func() { r.unordered = append(r.unordered, unordered{hash(o.ID), time.Now()}) })
	} else if o.Err == nil {
		r.claimOutcome(o)
	}
	r.with(func() { c.outcomes, c.position, c.err, c.disproof = c.outcomes+1, o.Entry.Position, o.Err, disproof })
}

// verifyDenial reads a client's proof as a stranger would, and checks that it covers a call.
func (g *network) verifyDenial(given *protocol.NeverProof, id hash) error {
	var proof neverProof
	text, err := json.Marshal(given)
	if err := errors.Join(err, json.Unmarshal(text, &proof)); err != nil {
		return err
	}
	for i := range maxBundleCalls {
		if proof.ID.callID(i) == id {
			return g.verifyNever(proof)
		}
	}
	return fmt.Errorf("a proof of %v does not cover %v", proof.ID, id)
}

// judgeTrades holds the Stream to its word. No outage excuses it.
func (e *evidence) judgeTrades(v *verdict) {
	var notSent, never int
	var top, last []uint64
	for _, c := range e.trades {
		placed := e.feed.traded[c.nonce]
		told := fmt.Sprintf("call %d, sent at %v, had %d outcomes: position %d, error %v; the feed has it at %v", c.nonce, e.clock(c.at), c.outcomes, c.position, c.err, placed)
		switch {
		case c.outcomes != 1:
			v.require(checkEnds, false, "%s", told)
		case errors.Is(c.err, client.ErrNotSent):
			notSent++
			v.require(checkEnds, placed == nil, "%s", told)
		case errors.Is(c.err, client.ErrNever):
			never++
			v.require(checkEnds, placed == nil && c.disproof == nil, "%s; its proof's fault: %v", told, c.disproof)
		default:
			v.require(checkEnds, c.err == nil && slices.Equal(placed, []uint64{c.position}), "%s", told)
		}
		if c.joined {
			v.require(checkConsecutive, len(placed) == len(last) && (placed == nil || placed[0] == last[0]+1), "%s, and the rest of its Send at %v", told, last)
		}
		if last = placed; placed != nil {
			v.require(checkOwnOrder, top == nil || top[0] < placed[0], "%s, and an earlier call at %v", told, top)
			top = placed
		}
	}
	v.note("the Stream's calls: %d, of which %d were not sent and %d ended as never", len(e.trades), notSent, never)
}
