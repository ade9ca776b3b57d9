package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// trail gives the operator a block that has been final for a second.
func (b *bench) trail() {
	block := &consensus.Block{Height: 1, Parent: b.execution.chain.base.Block.Hash(), Cut: make([]consensus.Tip, b.Genesis.N())}
	b.execution.chain.certify(block, 0)
	b.execution.chain.finalize([]*consensus.Block{block}, nil, b.now.Since)
	b.now.Since += time.Second
	b.noteState()
}

func TestABacklogWaitsForLateDoorsButNotForEver(t *testing.T) {
	for _, c := range []struct {
		trail protocol.Stamp
		alive int // of eight peers
		want  time.Duration
	}{{10 * protocol.Millisecond, 8, 0}, {150 * protocol.Millisecond, 7, 3 * time.Second}, {150 * protocol.Millisecond, 6, 0}} {
		b := newBench(t)
		hearPeers := func() {
			for from := 1; from <= c.alive; from++ {
				b.exchange.inbox.senders[from].reading = reading{until: 1, moved: b.now.Since}
			}
		}
		b.hear(1, pool.Short, madeUp(0))
		b.trail()
		hearPeers()
		now, began := b.now, b.now.Since
		for now.Trail = c.trail; b.execution.chain.ordering == 0 && b.counts.Wanted == 0 && now.Since < time.Minute; now.Since += 10 * time.Millisecond {
			b.Pass(now, nil, []Event{hearPeers, b.fetchAndRelay})
		}
		if waited := (b.now.Since - began).Round(100 * time.Millisecond); waited != c.want || b.execution.chain.ordering == 0 || b.counts.Wanted == 0 {
			t.Errorf("%+v: it ordered %d blocks and wanted %d runs after %v", c, b.execution.chain.ordering, b.counts.Wanted, waited)
		}
	}
}

func TestAnOperatorThatTrailsPutsOffTheRelaysThatItHadQueued(t *testing.T) {
	b := newBench(t).ready()
	b.listing.own.writer = lane.NewWriter(b.Genesis, 0, keyOf(0))
	run := b.pool.Adopt(pool.Draft(b.frame))
	for from := 1; from <= b.Genesis.F()+1; from++ {
		b.deliver(from, b.sealed(from, pool.Short, run))
	}
	b.trail()
	b.execution.chain.ordering = 1
	b.pass(time.Second)
	if b.counts.Relayed > 0 {
		t.Error("it relayed while it trailed")
	}
	b.execution.chain.published = 1
	if b.pass(time.Second); b.counts.Relayed != 1 {
		t.Error("it did not relay afterwards")
	}
}

func TestOnlyMoreThanFSendersShowThatMuchIsLacking(t *testing.T) {
	b, runs := newBench(t), singles(muchLacking)
	for from := 1; from <= b.Genesis.F()+1; from++ {
		b.deliver(from, b.sealed(from, pool.Short, runs...))
		b.deliver(from, b.sealed(from, pool.Short, madeUp(0)))
		if b.now.Since += time.Second; b.exchange.lacksMuch() != (from > b.Genesis.F()) {
			t.Errorf("with %d senders it says %t", from, b.exchange.lacksMuch())
		}
	}
}
