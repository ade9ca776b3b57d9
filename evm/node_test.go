package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/evm/gateway"
	"tidewater/evm/rollup"
	"tidewater/protocol"
)

// emptyNode has a chain whose time is zero, and waits for position 2.
func emptyNode(t *testing.T, now protocol.Stamp) *node {
	chain := must(rollup.Open(t.TempDir(), rollup.Config{ChainID: 7, BaseFee: 1}, protocol.Hash{}))
	t.Cleanup(func() { chain.Close() })
	config := gateway.Config{Chain: chain, Queue: chain.Queue(), Clock: func() protocol.Stamp { return now }}
	return &node{Gateway: must(gateway.New(t.Context(), config)), chain: chain, target: 2}
}

// ask gets http.StatusAccepted if the request reaches the gateway.
func (n *node) ask(method, path string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	n.routes(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusAccepted) })).
		ServeHTTP(answer, httptest.NewRequest(method, path, nil))
	return answer
}

func TestNoWalletIsAnsweredUntilTheExecutorHasCaughtUp(t *testing.T) {
	n := emptyNode(t, 0)
	for cursor, want := range []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable, http.StatusAccepted} {
		n.Saved(uint64(cursor), nil)
		for _, path := range []string{"/", "/v3/key"} {
			if got := n.ask(http.MethodPost, path).Code; got != want {
				t.Errorf("at position %d of 2 the status of %s is %d", cursor, path, got)
			}
		}
	}
}

func TestAnOldCertificateMakesNoGatewayReady(t *testing.T) {
	n := emptyNode(t, 60*protocol.Second)
	if n.Saved(2, nil); n.announced.Load() {
		t.Error("it is ready with a chain that is a minute old")
	}
	if answer := n.ask(http.MethodPost, "/"); answer.Code != http.StatusAccepted {
		t.Errorf("it does not serve the blocks that it has: %s", answer.Body)
	}
}

func TestOnlyAGatewayThatIsCurrentPassesAProbe(t *testing.T) {
	for _, c := range []struct {
		now     protocol.Stamp
		cursor  uint64
		status  int
		metrics string
	}{
		{0, 1, http.StatusServiceUnavailable, "tidewater_evm_ready 0"},
		{60 * protocol.Second, 2, http.StatusServiceUnavailable, "tidewater_evm_lag_seconds 60"},
		{0, 2, http.StatusOK, "tidewater_evm_ready 1"},
	} {
		n := emptyNode(t, c.now)
		n.Saved(c.cursor, nil)
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
			for path, want := range map[string]int{"/": c.status, "/health/serving": c.status, "/health/ready": c.status, "/healthz": http.StatusNotFound} {
				if got := n.ask(method, path).Code; got != want {
					t.Errorf("%+v: %s %s gives %d", c, method, path, got)
				}
			}
		}
		if got := n.ask(http.MethodGet, "/metrics").Body.String(); !strings.Contains(got, c.metrics) {
			t.Errorf("%+v: the metrics are %s", c, got)
		}
	}
}

func TestASignalEndsAnExecutorThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, signal := context.WithCancel(t.Context())
		time.AfterFunc(time.Hour, signal)
		began := time.Now()
		err := untilStopped(ctx, func(context.Context) error {
			<-t.Context().Done()
			return nil
		})
		if !errors.Is(err, context.Canceled) || time.Since(began) != time.Hour+stopGrace {
			t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
	})
}
