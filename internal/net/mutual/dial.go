package mutual

import (
	"context"
	"net/http/httptrace"
	"time"
)

// lookupLimit outlasts a resolver that tries several dead name servers in turn.
const lookupLimit = 30 * time.Second

// Attempt returns a context for one dial and its handshake. It ends after limit,
// which starts again once a name has been looked up.
func Attempt(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(limit, func() { cancel(context.DeadlineExceeded) })
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ // net.Dialer calls these too
		DNSStart: func(httptrace.DNSStartInfo) { timer.Reset(lookupLimit) },
		DNSDone:  func(httptrace.DNSDoneInfo) { timer.Reset(limit) },
	}), func() { timer.Stop(); cancel(nil) }
}
