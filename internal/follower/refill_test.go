package follower

import (
	"net/http"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func TestItFetchesWhatIsKeptOfAHoleWhoseStartIsPruned(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	txs := seal(network, 16)
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis, FS: memory, From: 12})
	f.expectFeed(t, 12, txs[12:])
	f.mustStop(t)
	if err := memory.Remove("data/" + fromFile); err != nil { // which makes a hole of 0 to 11
		t.Fatal(err)
	}
	upstream := start(t, Config{Genesis: network.Genesis, From: 5})
	upstream.expectFeed(t, 5, txs[5:])

	f = start(t, Config{Genesis: network.Genesis, FS: memory, Upstreams: []string{upstream.url}})
	doortest.Eventually(t, "it has all that it can get", func() bool { return f.call(t, http.MethodGet, "/health/ready", "") == 0 })
	f.expectFeed(t, 5, txs[5:])
	if code := f.call(t, http.MethodGet, "/v1/positions/4", ""); code != protocol.CodePruned {
		t.Errorf("what nobody keeps is %v", code)
	}
}

func TestWithRetentionItFetchesAHoleOnlyAsFarBackAsItKeeps(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	txs := seal(network, stepPositions+100)
	network.KeepSealing()
	from := uint64(len(txs) - 1)
	f := start(t, Config{Genesis: network.Genesis, FS: memory, From: from})
	f.expectFeed(t, from, txs[from:])
	f.mustStop(t)
	if err := memory.Remove("data/" + fromFile); err != nil {
		t.Fatal(err)
	}

	f = start(t, Config{Genesis: network.Genesis, FS: memory, RetainBytes: 64 << 10})
	doortest.Eventually(t, "it has its window", func() bool { return f.call(t, http.MethodGet, "/health/ready", "") == 0 })
	f.expectFeed(t, from-20, txs[from-20:])
	if code := f.call(t, http.MethodGet, "/v1/positions/0", ""); code != protocol.CodePruned {
		t.Errorf("what is far older than it keeps is %v", code)
	}
}

func TestAfterAnOutageThatOutlastsUpstreamItServesWhatItHasAndGoesOn(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	txs := seal(network, 4)
	f := start(t, Config{Genesis: network.Genesis, FS: memory})
	f.expectFeed(t, 0, txs)
	f.mustStop(t)
	txs = append(txs, seal(network, 12)...)
	upstream := start(t, Config{Genesis: network.Genesis, From: 9})
	upstream.expectFeed(t, 9, txs[9:])
	network.KeepSealing()

	for range 2 {
		f, admin := startWatched(t, Config{Genesis: network.Genesis, FS: memory, Upstreams: []string{upstream.url}})
		f.expectFeed(t, 0, txs[:4])
		doortest.Eventually(t, "it is ready, and counts the gap as lost", func() bool {
			return f.call(t, http.MethodGet, "/health/ready", "") == 0 && admin.metric(t, "tidewater_lost_positions") == 5
		})
		txs = append(txs, seal(network, 2)...)
		f.expectFeed(t, 9, txs[9:])
		f.mustStop(t)
	}
}
