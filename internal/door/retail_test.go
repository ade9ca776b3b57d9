package door_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// retailFrames signs bundles like those of workloads/retail.json, and gives each a stream by its account.
// One in eight is a maker's, with seven calls on average. Of the single calls, a sixth come from new accounts.
func retailFrames(r *rig, count, streams int) (frames [][]byte, senders []int) {
	random := rand.New(rand.NewPCG(1, 2))
	makers, traders := rand.NewZipf(random, 1.1, 1, 239), rand.NewZipf(random, 1.05, 1, 1_500_000)
	for i := range uint64(count) {
		account, accounts, calls := 1<<20+traders.Uint64(), uint64(1), make([]protocol.UnsignedCall, 1)
		if i%8 == 0 {
			account, accounts, calls = 8*makers.Uint64(), 3, make([]protocol.UnsignedCall, 1+random.IntN(13))
		} else if i%6 == 0 {
			account = 1<<30 + i
		}
		for at := range calls {
			size := [...]int{32, 32, 32, 32, 32, 32, 32, 32, 32, 72, 72, 72, 72, 72, 72, 72, 72, 200, 200, 600}[random.IntN(20)]
			calls[at] = protocol.UnsignedCall{Key: keyOf(account + random.Uint64N(accounts)), Nonce: i<<4 + uint64(at), Payload: make([]byte, size)}
		}
		bundle, err := protocol.SignBundle(r.Genesis.Network(), advice.Expiry(r.clock()+10*protocol.Second, false), protocol.ID{}, calls)
		if err != nil {
			r.Fatal(err)
		}
		frames, senders = append(frames, (&protocol.SubmitBundle{Bundle: bundle}).AppendFrame(nil)), append(senders, int(account/8)%streams)
	}
	return frames, senders
}

// BenchmarkRetail times the checkers and the desk on the retail burst, with half a tick's frames in each cut.
func BenchmarkRetail(b *testing.B) {
	const cut, cuts, streams = 2300, 50, 240
	var frames [][]byte
	var senders []int
	var spent time.Duration
	for b.Loop() {
		r := newRig(b, func(c *door.Config, _ *desk.Config) {
			c.Limits.Checkers, c.Limits.InHand, c.Limits.Sightings = 6, 8192, 1<<21
		})
		if r.discard = true; frames == nil {
			frames, senders = retailFrames(r, cut*cuts, streams)
		}
		wires := make([]*wire, streams)
		for i := range wires {
			wires[i] = r.dial(byte(i))
		}
		r.prove(wires...)
		for i, frame := range frames {
			if wires[senders[i]].Read(frame, r.now); i%cut == cut-1 {
				r.now += 10 * time.Millisecond
				began := time.Now()
				r.run()
				spent += time.Since(began)
				r.take()
			}
		}
	}
	b.ReportMetric(float64(spent)/float64(b.N*len(frames)), "ns/bundle")
	b.ReportMetric(0, "ns/op")
}
