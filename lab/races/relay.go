package main

import (
	"slices"

	"tidewater/internal/core/order/lanesim"
	"tidewater/protocol"
)

const (
	n = lanesim.Lanes
	f = n / 4
)

// times has one for each lane, in milliseconds.
type times = lanesim.Arrivals

func milliseconds(s protocol.Stamp) float64 { return float64(s) / float64(protocol.Millisecond) }

// broadcast is what the lanes see of a send from a site at time zero, with no noise.
func broadcast(site int) (t times) {
	for lane := range t {
		t[lane] = milliseconds(lanesim.Delay(site, lane))
	}
	return t
}

func later(t times, by float64) times {
	for lane := range t {
		t[lane] += by
	}
	return t
}

func with(t times, lanes []int, at float64) times {
	for _, lane := range lanes {
		t[lane] = at
	}
	return t
}

// nth is the k-th lowest, from 1.
func nth(t times, k int) float64 {
	slices.Sort(t[:])
	return t[k-1]
}

// A hop is how long after one honest operator another has listed a transaction: a wait, and so many
// times the delay between them.
type hop struct{ wait, trips float64 }

// fetched is the product's relay: a tick, a wait for the client's own copy, and a fetch of the body.
var fetched = hop{25, 3}

// relays limits how far a client can stagger its sends. It has the quickest way from each honest lane to each other.
type relays [n]times

func relaysAmong(honest []int, h hop) *relays {
	var r relays
	for from := range r {
		for to, delay := range broadcast(lanesim.Site(from)) {
			if from != to {
				r[from][to] = h.wait + h.trips*delay
			}
		}
	}
	for _, via := range honest {
		for from := range r {
			for to := range r {
				r[from][to] = min(r[from][to], r[from][via]+r[via][to])
			}
		}
	}
	return &r
}

// overtake lets relays come before the client's own sends.
func (r *relays) overtake(t *times, honest []int) {
	for _, from := range honest {
		for _, to := range honest {
			t[to] = min(t[to], t[from]+r[from][to])
		}
	}
}
