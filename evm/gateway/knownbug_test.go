package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/client"
	"tidewater/internal/knownbug"
)

// A wallet that has the hash can be told of no failure, so only a new pass ends its wait.
func TestATransactionThatHasItsHashEndsThoughThePassStaysLapsed(t *testing.T) {
	withFakeTime(t, func(t *testing.T, r *rig) {
		const lapse = time.Hour
		r.covers = func(_, _ int) bool { return true }
		s := r.hashGiven(0)
		r.covers, r.refusal = func(_, _ int) bool { return false }, errors.New("not sent: the pass has lapsed")
		s.done([]client.Outcome{{Err: client.ErrNever}})
		r.wantStatus(s.tx, "pending")
		time.Sleep(lapse)
		var seen error
		if status := r.ask(fmt.Sprintf("tidewater_getTransactionStatus %q", s.tx.Hash())); strings.Contains(status, "pending") {
			seen = fmt.Errorf("after %v its status is %s", lapse, status)
		}
		knownbug.Always(t, seen)
	})
}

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
