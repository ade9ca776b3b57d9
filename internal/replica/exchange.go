package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/fetch"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// exchange moves segments and runs between operators. It stores peers' segments
// once it has the runs that they name, fetches what is lacking, and serves what peers lack.
type exchange struct {
	*common
	listing   listingForExchange
	execution executionForExchange

	inbox    inbox
	wants    wants
	detour   detour
	doors    doors
	carriers [protocol.MaxOperators]carrier // by lane
	served   [protocol.MaxOperators]budget.Meter
	outlets  [protocol.MaxOperators]outlet
	// skipped has the frontier below which each lane's segments are not worth reading, or zero. Links read it.
	skipped [protocol.MaxOperators]atomic.Int64
	// namedUntil is how long each peer gets whole names, since short ones have misled it.
	namedUntil [protocol.MaxOperators]time.Duration
}

func (xc *exchange) open(c *common, listing listingForExchange, execution executionForExchange) {
	xc.common, xc.listing, xc.execution = c, listing, execution
	xc.inbox.senders = make([]sender, c.Genesis.N())
	xc.wants.Fetcher = fetch.New[lack](fetch.Config{Operators: c.Genesis.N(), Self: c.Self, RoundTrip: c.RoundTrip, Grade: c.standing.Grade})
}

// connected starts afresh with a peer whose link for lanes has come up.
func (xc *exchange) connected(operator int) {
	in := &xc.inbox.senders[operator]
	xc.outlets[operator], in.answered, in.reading = outlet{}, 0, reading{opened: xc.now.Since}
	for _, f := range xc.lanes.Forks() {
		xc.Env.Send(operator, peer.Lane, f.Append([]byte{tagFork}))
	}
}

func (xc *exchange) broadcast(s *lane.Segment) {
	pack := func(least pool.Form) []byte {
		b := append(make([]byte, 0, 320+10*s.Entries.Len()), TagSegment)
		room := maxParcel
		return s.Pack(b, func(i int) pool.Form {
			run := s.Entries.Run(i)
			if run.Form == pool.Bodies {
				if room -= run.BodyBytes(); room < 0 {
					return pool.Stubs
				}
			}
			return max(run.Form, least)
		})
	}
	short, namedUntil := pack(pool.Short), xc.namedUntil[:xc.Genesis.N()]
	misled := func(until time.Duration) bool { return xc.now.Since < until }
	if !slices.ContainsFunc(namedUntil, misled) {
		xc.sendSynced(Everyone, peer.Lane, short)
	} else {
		named := pack(pool.Named)
		for to, until := range namedUntil {
			if misled(until) {
				xc.sendSynced(to, peer.Lane, named)
			} else if to != xc.Self {
				xc.sendSynced(to, peer.Lane, short)
			}
		}
	}
}
