package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// session is a client's connections to all operators.
type session struct {
	site   int
	detour [21]time.Duration
	clear  [21]time.Duration // when what it has sent so far has arrived
}

// crowdWaits has sessions round the world send a transaction each millisecond between them, and returns how long each took, sorted.
// Each connection has a detour, and loses a packet about once in ten seconds, which holds up the rest for a round trip.
func (w *world) crowdWaits(load *workload.Workload, length, detour time.Duration, seed uint64) (waits []time.Duration) {
	random, succession := rand.New(rand.NewPCG(seed, 1)), load.Succession()
	var sessions []*session
	for site, weight := range load.Sites.Weights(load.Makers.Sites) {
		for range int(weight*16 + 0.5) {
			s := &session{site: site}
			for i := range s.detour {
				s.detour[i] = time.Duration(random.Int64N(int64(detour)))
			}
			sessions = append(sessions, s)
		}
	}
	sent := map[protocol.ID]time.Duration{}
	for end := w.now + length; w.now < end || len(sent) > 0 && w.now < end+4*second; w.runUntil(w.now + ms) {
		for id, at := range sent {
			if _, done := w.judge.positions[id]; done {
				waits = append(waits, w.now-at)
				delete(sent, id)
			}
		}
		if w.now >= end {
			continue
		}
		s, item := sessions[random.IntN(len(sessions))], w.fresh(5*second)
		sent[item.ID] = w.now
		for i, m := range w.machines {
			trip := load.RoundTrip(s.site, load.SiteOf(succession[slices.Index(w.genesis.Leaders, i)]))
			delay := trip/2 + s.detour[i]
			if random.IntN(10_000/len(sessions)) == 0 {
				delay += trip
			}
			if s.clear[i] = max(s.clear[i], w.now+delay); m.process != nil {
				p := m.process
				p.after(s.clear[i]-w.now, func() {
					p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &pool.Source{Credit: 1 << 20}, Items: []pool.Item{item}})
					p.post(func() {})
				})
			}
		}
	}
	slices.Sort(waits)
	return waits
}

func TestStudyOfTheCrowdsWait(t *testing.T) {
	if !*study {
		t.Skip("needs -study")
	}
	load, err := workload.Load("../../workloads/world.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, dead := range [][]int{nil, {1, 5, 9, 14, 18}} {
		for _, detour := range []time.Duration{20 * ms, 60 * ms} {
			var waits []time.Duration
			for seed := range uint64(2) {
				w := worldwide(t)
				w.runUntil(2 * second)
				for _, operator := range dead {
					w.machines[w.genesis.Leaders[slices.Index(load.Succession(), operator)]].end(Kill, time.Hour)
				}
				w.waits(2 * second)
				waits = append(waits, w.crowdWaits(load, 5*second, detour, seed)...)
			}
			slices.Sort(waits)
			t.Logf("%d dead, detours of up to %v: p50 %v, p90 %v, p99 %v of %d", len(dead), detour, waits[len(waits)/2], waits[len(waits)*9/10], waits[len(waits)*99/100], len(waits))
		}
	}
}
