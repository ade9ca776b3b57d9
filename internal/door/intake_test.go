package door_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// A frame that stayed in hand would hold the operator's lane back for ever.
func FuzzNoFrameStaysInHand(f *testing.F) {
	r := newRig(f, nil)
	for _, input := range badInputs(r.sequencer) {
		f.Add((&protocol.Submit{Receipts: true, Txs: []protocol.Tx{r.Sign(1, 8), input.tx}}).AppendFrame(nil))
	}
	f.Add([]byte{byte(protocol.KindSubmit)})
	f.Add(binary.BigEndian.AppendUint64([]byte{byte(protocol.KindFollow)}, 1<<63))
	f.Add((&protocol.Watch{IDs: []protocol.ID{{}, {255}}}).AppendFrame(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		r.TB = t
		w := r.dial(1)
		w.Read(frame, r.now)
		w.Closed(nil)
		r.run()
		if r.now += time.Microsecond; r.take() != r.clock()-1 || len(r.listed) != len(r.drafted) {
			t.Fatal("the lane is held back")
		}
	})
}

// Operators read a retried frame at different times, and must still give it one name.
func TestAFrameStaysWholeAsItsTransactionsExpire(t *testing.T) {
	r := newRig(t, nil)
	var txs []protocol.Tx
	for nonce, life := range []protocol.Stamp{2, 60, 1, 3} { // the second is too far ahead for any lane to list
		txs = append(txs, r.SignUntil(uint64(nonce), 8, r.clock()+life*protocol.Second))
	}
	began := r.now
	for seconds, want := range [][]bool{0: {true, true, true}, 1: {true, false, true}, 2: {false, false, true}, 3: {false, false, false}} {
		r.now = began + time.Duration(seconds)*time.Second + time.Second/2
		r.dial(1).submit(txs...)
		r.run()
		if got := r.admitted(); !slices.Equal(got, want) {
			t.Errorf("after %d.5 s the node got %v, not %v", seconds, got, want)
		}
	}
	r.now += 6 * time.Second
	r.dial(1).submit(txs...)
	if r.run(); len(r.drafted) > 0 {
		t.Error("the node got a frame from which nobody can list anything")
	}
}

func TestAnAdmittedBodyDoesNotKeepItsRefusedFrameAlive(t *testing.T) {
	r := newRig(t, nil)
	good, foreign, expired := r.Sign(1, 8), flipped(r.Sign(2, 4000), 2), r.SignUntil(3, 4000, r.clock()-protocol.Second)
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, refused := range []protocol.Tx{foreign, expired} { // by the door, and by the desk
		frame := append(slices.Repeat([]protocol.Tx{refused}, 250), good)
		var kept []protocol.Tx
		w, before := r.dial(1), live()
		for range 40 {
			w.submit(frame...)
			r.run()
			r.take()
			items := r.drafted[0].Items
			kept, r.drafted, r.listed, w.heard = append(kept, items[len(items)-1].Body.Tx()), nil, nil, nil
		}
		if grown := live() - before; grown > 10<<20 || !slices.Equal(kept[0], good) {
			t.Errorf("%d small bodies hold %d bytes, and the first is %x", len(kept), grown, kept[0])
		}
		runtime.KeepAlive(kept)
	}
}

// BenchmarkIntake measures all that a frame costs between the socket and the backend, from 16,000
// streams at 400,000 transactions a second. It times the signatures alone too, and takes them off.
func BenchmarkIntake(b *testing.B) {
	const round = 1024
	for _, size := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r := newRig(b, func(c *door.Config, _ *desk.Config) { c.Limits.Sightings = 1 << 21 })
			r.discard = true
			wires := make([]*wire, 16_000)
			for i := range wires {
				wires[i] = r.dial(byte(i))
			}
			r.prove(wires...)
			verifier, frames := protocol.NewTxVerifier(r.Genesis.Network()), make([][]byte, round/size)
			var signatures time.Duration
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				b.StopTimer()
				txs := signMany(r.sequencer, i*round, round, 72)
				for at := range frames {
					frames[at] = (&protocol.Submit{Txs: txs[at*size:][:size]}).AppendFrame(frames[at][:0])
				}
				for _, tx := range txs {
					verifier.Add(tx, r.ID(tx))
				}
				began := time.Now()
				verifier.Verify()
				signatures += time.Since(began)
				r.now += round * time.Second / 400_000
				b.StartTimer()
				for at, frame := range frames {
					wires[(i*round+at)*7919%len(wires)].Read(frame, r.now)
				}
				r.run()
				r.take()
			}
			b.ReportMetric(float64(signatures)/float64(b.N*round), "signature-ns/tx")
			b.ReportMetric(float64(b.Elapsed()-signatures)/float64(b.N*round), "other-ns/tx")
		})
	}
}

// BenchmarkManyStreams has each stream send one transaction at a time and
// wait for its receipt. The clients share this process and its limit on files.
func BenchmarkManyStreams(b *testing.B) {
	streams := 5000
	network := doortest.Start(b, nil)
	network.KeepSealing()
	sessions := make([]*session, streams)
	for i := range sessions {
		sessions[i] = connectTo(b, network, "?quiet=1")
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
