package audit

import (
	"slices"
	"sort"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/order"
	"tidewater/protocol"
)

const (
	// maxHeaders bounds the headers that are kept of each lane. At the default tick they span 20 s, and 4 s are needed.
	maxHeaders = 1024
	// A distance is the median of distanceSamples. An ack that is staleAck old says nothing of distance.
	distanceSamples = 15
	staleAck        = protocol.Second
)

// header is what one segment says of its author's progress.
type header struct {
	height   uint64
	frontier protocol.Stamp
	acks     []uint64
	lists    bool
}

// headers holds the latest of each lane. Clients have no say in an ack, so acks tell how far
// apart the operators are, and what each knew when.
type headers [][]header

func (h headers) note(seat int, s *lane.Segment) {
	kept := h[seat]
	if len(kept) > 0 && s.Frontier < kept[len(kept)-1].frontier {
		return // a frontier never falls, whatever a liar signs
	}
	h[seat] = append(kept[max(len(kept)+1-maxHeaders, 0):], header{s.Height, s.Frontier, s.Acks, s.Entries.Len() > 0})
}

// since returns a lane's headers from the one that covers a stamp.
func (h headers) since(seat int, at protocol.Stamp) []header {
	return h[seat][sort.Search(len(h[seat]), func(i int) bool { return h[seat][i].frontier >= at }):]
}

// distances gives, for each two operators, at least the time that a message takes between them during
// the window from a time on, or order.Missing. The mean of both ways is free of their clocks' errors.
func (h headers) distances(from protocol.Stamp) [][]protocol.Stamp {
	d := make([][]protocol.Stamp, len(h))
	for i := range d {
		d[i] = make([]protocol.Stamp, len(h))
		for j := range i {
			there, back := h.ackDelay(i, j, from), h.ackDelay(j, i, from)
			if d[i][j] = min(there, back); max(there, back) != order.Missing {
				d[i][j] = (there + back) / 2
			}
			d[i][j] = max(d[i][j], 0)
			d[j][i] = d[i][j]
		}
	}
	return d
}

// ackDelay is how far one lane's frontier is usually past the last that it acknowledges of another.
func (h headers) ackDelay(seat, other int, from protocol.Stamp) protocol.Stamp {
	delays := make([]protocol.Stamp, 0, distanceSamples)
	for sample := range protocol.Stamp(distanceSamples) {
		own := h.since(seat, from+sample*window/distanceSamples)
		if len(own) == 0 {
			break
		}
		at := sort.Search(len(h[other]), func(i int) bool { return h[other][i].height >= own[0].acks[other] })
		if at < len(h[other]) && h[other][at].height == own[0].acks[other] {
			if delay := own[0].frontier - h[other][at].frontier; max(delay, -delay) < staleAck {
				delays = append(delays, delay)
			}
		}
	}
	if len(delays) == 0 {
		return order.Missing
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

// heard counts the lanes whose reports of a transaction one lane had acknowledged by a time.
func (h headers) heard(seat int, by protocol.Stamp, stamps []protocol.Stamp) (count int) {
	before := h[seat][:len(h[seat])-len(h.since(seat, by))]
	for other, at := range stamps {
		if listing := h.since(other, at); len(before) > 0 && len(listing) > 0 && before[len(before)-1].acks[other] >= listing[0].height {
			count++
		}
	}
	return count
}

// longestSilence is the longest that a lane listed nothing between two times.
func (h headers) longestSilence(seat int, from, to protocol.Stamp) (longest protocol.Stamp) {
	for _, s := range h.since(seat, from) {
		if s.frontier >= to {
			break
		}
		if s.lists {
			longest, from = max(longest, s.frontier-from), s.frontier
		}
	}
	return max(longest, to-from)
}
