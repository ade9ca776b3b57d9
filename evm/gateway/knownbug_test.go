package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/knownbug"
)

// net/http cannot tell such a caller from one that has shut only its sending side, and still waits for the answer.
func TestAPostEndsOnceItsCallerHasHungUp(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		s := r.hashGiven(0)
		r.fallBehind()
		ctx, hangUp := context.WithCancel(t.Context())
		body := rpcCall(fmt.Sprintf("eth_getTransactionReceipt %q", s.tx.Hash()))
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(body))
		request.Header.Set("Content-Type", "application/json")
		ended := make(chan time.Time, 1)
		go func() {
			must(r.Handler()).ServeHTTP(httptest.NewRecorder(), request)
			ended <- time.Now()
		}()
		if synctest.Wait(); len(ended) > 0 {
			t.Error("it did not wait for the gateway")
		}
		hangUp()
		var seen error
		if gone := time.Now(); (<-ended).Sub(gone) > time.Second {
			seen = fmt.Errorf("it ran on for %v", time.Since(gone))
		}
		knownbug.Always(t, seen)
	})
}
