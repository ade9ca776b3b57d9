package follower

import (
	"context"
	"time"

	"tidewater/client"
	"tidewater/internal/core/ledger"
	"tidewater/internal/net/clock"
	"tidewater/internal/recency"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// What is pending may be ordered long after its expiry, and no certificate says what is. But an operator denies a bundle only
// once the horizon has passed its expiry. So the proof of never for a made-up bundle is a proof of the horizon.

const (
	// clockSlack is how far an honest operator's clock may trail a block that is final already: until it next
	// compares, it is in step within Tolerance.
	clockSlack = clock.Tolerance + protocol.Stamp(clock.Interval/time.Millisecond)*protocol.Millisecond
	// proofPatience ends the wait for one proof, since operators that have restarted may deny only later expiries.
	proofPatience = 10 * time.Second
)

// horizon is what the follower has proved. See desk.State.
type horizon struct {
	passed    protocol.Stamp
	crossover ledger.Crossover
}

// proveHorizons keeps the follower's horizon rising. It takes no node's word.
func (f *follower) proveHorizons(ctx context.Context) {
	operators := f.newClock(func() protocol.Stamp { return 0 })
	for wait.Sleep(ctx, judgeInterval) {
		head := f.archive.Head()
		if head == nil || f.State().Behind != "" {
			continue
		}
		expiry := head.Result.Time.WholeMilliseconds()
		if f.provePassed(ctx, expiry) && f.reachPresent(ctx, operators) {
			f.horizon.Store(&horizon{expiry + protocol.Millisecond, crossoverBy(f.config.Genesis, head)})
		} else {
			wait.Sleep(ctx, time.Second) // the judge reports on nodes that do not answer
		}
	}
}

// provePassed reports whether it got a proof of never for a bundle with that expiry, which nobody else has.
func (f *follower) provePassed(ctx context.Context, expiry protocol.Stamp) bool {
	network := f.config.Genesis.Network()
	bundle, err := protocol.SignBundle(network, expiry, protocol.ID{}, []protocol.UnsignedCall{{Key: protocol.GenerateKey()}})
	if err != nil {
		return false
	}
	id, _ := protocol.Unit(bundle).Names(network)
	proved := make(chan bool, 1)
	f.proving.Store(1)
	defer f.proving.Store(0)
	stop, err := f.client.Watch([]protocol.ID{id}, func(outcomes []client.Outcome) { proved <- fateOf(&outcomes[0]).Never != nil })
	if err != nil {
		return false
	}
	defer stop()
	select {
	case never := <-proved:
		return never
	case <-time.After(proofPatience):
		return false
	case <-ctx.Done():
		return false
	}
}

// forwarding returns how many of its clients' calls await an outcome from upstream.
func (f *follower) forwarding() int {
	own, pending := f.proving.Load(), f.client.Pending()
	return max(pending-int(max(own, f.proving.Load())), 0)
}

// reachPresent waits for the archive to know of every block that is final now, since a liar could hold back the one that orders a call.
func (f *follower) reachPresent(ctx context.Context, operators *recency.Clock) bool {
	present, known := operators.Check(ctx)
	for known && f.archive.Head().Result.Time < present+clockSlack {
		known = wait.Sleep(ctx, judgeInterval)
	}
	return known
}

// crossoverBy returns the crossover as of a verified certificate. The edition changes only with the term.
func crossoverBy(g *protocol.Genesis, c *protocol.Certificate) ledger.Crossover {
	if !c.Result.HoldsTakers() {
		return 0
	}
	for term := protocol.TermOfView(c.View); term > 0; term-- {
		committee, err := g.At(term)
		if err != nil {
			return 0
		}
		if seam := &committee.Seam().Result; !seam.HoldsTakers() {
			return ledger.Crossover(seam.Time)
		}
	}
	return 1
}
