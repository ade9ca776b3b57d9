package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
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
