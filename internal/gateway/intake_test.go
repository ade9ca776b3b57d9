package gateway_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"tidewater/internal/gateway"
	"tidewater/internal/gateway/gatewaytest"
	"tidewater/protocol"
)

// sink is a backend that counts its open tickets.
type sink struct {
	now      protocol.Stamp
	open     int
	kept     protocol.Tx // the last body admitted
	admitted []bool      // of the last frame
}

func (s *sink) State() gateway.State  { return gateway.State{Clock: s.now} }
func (s *sink) Stamp() protocol.Stamp { return s.now }

func (s *sink) Done(submission gateway.Submission) {
	s.open--
	s.admitted = nil
	for _, item := range submission.Txs {
		if s.admitted = append(s.admitted, item.Admit); item.Admit {
			s.kept = item.Body
		}
	}
}

func (s *sink) Receive() gateway.Ticket {
	s.open++
	return s
}

func (s *sink) Positions(_ []protocol.ID, positions []uint64) {
	for i := range positions {
		positions[i] = gateway.NoPosition
	}
}

func newSink(network *sequencer) (*sink, *gateway.Server) {
	backend := &sink{now: network.State().Clock}
	return backend, gateway.New(gateway.Config{Genesis: network.Genesis, Backend: backend, Archive: network.Archive})
}

// A ticket that is never finished would stop the operator's lane.
func FuzzEveryTicketIsFinished(f *testing.F) {
	network := gatewaytest.Start(f, nil)
	backend, server := newSink(network)
	for _, input := range badInputs(network) {
		f.Add((&protocol.Submit{Receipts: true, Txs: []protocol.Tx{network.Sign(1, 8), input.tx}}).AppendFrame(nil))
	}
	f.Add([]byte{byte(protocol.KindSubmit)})
	f.Add(binary.BigEndian.AppendUint64([]byte{byte(protocol.KindFollow)}, 1<<63))
	f.Add((&protocol.Watch{IDs: []protocol.ID{{}, {255}}}).AppendFrame(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if gateway.NewIntake(server)(frame); backend.open != 0 {
			t.Fatalf("%d tickets are open", backend.open)
		}
	})
}

// Operators read a retried frame at different times, and must still give it one name.
func TestAFrameStaysWholeAsItsTransactionsExpire(t *testing.T) {
	network := gatewaytest.Start(t, nil)
	backend, server := newSink(network)
	began, frame := backend.now, &protocol.Submit{}
	for nonce, life := range []protocol.Stamp{2, 1, 3, 60} {
		frame.Txs = append(frame.Txs, network.SignUntil(uint64(nonce), 8, began+life*protocol.Second))
	}
	// The last is too far ahead for any lane to list.
	for seconds, want := range map[protocol.Stamp][]bool{0: {true, true, true}, 1: {true, false, true}, 3: {false, false, false}, 9: nil} {
		backend.now = began + seconds*protocol.Second + protocol.Second/2
		if gateway.NewIntake(server)(frame.AppendFrame(nil)); !slices.Equal(backend.admitted, want) {
			t.Errorf("after %d.5 s the node got %v, not %v", seconds, backend.admitted, want)
		}
	}
}

func TestAnAdmittedBodyDoesNotKeepItsRefusedFrameAlive(t *testing.T) {
	network := gatewaytest.Start(t, nil)
	backend, server := newSink(network)
	good, foreign := network.Sign(1, 8), network.Sign(2, 4000)
	foreign[2] ^= 1
	frame := (&protocol.Submit{Txs: append(slices.Repeat([]protocol.Tx{foreign}, 250), good)}).AppendFrame(nil)
	handle := gateway.NewIntake(server)
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var kept []protocol.Tx
	before := live()
	for range 40 {
		handle(frame)
		kept = append(kept, backend.kept)
	}
	if grown := live() - before; grown > int64(10*len(frame)) || !slices.Equal(kept[0], good) {
		t.Errorf("%d small bodies hold %d bytes, and the first is %x", len(kept), grown, kept[0])
	}
	runtime.KeepAlive(handle)
}

// BenchmarkIntake measures all that a frame costs between the socket and the node.
func BenchmarkIntake(b *testing.B) {
	network := gatewaytest.Start(b, nil)
	txs := signMany(network, 0, 1<<16, 100)
	for _, size := range []int{1, 16, 256, 4096} {
		var frames [][]byte
		for i := 0; i < len(txs); i += size {
			frames = append(frames, (&protocol.Submit{Txs: txs[i : i+size]}).AppendFrame(nil))
		}
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			_, server := newSink(network)
			handle := gateway.NewIntake(server)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				handle(frames[i%len(frames)])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/tx")
		})
	}
}

// BenchmarkManyStreams has each stream send one transaction at a time and
// wait for its receipt. The clients share this process and its limit on files.
func BenchmarkManyStreams(b *testing.B) {
	streams := min(10_000, int(gateway.ConnectionLimit()/2))
	network := gatewaytest.Start(b, nil)
	network.KeepSealing()
	sessions := make([]*session, streams)
	for i := range sessions {
		sessions[i] = connect(b, network)
	}
	var next atomic.Int64
	var clients sync.WaitGroup
	b.ResetTimer()
	for _, s := range sessions {
		clients.Go(func() {
			for nonce := next.Add(1); nonce <= int64(b.N); nonce = next.Add(1) {
				if err := s.roundTrip(network.Sign(uint64(nonce), 100)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	clients.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "tx/s")
}

// roundTrip does not verify, which would cost far more than the node's work.
func (s *session) roundTrip(tx protocol.Tx) error {
	err := s.socket.Write(s.Context(), websocket.MessageBinary, (&protocol.Submit{Receipts: true, Txs: []protocol.Tx{tx}}).AppendFrame(nil))
	for frame := []byte{0}; err == nil && protocol.FrameKind(frame[0]) != protocol.KindReceipts; {
		if _, frame, err = s.socket.Read(s.Context()); err == nil && protocol.FrameKind(frame[0]) == protocol.KindRefusals {
			err = protocol.Code(frame[len(frame)-1]).Err()
		}
	}
	return err
}
