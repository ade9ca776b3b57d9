package follower

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// startWatched returns a follower and its admin port.
func startWatched(t *testing.T, config Config) (f, admin *running) {
	config.Admin = doortest.Listen(t)
	return start(t, config), &running{url: "http://" + config.Admin.Addr().String()}
}

func (r *running) metric(t *testing.T, name string) (value float64) {
	t.Helper()
	response, err := http.Get(r.url + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil {
		_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
		_, err = fmt.Sscan(rest, &value)
	}
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return value
}

func TestAStallShowsOnTheAdminPort(t *testing.T) {
	network := doortest.Start(t, nil)
	txs := seal(network, 3)
	network.KeepSealing()
	upstream := start(t, Config{Genesis: network.Genesis})
	f, admin := startWatched(t, Config{Genesis: network.Genesis, Upstreams: []string{upstream.url}})
	f.expectFeed(t, 0, txs)
	doortest.Eventually(t, "it is well", func() bool {
		return admin.call(t, http.MethodGet, "/health/ready", "") == 0 && admin.metric(t, "tidewater_in_step") == 1 &&
			admin.metric(t, "tidewater_final_lag_seconds") < 2 && admin.metric(t, "tidewater_positions_total") == 3
	})
	for _, name := range []string{"tidewater_disk_free_bytes", "tidewater_log_bytes_total", "go_goroutines"} {
		if admin.metric(t, name) <= 0 {
			t.Errorf("%s is not positive", name)
		}
	}
	upstream.mustStop(t)
	doortest.Eventually(t, "the stall shows", func() bool {
		return admin.metric(t, "tidewater_in_step") == 0 && admin.metric(t, "tidewater_final_lag_seconds") > 2
	})
	for path, want := range map[string]protocol.Code{"/health/live": 0, "/health/serving": protocol.CodeBehind, "/health/ready": protocol.CodeBehind} {
		if code := admin.call(t, http.MethodGet, path, ""); code != want {
			t.Errorf("%s gives %v, want %v", path, code, want)
		}
	}
}

func TestHistoryThatUpstreamHasPrunedCountsAsLost(t *testing.T) {
	network, memory := doortest.Start(t, nil), disk.NewMemory(1)
	txs := seal(network, 4)
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis, FS: memory, From: 2})
	f.expectFeed(t, 2, txs[2:])
	f.mustStop(t)
	if err := memory.Remove("data/" + fromFile); err != nil {
		t.Fatal(err)
	}
	upstream := start(t, Config{Genesis: network.Genesis, From: 1})
	upstream.expectFeed(t, 1, txs[1:])
	_, admin := startWatched(t, Config{Genesis: network.Genesis, FS: memory, Upstreams: []string{upstream.url}})
	doortest.Eventually(t, "one position is lost, and the other fetched", func() bool {
		return admin.metric(t, "tidewater_lost_positions") == 1 && admin.metric(t, "tidewater_missing_positions") == 0
	})
}
