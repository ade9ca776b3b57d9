package socket

import (
	"bytes"
	"io"
	"net"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
)

func eachBenchmarkKind(b *testing.B, run func(*testing.B, kind)) {
	b.Run("plain", func(b *testing.B) { run(b, kind{}) })
	b.Run("tls", func(b *testing.B) { run(b, kind{secure: true}) })
	b.Run("wrapped tls", func(b *testing.B) { run(b, kind{secure: true, wrapped: true}) })
}

func benchmarkSend(b *testing.B, size int) {
	eachBenchmarkKind(b, func(b *testing.B, k kind) {
		conn, p := serve(b, k, Config{}).raw(1)
		go func() {
			_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{innermost(conn)}, make([]byte, 1<<18))
		}()
		data := make([]byte, size)
		b.SetBytes(int64(size))
		b.ReportAllocs()
		for b.Loop() {
			for p.Send(data); p.Backlog() > 0; {
				<-p.drained
			}
		}
	})
}

// On loopback, a write includes the client's side of the kernel.
func BenchmarkReceipt(b *testing.B)  { benchmarkSend(b, 2000) }
func BenchmarkLargeOut(b *testing.B) { benchmarkSend(b, 4<<20) }

func BenchmarkLargeIn(b *testing.B) {
	eachBenchmarkKind(b, func(b *testing.B, k kind) {
		conn, _ := serve(b, k, Config{}, func(f *fixture) { f.onMessage = func(*peer, []byte, time.Time) {} }).raw(1)
		data := frame(ws.OpBinary, true, make([]byte, 1<<20))
		b.SetBytes(1 << 20)
		b.ReportAllocs()
		for b.Loop() {
			must(conn.Write(data))
		}
	})
}

// heldConn keeps what is written to it, while it has a buffer.
type heldConn struct {
	net.Conn
	held *bytes.Buffer
}

func (c *heldConn) Write(data []byte) (int, error) {
	if c.held == nil {
		return c.Conn.Write(data)
	}
	return c.held.Write(data)
}

// BenchmarkDiscard times a backlog of 1,000-byte messages, each in a TLS record of its own, on a stream
// that is closed at the first. It includes the client's side of the kernel. The simulator's costOfDiscard rests on it.
func BenchmarkDiscard(b *testing.B) {
	const size, count = 1000, 4000
	f := serve(b, kind{secure: true}, Config{}, func(f *fixture) {
		f.onMessage = func(p *peer, _ []byte, _ time.Time) { p.Close(TryLater, "") }
	})
	message := frame(ws.OpBinary, true, make([]byte, size))
	var used time.Duration
	for b.Loop() {
		wire := &heldConn{Conn: f.connect(1)}
		conn := f.secured(wire)
		if _, _, err := ws.DefaultDialer.Upgrade(conn, &url.URL{Host: f.address, Path: "/stream"}); err != nil {
			b.Fatal(err)
		}
		p := receive(b, f.peers)
		wire.held = new(bytes.Buffer)
		for range count {
			must(conn.Write(message))
		}
		must(conn.Write(frame(ws.OpClose, true, nil)))
		before := processorTime()
		must(wire.held.WriteTo(wire.Conn))
		_ = wire.Conn.(*net.TCPConn).CloseWrite()
		_ = receive(b, p.closed)
		used += processorTime() - before
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(used)/float64(b.N*size*count), "cpu-ns/byte")
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
