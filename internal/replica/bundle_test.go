package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/pool/pooltest"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestABundleCannotPassForAFormat1Body(t *testing.T) {
	b := newBench(t)
	b.deliver(1, b.segment(1, true)) // it waits for a run, so the peer may supply one
	b.now.Since += grace
	b.fetchAndRelay()
	disguised := pool.NewRun([]*pool.Tx{{Body: protocol.Unit(pooltest.Bundle(t, b.Genesis, protocol.Second, protocol.ID{}, 1, 2))}})
	if _, err := b.Decode(1, disguised.Append([]byte{TagSupply}, pool.Bodies)); err == nil {
		t.Error("it was taken")
	}
}

func TestAPageHasABodyAndAnAddressForEachCall(t *testing.T) {
	bundle := pool.VerifiedBundle(pooltest.Bundle(t, newBench(t).Genesis, protocol.Second, protocol.ID{}, 1, 2)).Tx()
	bundle.Loc = 7
	single := &pool.Tx{Body: protocol.Unit{protocol.Version}, Loc: 5}
	final := finalsOf([]*step{{work: work{sealed: &ledger.Sealed{Txs: []*pool.Tx{single, bundle, single}}}}}, nil)
	var page archive.Page
	fillPage(&page, final.blocks[0], final.locs)
	if !slices.Equal(page.Locs, []wal.Loc{5, 7, 7, 5}) || len(page.Calls) != 4 || page.Calls[2].Index != 1 || page.Txs[2] != nil || page.Txs[3] == nil {
		t.Errorf("the page has the addresses %v and %d calls", page.Locs, len(page.Calls))
	}
}
