package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/client"
	"tidewater/protocol"
)

// BenchmarkMaker sends 70,000 transactions a second, a frame each millisecond, over TLS to 21
// operators that read and do not answer. The time includes their reads, but no receipts.
// Run it with -benchtime 140000x, since a longer silence would end the connections.
func BenchmarkMaker(b *testing.B) {
	f := newFakeNetwork(b, 21)
	sink := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow() //nolint:errcheck // The client has gone.
		for _, frame := range []protocol.Frame{&protocol.Hello{Version: protocol.Version, Network: f.genesis.Network()}, &protocol.Head{Ready: true, Clock: protocol.StampOf(time.Now())}} {
			_ = socket.Write(r.Context(), websocket.MessageBinary, frame.AppendFrame(nil))
		}
		conn := r.Context().Value(connKey{}).(*tls.Conn).NetConn()
		for buffer := make([]byte, 256<<10); err == nil; {
			_, err = conn.Read(buffer)
		}
	}))
	sink.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn)
	}
	sink.StartTLS()
	defer sink.Close()
	for i := range f.genesis.Operators {
		f.genesis.Operators[i].ClientURL = sink.URL
	}
	txs := f.sign(b, b.N, 110, 25*time.Second)
	c := f.dial(b, client.Config{TLS: sink.Client().Transport.(*http.Transport).TLSClientConfig})
	defer c.Close()
	b.ResetTimer()
	before, due := processorTime(), time.Now()
	for batch := range slices.Chunk(txs, 70) {
		time.Sleep(time.Until(due))
		if err := c.Send(client.Batch{Txs: batch}); err != nil {
			b.Fatal(err)
		}
		due = due.Add(time.Millisecond)
	}
	b.ReportMetric(float64(processorTime()-before)/1000/float64(b.N), "cpu-us/tx")
}

type connKey struct{}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
