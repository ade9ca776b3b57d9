package load

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/lab/workload"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// spamQueue is how many frames wait for an operator that has stopped reading. The rest are not sent to it.
const spamQueue = 16

// spammers plays clients that send well-signed bundles under fresh keys, and heed nothing. They take turns to send
// bundles of one, four and sixteen calls, and every other one marks them urgent. Their calls are in no record.
func (g *Generator) spammers(index int, fault workload.ClientFault) []job {
	return []job{func(ctx context.Context) error {
		ctx, cancel := context.WithDeadline(ctx, g.clock.Wall(fault.End()))
		defer cancel()
		var all sync.WaitGroup
		var written atomic.Int64
		number := 0
		for _, site := range g.plan.Clients(index, workload.Period{At: fault.At}, fault.Count) {
			own := number*g.Part.Count + g.Part.Index
			number++
			queues := make([]chan []byte, g.w.Operators)
			for operator := range queues {
				queues[operator] = make(chan []byte, spamQueue)
				all.Go(func() { g.writeSpam(ctx, fault, site, operator, queues[operator], &written) })
			}
			all.Go(func() { g.signSpam(ctx, fault, own, uint64(index), queues) })
		}
		all.Wait()
		g.book.note(fmt.Sprintf("spam: client_faults[%d] got %.1f MB a second into its links to each operator", index, float64(written.Load())/1e6/float64(fault.For)/float64(g.w.Operators)))
		return nil
	}}
}

func (g *Generator) signSpam(ctx context.Context, fault workload.ClientFault, number int, index uint64, queues []chan []byte) {
	calls, noise := 1<<(number%3*2), g.Scene.Noise("spam", index, uint64(number))
	gap := time.Duration(float64(calls*fault.Count) / fault.TxPerS * float64(time.Second))
	for sent, at := 0, fault.Start(); g.clock.SleepUntil(ctx, at) && ctx.Err() == nil; sent, at = sent+1, at+gap {
		targets := queues
		if fault.Apart {
			targets = queues[sent%len(queues):][:1]
		}
		if !hasRoom(targets) {
			continue
		}
		expiry := advice.Expiry(protocol.StampOf(time.Now().Add(g.Scene.Genesis.Params.UsualLifetime())), number%2 == 1)
		bundle, err := g.Scene.SpamBundle(calls, int(fault.Payload), expiry, noise)
		if err != nil {
			g.book.fail("spam: " + err.Error())
			return
		}
		frame := (&protocol.SubmitBundle{Bundle: bundle}).AppendFrame(nil)
		for _, queue := range targets {
			select {
			case queue <- frame:
			default:
			}
		}
	}
}

func hasRoom(queues []chan []byte) bool {
	for _, queue := range queues {
		if len(queue) < cap(queue) {
			return true
		}
	}
	return false
}

// writeSpam connects again whenever it is thrown out, and as often as the fault says.
func (g *Generator) writeSpam(ctx context.Context, fault workload.ClientFault, site, operator int, queue <-chan []byte, written *atomic.Int64) {
	for next := fault.Start(); g.clock.SleepUntil(ctx, next) && ctx.Err() == nil; next = g.clock.Now() + 50*time.Millisecond {
		ctx, leave := context.WithTimeout(ctx, cmp.Or(fault.Every, fault.For).Duration())
		s, err := g.openSocket(ctx, site, operator)
		if err != nil {
			leave()
			continue
		}
		var reading sync.WaitGroup
		reading.Go(s.discard)
		for err == nil {
			select {
			case frame := <-queue:
				err = s.write(frame)
				written.Add(int64(len(frame)))
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		leave()
		s.close()
		reading.Wait()
	}
}
