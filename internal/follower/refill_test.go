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
