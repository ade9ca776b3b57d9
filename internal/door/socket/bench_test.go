package socket

import (
	"io"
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
