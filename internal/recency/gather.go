package recency

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater/protocol"
)

// gatherTime is over a follower's limit, so a slower answer would be of little use.
const gatherTime = 4 * time.Second

// A Source asks one node for clocks that are signed over a nonce, and verifies nothing.
// The nonce may be passed on hops more times. With none, an operator gives only its own clock.
type Source func(ctx context.Context, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error)

// Nodes are those that a reader or a node asks.
type Nodes struct {
	Sources func() []Source
	// Relays says that they pass nonces on. Otherwise they are operators, and each is asked for its own clock.
	Relays bool
}

// Hops returns what to ask them with, if a nonce may be passed on so many times.
func (n Nodes) Hops(allowed int) int {
	if n.Relays {
		return allowed
	}
	return 0
}

// A Client is a client.Client.
type Client interface {
	Clocks(ctx context.Context, node int, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error)
}

// NodesOf returns the nodes of a client that has these relays, or none.
func NodesOf(c Client, g *protocol.Genesis, relays []string) Nodes {
	sources := make([]Source, cmp.Or(len(relays), g.N()))
	for node := range sources {
		sources[node] = func(ctx context.Context, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
			return c.Clocks(ctx, node, nonce, hops)
		}
	}
	return Nodes{Sources: func() []Source { return sources }, Relays: len(relays) > 0}
}

// Gather asks all sources at once, and returns the first valid clocks of 2f+1 operators.
func Gather(ctx context.Context, g *protocol.Genesis, sources []Source, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
	type answer struct {
		clocks []protocol.SignedClock
		err    error
	}
	answers := make(chan answer, len(sources))
	for _, source := range sources {
		go func() {
			// Ending a request that is no longer needed would close its connection.
			asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), gatherTime)
			defer cancel()
			clocks, err := source(asking, nonce, hops)
			answers <- answer{clocks, err}
		}()
	}
	var valid []protocol.SignedClock
	var cause error
	signers, needed := map[int]bool{}, 2*g.F()+1
	for range sources {
		var a answer
		select {
		case a = <-answers:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if a.err != nil {
			cause = a.err
		}
		for _, clock := range a.clocks[:min(len(a.clocks), g.N())] {
			// Steps to spare would make the clock too long for whoever gets it next.
			if signers[clock.Operator] || len(clock.Steps) > hops+1 {
				continue
			}
			if err := clock.Verify(g, nonce); err != nil {
				cause = err
				continue
			}
			signers[clock.Operator], valid = true, append(valid, clock)
			if len(valid) == needed {
				return valid, nil
			}
		}
	}
	err := fmt.Errorf("%d operators' clocks came, of the %d that are needed", len(valid), needed)
	if cause != nil {
		err = fmt.Errorf("%w: %w", err, cause)
	}
	return nil, err
}
