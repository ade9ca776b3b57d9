package follower

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"tidewater/internal/door/doortest"
)

// A follower's reports trail its feed, so the one below it asks too early.
func TestTheNewestReportsAreAskedForAgainInTheNextRound(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 2))
	target, err := url.Parse(network.URL())
	if err != nil {
		t.Fatal(err)
	}
	asked, proxy := make(chan string, 2), httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/reports" {
			proxy.ServeHTTP(w, r)
			return
		}
		select {
		case asked <- r.FormValue("from"):
		default:
		}
		http.NotFound(w, r)
	}))
	t.Cleanup(upstream.Close)
	start(t, Config{Genesis: network.Genesis, Upstreams: []string{upstream.URL}, Reports: true})

	first := <-asked
	network.SealUnits(numbered(t, network, 2, 2))
	if second := <-asked; second != first {
		t.Errorf("it lacks block %s, and asks only from block %s", first, second)
	}
}

func TestAFollowerThatGetsNoReportsSaysSo(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, nil)
	seal(network, 2)
	network.KeepSealing()
	upstream := start(t, Config{Genesis: network.Genesis})
	f, admin := startWatched(t, Config{Genesis: network.Genesis, Upstreams: []string{upstream.url}, Reports: true, stallPatience: time.Second})
	doortest.Eventually(t, "its metrics and its status count the reports as lost", func() bool {
		var status struct {
			Node struct {
				Lost uint64 `json:"lost_reports"`
			}
		}
		f.ask(t, http.MethodGet, "/v1/status", "", &status)
		return status.Node.Lost > 0 && admin.metric(t, "tidewater_lost_reports") > 0
	})
}
