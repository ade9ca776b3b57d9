package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/pool/pooltest"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestNoPeerCanHandAnOperatorABundle(t *testing.T) {
	b := newBench(t)
	b.deliver(1, b.segment(1, true)) // it waits for a run, so the peer may supply one
	b.now.Since += grace
	b.fetchAndRelay()
	run := pool.Draft(pool.VerifiedBundle(pooltest.Bundle(t, b.Genesis, protocol.Second, protocol.ID{}, 1, 2)))
	writer := lane.NewWriter(b.Genesis, 1, keyOf(1))
	writer.List(run, 1)
	segment := writer.Seal(protocol.Second, make([]uint64, b.Genesis.N()))
	disguised := pool.NewRun([]*pool.Tx{{Body: run.Txs[0].Body}})
	messages := [][]byte{disguised.Append([]byte{TagSupply}, pool.Bodies)}
	for _, form := range []pool.Form{pool.Stubs, pool.Bodies} {
		messages = append(messages, run.Append([]byte{TagSupply}, form), segment.Pack([]byte{TagSegment}, func(int) pool.Form { return form }))
	}
	for i, message := range messages {
		if _, err := b.Decode(1, message); err == nil {
			t.Errorf("message %d was taken", i)
		}
	}
}

func TestAPageHasABodyAndAnAddressForEachCall(t *testing.T) {
	bundle := pool.VerifiedBundle(pooltest.Bundle(t, newBench(t).Genesis, protocol.Second, protocol.ID{}, 1, 2)).Tx()
	bundle.Loc = 7
	single := &pool.Tx{Body: protocol.Unit{protocol.Version}, Loc: 5}
	page := pageOf([]*step{{work: work{sealed: &ledger.Sealed{Txs: []*pool.Tx{single, bundle, single}}}}}, nil)
	if !slices.Equal(page.Locs, []wal.Loc{5, 7, 7, 5}) || len(page.Calls) != 4 || page.Calls[2].Index != 1 || page.Txs[2] != nil || page.Txs[3] == nil {
		t.Errorf("the page has the addresses %v and %d calls", page.Locs, len(page.Calls))
	}
}
