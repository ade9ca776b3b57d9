package door_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/tune"
	"tidewater/protocol"
)

func TestConnectingAgainWaitsForWhatEarlierConnectionsWasted(t *testing.T) {
	r := newRig(t, nil)
	routes := r.door.Routes()
	// A post that gets its turn is refused for having no body.
	getsTurn := func(host byte, method, path string) (got bool) {
		synctest.Test(t, func(*testing.T) {
			request, answer := httptest.NewRequestWithContext(context.Background(), method, path, nil), httptest.NewRecorder()
			request.RemoteAddr = fmt.Sprintf("10.0.0.%d:1", host)
			routes.ServeHTTP(answer, request)
			got = !strings.Contains(answer.Body.String(), "more than its share")
		})
		return got
	}
	flood := r.dial(1)
	for range 1 + tune.Cores() {
		flood.Wasted(200_000)
	}
	for range 100 {
		r.dial(1).probe()
	}
	if !getsTurn(1, http.MethodPost, "/v1/bundles") {
		t.Fatal("streams that wasted nothing hold up their address")
	}
	for range 4 {
		r.dial(1).Wasted(20_000)
	}
	if getsTurn(1, http.MethodPost, "/v1/bundles") || getsTurn(1, http.MethodGet, protocol.StreamPath) {
		t.Error("the flood came back at once")
	}
	if !getsTurn(2, http.MethodPost, "/v1/bundles") {
		t.Error("another address is held up")
	}
	r.now += 30 * time.Millisecond * 16 / time.Duration(tune.Cores())
	if !getsTurn(1, http.MethodPost, "/v1/bundles") {
		t.Error("the address has no turn until its debt is paid")
	}
}
