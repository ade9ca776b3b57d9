package recency

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/protocol"
)

var errFullRound = protocol.Errorf(protocol.CodeLimit, "this node takes at most %d nonces at once", protocol.MaxRoundNonces)

// rounds is the state of InRounds, for one number of hops.
type rounds struct {
	source   Source
	hops     int
	interval time.Duration

	mu    sync.Mutex
	next  *round // nil while nobody waits
	began time.Time
}

type round struct {
	nonces []protocol.Hash

	done   chan struct{} // closed once the rest is set
	step   func(index int) protocol.NonceStep
	clocks []protocol.SignedClock
	err    error
}

// InRounds returns a Source that asks another at most once an interval, for all the nonces that have come since with the same hops.
// So a crowd costs hashes but no more signatures or requests, and takes no turn from anybody. hops must be 0 to protocol.MaxClockHops.
func InRounds(source Source, interval time.Duration) Source {
	var byHops [protocol.MaxClockHops + 1]*rounds
	for hops := range byHops {
		byHops[hops] = &rounds{source: source, hops: hops, interval: interval}
	}
	return func(ctx context.Context, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
		return byHops[hops].ask(ctx, nonce)
	}
}

func (r *rounds) ask(ctx context.Context, nonce protocol.Hash) ([]protocol.SignedClock, error) {
	own, index := r.join(nonce)
	if own == nil {
		return nil, errFullRound
	}
	select {
	case <-own.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	clocks, step := slices.Clone(own.clocks), []protocol.NonceStep{own.step(index)}
	for i := range clocks {
		clocks[i].Steps = slices.Concat(step, clocks[i].Steps)
	}
	return clocks, own.err
}

// join returns the next round and the nonce's place in it, or nil if it is full.
func (r *rounds) join(nonce protocol.Hash) (_ *round, index int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.next == nil {
		r.next = &round{done: make(chan struct{})}
		time.AfterFunc(r.interval-time.Since(r.began), r.run)
	}
	if len(r.next.nonces) == protocol.MaxRoundNonces {
		return nil, 0
	}
	r.next.nonces = append(r.next.nonces, nonce)
	return r.next, len(r.next.nonces) - 1
}

func (r *rounds) run() {
	r.mu.Lock()
	own := r.next
	r.next, r.began = nil, time.Now()
	r.mu.Unlock()
	var joined protocol.Hash
	joined, own.step = protocol.JoinNonces(own.nonces)
	own.clocks, own.err = r.source(context.Background(), joined, r.hops)
	close(own.done)
}
