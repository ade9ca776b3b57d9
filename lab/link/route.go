package link

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/lab/workload"
)

const (
	packetBytes = 1448 // TCP's payload at an MTU of 1500
	// maxResends keeps a link that loses everything from looping: it then delivers after this many round trips.
	maxResends = 10_000
)

// route is one direction of a link: a pure model of when bytes sent at some time arrive.
type route struct {
	roundTrip time.Duration
	jitter    time.Duration // one way
	loss      float64
	events    []workload.NetworkEvent
	cuts      []workload.Period
}

func newRoute(w *workload.Workload, from, to end) route {
	r := route{roundTrip: w.RoundTrip(from.site, to.site)}
	if from.site != to.site {
		r.jitter, r.loss = w.Jitter.Duration()/2, w.LossPercent/100
		for _, event := range w.NetworkEvents {
			if slices.Contains(event.Sites, w.Sites[from.site].Name) || slices.Contains(event.Sites, w.Sites[to.site].Name) {
				r.events = append(r.events, event)
			}
		}
	}
	if from.operator == client || to.operator == client {
		return r
	}
	for _, fault := range w.Faults {
		if fault.Kind == workload.Partition &&
			(cuts(fault, from.operator, to.operator) || !fault.OneWay && cuts(fault, to.operator, from.operator)) {
			r.cuts = append(r.cuts, fault.Period)
		}
	}
	return r
}

func cuts(partition workload.Fault, from, to int) bool {
	return partition.Hits(from) && !partition.Hits(to) && (len(partition.Others) == 0 || slices.Contains(partition.Others, to))
}

// arrival is when size bytes sent at the given time reach the other end, if nothing ahead of them is later.
// Like TCP, the link loses nothing for good: a lost packet costs a round trip, and a partition lasts until it heals.
func (r *route) arrival(sent time.Duration, size int, random *rand.Rand) time.Duration {
	packets := (size + packetBytes - 1) / packetBytes
	for resends := 0; ; resends++ {
		sent = r.healed(sent)
		roundTrip, loss := r.conditions(sent)
		if loss > 0 && packets > 1 {
			loss = 1 - math.Pow(1-loss, float64(packets))
		}
		if loss == 0 || resends == maxResends || random.Float64() >= loss {
			return sent + roundTrip/2 + time.Duration(random.Float64()*float64(r.jitter))
		}
		sent += roundTrip + r.jitter + time.Millisecond
		packets = 1
	}
}

func (r *route) healed(t time.Duration) time.Duration {
	for i := 0; i < len(r.cuts); i++ {
		if r.cuts[i].Covers(t) {
			t, i = r.cuts[i].End(), -1
		}
	}
	return t
}

func (r *route) conditions(t time.Duration) (roundTrip time.Duration, loss float64) {
	roundTrip, loss = r.roundTrip, r.loss
	for i := range r.events {
		if event := &r.events[i]; event.Covers(t) {
			roundTrip += event.AddRTT.Duration()
			loss = 1 - (1-loss)*(1-event.LossPercent/100)
		}
	}
	return roundTrip, loss
}

// Path is both directions between the clients at a site and an operator, for those who delay their own bytes.
// The zero Path has no delay.
type Path struct{ route route }

// ClientPath returns the map's path.
func ClientPath(w *workload.Workload, site, operator int) Path {
	return Path{newRoute(w, end{site, client}, end{w.SiteOf(operator), operator})}
}

// Arrival is when size bytes sent at the given time reach the other end, if nothing ahead of them is later.
func (p *Path) Arrival(sent time.Duration, size int, random *rand.Rand) time.Duration {
	return p.route.arrival(sent, size, random)
}

// Detour is how much longer than the map's one client's path to an operator is, each way. It lasts for the whole run,
// and is drawn afresh for each pair, so no two clients reach the operators in quite the same order.
func Detour(w *workload.Workload, client, operator int) time.Duration {
	lot := rand.New(rand.NewPCG(uint64(w.Seed)+uint64(client)*0x9e3779b97f4a7c15, uint64(operator)*0xbf58476d1ce4e5b9)).Float64()
	return time.Duration(lot * float64(w.Detour.Duration()) / 2)
}
