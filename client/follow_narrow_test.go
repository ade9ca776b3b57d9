package client_test

import (
	"context"
	"flag"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tidewater/client"
	"tidewater/protocol"
)

var (
	lineRate     = flag.Float64("line", 4e6, "bytes a second on BenchmarkNarrowLine's line")
	payloadBytes = flag.Int("payload", 4000, "bytes in each of BenchmarkNarrowLine's calls")
)

// narrowConn shares one line with the reader's other connections.
type narrowConn struct {
	net.Conn
	line    *rate.Limiter
	carried *atomic.Int64
}

func (c narrowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.carried.Add(int64(n))
	time.Sleep(c.line.ReserveN(time.Now(), n).Delay())
	return n, err
}

// BenchmarkNarrowLine catches up for 45 s from 120 ms away, on a line that is 2.2 times as fast as the feed was.
// It reports the shares of the line that carried anything, and that carried the calls which the handler got.
func BenchmarkNarrowLine(b *testing.B) {
	const lasts, blocks = 45 * time.Second, 1000
	m := newMillOf(b, 100, *payloadBytes, func() (*protocol.PrivateKey, int) { return protocol.KeyFromSeed([32]byte{1}), 10 })
	capacity, callBytes := *lineRate*lasts.Seconds(), float64(*payloadBytes+20)
	for left := blocks; left > 0; left-- {
		m.ago = time.Duration(left) * 100 * time.Millisecond
		m.add(b, int(capacity/callBytes/blocks))
	}
	line, link := rate.NewLimiter(rate.Limit(*lineRate), 64<<10), farLink{roundTrip: 120 * time.Millisecond}
	var carried atomic.Int64
	c := m.dial(b, client.Config{SkipSignatures: true, Dial: func(ctx context.Context, _ int, address string) (net.Conn, error) {
		time.Sleep(link.roundTrip)
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return link.over(ctx, narrowConn{conn, line, &carried}), nil
	}})
	ctx, cancel := context.WithTimeout(b.Context(), lasts)
	defer cancel()
	var next uint64
	_ = c.Follow(ctx, 0, func(page *protocol.Proven) error { // it ends with ctx
		next = page.End()
		return nil
	})
	b.ReportMetric(100*float64(carried.Load())/capacity, "%carried")
	b.ReportMetric(100*float64(next)*callBytes/capacity, "%delivered")
}
