package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestLiarsThatSeemNearestDelayABlocksBodiesLittle(t *testing.T) {
	b := benchOf(t, 21)
	f := b.Genesis.F()
	for liar := 1; liar <= f; liar++ {
		b.deliver(liar, b.segment(liar, false))
	}
	s := &step{work: work{ordered: &ledger.Ordered{Txs: []*pool.Tx{pool.Stub(protocol.ID{1}, protocol.Signature{}).Tx()}}}}
	b.execution.chain.steps, b.execution.chain.ordered = []*step{s}, 1
	for limit := b.now.Since + 500*time.Millisecond; b.now.Since <= limit; b.now.Since += 10 * time.Millisecond {
		b.execution.seal(s)
		b.exchange.ask()
	}
	if !slices.ContainsFunc(b.sent.to, func(peer int) bool { return peer > f }) {
		t.Errorf("after 500 ms it has asked only %v", b.sent.to)
	}
}

func TestLanesWakeForACheckpointOncePerLeaderAndNotForEver(t *testing.T) {
	g, c, now := benchOf(t, 5).Genesis, &chain{}, 10*protocol.Second
	certify := func(view uint64) protocol.Stamp {
		now += protocol.Second
		b := &consensus.Block{View: view, Cut: make([]consensus.Tip, g.N())}
		c.steps = append(c.steps, &step{block: b, certifiedAt: now, work: work{sealed: &ledger.Sealed{Checkpoint: &ledger.Checkpoint{}}}})
		c.sealed++
		return c.checkpointDue(g)
	}
	for range maxRetained - 1 {
		if certify(0) != 0 {
			t.Fatal("lanes wake while any block may be committed")
		}
	}
	if due := certify(1); due != now || certify(1) != due || certify(6) != due || certify(7) == due {
		t.Error("lanes must wake for a new leader, and not for its later blocks or a renewal")
	}
	for len(c.steps) < wakeLimit {
		certify(7)
	}
	if certify(8) != 0 {
		t.Error("lanes wake past the limit")
	}
}

func TestLanesWakeForACheckpointAfterAHaltOfHours(t *testing.T) {
	g := benchOf(t, 5).Genesis
	s := &step{block: consensus.GenesisBlock(g.N()), work: work{sealed: &ledger.Sealed{Checkpoint: &ledger.Checkpoint{}}}}
	var seen error
	if c := (&chain{steps: slices.Repeat([]*step{s}, 1000), sealed: 1000}); c.checkpointDue(g) == 0 {
		seen = errors.New("commits wait for a checkpoint, and that for lanes that rest")
	}
	knownbug.Always(t, seen)
}
