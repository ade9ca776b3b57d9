package door_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/tune"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// retail signs bundles like those of workloads/retail.json. One in eight is a maker's, with seven
// calls on average. Of the single calls, a sixth come from new accounts.
type retail struct {
	*rig
	random          *rand.Rand
	makers, traders *rand.Zipf
	signed          uint64
}

func (r *retail) next() (frame []byte, trader uint64) {
	r.signed++
	account, accounts, calls := 1<<20+8*r.traders.Uint64(), uint64(1), make([]protocol.UnsignedCall, 1)
	if r.signed%8 == 0 {
		account, accounts, calls = 8*r.makers.Uint64(), 3, make([]protocol.UnsignedCall, 1+r.random.IntN(13))
	} else if r.signed%6 == 0 {
		account = 1<<30 + 8*r.signed
	}
	for i := range calls {
		size := [...]int{32, 32, 32, 32, 32, 32, 32, 32, 32, 72, 72, 72, 72, 72, 72, 72, 72, 200, 200, 600}[r.random.IntN(20)]
		calls[i] = protocol.UnsignedCall{Key: keyOf(account + r.random.Uint64N(accounts)), Nonce: r.signed<<4 + uint64(i), Payload: make([]byte, size)}
	}
	bundle, err := protocol.SignBundle(r.Genesis.Network(), advice.Expiry(r.clock()+10*protocol.Second, false), protocol.ID{}, calls)
	if err != nil {
		r.Fatal(err)
	}
	return (&protocol.SubmitBundle{Bundle: bundle}).AppendFrame(nil), account / 8
}

// BenchmarkRetail times all from the sockets to the backend, on half a tick of the retail burst at a time.
// Run it with -benchtime 200x. It reports medians, since the first rounds touch the tables' memory.
func BenchmarkRetail(b *testing.B) {
	const round = 2300
	tune.DoorHeap(4 << 30)
	for _, streams := range []uint64{24, 60_000} {
		b.Run(fmt.Sprint(streams), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			r := retail{random: random, makers: rand.NewZipf(random, 1.1, 1, 239), traders: rand.NewZipf(random, 1.05, 1, 1_500_000)}
			r.rig = newRig(b, func(c *door.Config, _ *desk.Config) {
				c.Limits.Checkers, c.Limits.InHand, c.Limits.Sightings = 6, 8192, 1<<21
			})
			r.discard = true
			wires := make([]*wire, streams)
			for i := range wires {
				wires[i] = r.dial(byte(i))
			}
			for some := range slices.Chunk(wires, 1000) {
				r.prove(some...)
			}
			var times []time.Duration
			var frames [round][]byte
			var traders [round]uint64
			for b.Loop() {
				for i := range frames {
					frames[i], traders[i] = r.next()
				}
				began := time.Now()
				for i, frame := range frames {
					wires[traders[i]%streams].Read(frame, r.now)
				}
				r.now += 10 * time.Millisecond
				r.run()
				times = append(times, time.Since(began))
				r.take()
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2])/round, "ns/bundle")
			b.ReportMetric(0, "ns/op")
		})
	}
}
