package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// lossyWaits has a client beside each operator send to all, for a while, and returns how long each call took to be
// final, sorted. A frame is lost with some chance, and then holds its connection up for a round trip.
func (w *world) lossyWaits(length time.Duration, loss float64) (waits []time.Duration) {
	const gap = 2 * ms
	n, sent := len(w.machines), map[protocol.ID]time.Duration{}
	sources, last := make([]pool.Source, n*n), make([]time.Duration, n*n)
	for i := range sources {
		sources[i].Credit = 1 << 20
	}
	for end := w.now + length; w.now < end || len(sent) > 0 && w.now < end+8*second; w.runUntil(w.now + gap) {
		for id, at := range sent {
			if _, done := w.judge.positions[id]; done {
				waits = append(waits, w.now-at)
				delete(sent, id)
			}
		}
		if w.now >= end {
			continue
		}
		item, client := w.fresh(w.MaxExpiry*9/10), w.random.IntN(8)*n/8
		for to, m := range w.machines {
			delay, link := ms, client*n+to
			if to != client {
				delay = w.network.pairs[client][to].delay
			}
			if w.random.Float64() < loss {
				delay = 3*delay + 10*ms
			}
			last[link] = max(last[link], w.now+delay)
			w.after(last[link]-w.now, func() {
				p := m.process
				p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &sources[link], Items: []pool.Item{item}})
			})
		}
		sent[item.ID] = w.now
	}
	slices.Sort(waits)
	return waits
}

func TestStudyLateFrames(t *testing.T) {
	if !*study {
		t.Skip("needs -study")
	}
	for _, loss := range []float64{0, 0.005} {
		w := worldwide(t)
		w.runUntil(3 * second)
		w.lossyWaits(second, 0)
		waits, wanted := w.lossyWaits(8*second, loss), uint64(0)
		for operator := range w.machines {
			wanted += w.status(operator).Counts.Wanted
		}
		t.Logf("loss %v: p50 %v, p90 %v, p99 %v, %d runs wanted", loss, waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)*99/100], wanted)
	}
}
