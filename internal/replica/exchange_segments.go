package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/net/peer"
)

// A gap in a lane is asked for again and again, of one holder after another, until it closes. A long one takes longer
// to come than that waits, and would come several times over. So it is left to one holder at a time, who sends nothing twice at once.

const (
	// A gap is long if the lane is known to go on for longGap heights past its start.
	longGap = 16
	// A holder has a round trip and carrierPatience. That is all that a liar can hold a lane up for.
	carrierPatience = waitAgain / 2
)

// carrier is the holder that a lane's long gap is left to.
type carrier struct {
	peer  int
	until time.Duration
}

// entrust returns the requests that are worth sending, with each long gap's going to its carrier.
// The round that picks a carrier goes to all of its holders, or a liar could be picked for ever. A silent one is never picked.
func (xc *exchange) entrust(requests []lane.Request) (worthwhile []lane.Request) {
	before, read := xc.carriers, xc.now.Since-xc.unread()
	for _, q := range requests {
		switch latest := xc.lanes.Latest(q.Lane); {
		case latest == nil || latest.Height < q.From+longGap:
		case read < before[q.Lane].until:
			q.Peer = before[q.Lane].peer
		case q.To >= q.From+longGap && xc.speaks(q.Peer):
			xc.carriers[q.Lane] = carrier{q.Peer, xc.now.Since + xc.RoundTrip(q.Peer) + carrierPatience}
		}
		if !slices.Contains(worthwhile, q) {
			worthwhile = append(worthwhile, q)
		}
	}
	return worthwhile
}

// chaseSegments asks for the segments that the lanes lack, unless they are here and only wait to be worked on.
func (xc *exchange) chaseSegments() {
	if xc.state == Joining {
		return
	}
	waited, late := xc.waitedFor(), 0
	for l := range xc.Genesis.N() {
		if waited[l] > grace || xc.inbox.senders[l].unread.Load() > 1 || xc.backedUp(l) {
			late++
		}
	}
	var requests []lane.Request
	for _, request := range xc.lanes.Requests(xc.unread()) {
		l := request.Lane
		// Another copy would lack the same runs. Yet its sender may be lying about them, and a block must not wait for that.
		if waited[l] > 0 && waited[l] < waitAgain && !request.Blocking {
			continue
		}
		// If most lanes are late, so is this operator, and more copies would keep it so. Liars' lanes would fall behind the rest.
		coming := waited[l] > 0 || (xc.inbox.senders[l].unread.Load() > 0 || xc.backedUp(l)) && xc.lanes.Unbroken(l)
		if coming && late > 2*xc.Genesis.F() && (xc.lanes.Supported()-xc.lanes.Frontier(l)).Duration() < waitAgain {
			continue
		}
		requests = append(requests, xc.inbox.beforeWaiting(request))
	}
	for _, request := range xc.entrust(requests) {
		xc.counts.Requested++
		xc.Env.Send(request.Peer, peer.Lane, encodeRequest(request, xc.inbox.senders[request.Peer].answered))
	}
}
