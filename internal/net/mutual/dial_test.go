package mutual

import (
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowLookupDoesNotUseUpAnAttempt(t *testing.T) {
	const limit = 3 * time.Second
	for lookup, want := range map[time.Duration]time.Duration{0: limit, 5 * time.Second: 5*time.Second + limit, time.Hour: lookupLimit} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := Attempt(t.Context(), limit)
			defer cancel()
			if hooks := httptrace.ContextClientTrace(ctx); lookup > 0 {
				hooks.DNSStart(httptrace.DNSStartInfo{})
				defer time.AfterFunc(lookup, func() { hooks.DNSDone(httptrace.DNSDoneInfo{}) }).Stop()
			}
			if <-ctx.Done(); time.Since(began) != want {
				t.Errorf("with a lookup of %v the attempt ended after %v, not %v", lookup, time.Since(began), want)
			}
		})
	}
}
