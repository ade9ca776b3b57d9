package follower

import (
	"fmt"
	"net/http"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

func TestALateStartIsKeptWithTheArchive(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	txs := seal(network, 100)
	for _, from := range []uint64{60, 0, 20, 80} {
		f := start(t, Config{Genesis: network.Genesis, FS: memory, From: from})
		f.expectFeed(t, 60, txs[60:])
		if code := f.call(t, http.MethodGet, "/v1/positions/59", ""); code != protocol.CodePruned {
			t.Errorf("started from %d, what was left out is %v", from, code)
		}
		if code := f.call(t, http.MethodGet, "/v1/receipts/"+network.ID(txs[0]).String(), ""); code != protocol.CodePruned {
			t.Errorf("started from %d, a receipt that was left out is %v", from, code)
		}
		f.mustStop(t)
	}
}

func TestALaterStartCutsNoGap(t *testing.T) {
	for _, stored := range []bool{true, false} {
		network, memory := doortest.Start(t, nil), disk.NewMemory(1)
		txs := seal(network, 5)
		f := start(t, Config{Genesis: network.Genesis, FS: memory})
		f.expectFeed(t, 0, txs)
		if f.mustStop(t); !stored { // as the last release left it
			if err := memory.Remove("data/" + fromFile); err != nil {
				t.Fatal(err)
			}
		}
		txs = append(txs, seal(network, 10)...)
		start(t, Config{Genesis: network.Genesis, FS: memory, From: 10}).expectFeed(t, 0, txs)
	}
}

func TestAStartAtOrPastTheEndDeniesNothing(t *testing.T) {
	for _, from := range []uint64{5, 1000} {
		t.Run(fmt.Sprint(from), func(t *testing.T) {
			network := doortest.Start(t, nil)
			txs := seal(network, 5)
			network.KeepSealing()
			f := start(t, Config{Genesis: network.Genesis, From: from})
			for path, want := range map[string]protocol.Code{
				"/v1/receipts/" + network.ID(txs[4]).String(): protocol.CodePruned,
				"/v1/positions/4": protocol.CodePruned,
				"/v1/feed?from=0": protocol.CodePruned,
				"/v1/positions/5": protocol.CodeNotFound,
			} {
				if code := f.settled(t, http.MethodGet, path, ""); code != want {
					t.Errorf("%s is %v, not %v", path, code, want)
				}
			}
		})
	}
}

func TestAChainCanBeginAtThePresent(t *testing.T) {
	network := doortest.Start(t, nil)
	txs := seal(network, 5)
	first := start(t, Config{Genesis: network.Genesis, From: 5})
	second := start(t, Config{Genesis: network.Genesis, From: 5, Upstreams: []string{first.url}})
	var code protocol.Code
	doortest.Eventually(t, "the second is in step before its first position exists", func() bool {
		network.Seal()
		code = second.call(t, http.MethodGet, "/v1/receipts/"+network.ID(txs[4]).String(), "")
		return code != protocol.CodeBehind
	})
	if code != protocol.CodePruned {
		t.Errorf("a receipt that was left out is %v", code)
	}
	txs = seal(network, 3)
	network.KeepSealing()
	second.expectFeed(t, 5, txs)
	second.awaitReady(t)
}

func TestAFollowerPrunesAFullDiskBeforeItWrites(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	log, err := wal.Open(memory, "data", wal.Options{FileBytes: 64 << 10})
	if err != nil {
		t.Fatal(err)
	}
	for range 64 {
		log.Append(wal.KindSegment, make([]byte, 32<<10))
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	memory.SetCapacity(memory.Used())
	txs := seal(network, 10)
	start(t, Config{Genesis: network.Genesis, FS: memory, RetainBytes: 512 << 10}).expectFeed(t, 0, txs)
}
