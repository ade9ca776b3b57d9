package follower

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/door/doortest"
)

// withReports returns the URL of a network's door, whose requests for reports go to a handler.
func withReports(t *testing.T, network *doortest.Sequencer, reports http.HandlerFunc) string {
	target, err := url.Parse(network.URL())
	if err != nil {
		t.Fatal(err)
	}
	routes, proxy := http.NewServeMux(), httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	routes.Handle("/", proxy)
	routes.Handle("/v1/reports", reports)
	upstream := httptest.NewServer(routes)
	t.Cleanup(upstream.Close)
	return upstream.URL
}

// A follower's reports trail its feed, so the one below it asks too early.
func TestTheNewestReportsAreAskedForAgainInTheNextRound(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 2))
	asked := make(chan string, 2)
	upstream := withReports(t, network, func(w http.ResponseWriter, r *http.Request) {
		select {
		case asked <- r.FormValue("from"):
		default:
		}
		http.NotFound(w, r)
	})
	start(t, Config{Genesis: network.Genesis, Upstreams: []string{upstream}, Reports: true})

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

// One faulty node may hold a request for reports open for a minute, at every follower and again and again.
func TestANodeThatHoldsBackReportsLeavesAFollowerReady(t *testing.T) {
	t.Parallel()
	network := doortest.Start(t, nil)
	seal(network, 2)
	network.KeepSealing()
	var asked atomic.Bool
	upstream := withReports(t, network, func(w http.ResponseWriter, r *http.Request) {
		if asked.Swap(true) {
			<-r.Context().Done()
		}
		http.NotFound(w, r)
	})
	f, admin := startWatched(t, Config{Genesis: network.Genesis, Upstreams: []string{upstream}, Reports: true, stallPatience: time.Second})
	doortest.Eventually(t, "it counts the missing reports, and is ready", func() bool {
		var status struct{ Ready bool }
		before := admin.metric(t, "tidewater_missing_reports")
		f.ask(t, http.MethodGet, "/v1/status", "", &status)
		return before > 0 && status.Ready && admin.metric(t, "tidewater_missing_reports") >= before
	})
}
