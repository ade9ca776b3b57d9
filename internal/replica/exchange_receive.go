package replica

import (
	"slices"
	"sync/atomic"

	"tidewater/internal/core/lane"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// futileRate bounds the entries that a peer has this node look up, and the transactions that it has it
// fetch, for segments that come to nothing. Those that are stored are bounded by the limits on lanes.
var futileRate = budget.Rate{PerSecond: 1 << 17, Burst: 1 << 18}

// pushedRate bounds the bytes of the bodies that come in a peer's segments, at twice what an honest one may send.
var pushedRate = budget.Rate{PerSecond: 2 * (pushRate.PerSecond + forwardRate.PerSecond), Burst: 32 << 20}

// sender is what one peer's segments cost.
type sender struct {
	waiting, bytes int
	futile, pushed budget.Meter
	reading        reading
	unread         atomic.Int32 // segments that its link has decoded, and Pass has not taken
	heard          atomic.Int64 // the frontier of the last of its own that its link has read
	answered       uint64       // the number of its last answer that has been read
	ignored        atomic.Bool  // its lane is out, and its last segment was not wanted
}

// receive takes a segment in which the link has found what it could, if it has guessed at all.
func (xc *exchange) receive(from int, p *lane.Packed, guessed bool) {
	if xc.noteMarker(from, &p.Header); xc.lanes.Premature(&p.Header) {
		return
	}
	if fork := xc.lanes.Conflict(&p.Header, p.Hash); fork != nil {
		xc.accuse(fork)
	}
	if xc.lanes.Note(&p.Header); from == p.Lane {
		xc.noteRead(from, p.Frontier)
		xc.doors.units[from] += float64(p.Txs)
	}
	in := &xc.inbox.senders[from]
	wanted := xc.lanes.Wanted(&p.Header, p.Hash)
	ignored := !wanted && from == p.Lane && xc.out(from)
	in.ignored.Store(ignored)
	if ignored {
		// Charge ignored segments too, so that a lane stays out while it keeps
		// flooding. Unchecked entries count only if they came from their author.
		xc.listing.chargeEntries(&p.Header, p.Len(), p.Txs)
	}
	if !wanted || xc.skips(&p.Header) {
		return
	}
	if !guessed {
		p.Guess(xc.pool, nil)
	}
	if !p.Confirmed() && !in.futile.Left(xc.now.Since) {
		return
	}
	if pushed := p.BodyBytes(); pushed > 0 && !in.pushed.Take(pushedRate, xc.now.Since, pushed) {
		return // it is fetched again, without them
	}
	w := &waiting{Packed: p, since: xc.now.Since}
	if finding := p.Search(xc.pool); finding == lane.Complete {
		xc.accept(from, w)
	} else if xc.hold(from, w) && finding == lane.Laborious {
		xc.guessOn(w)
	}
}

// heard returns how far a peer's link has read its lane.
func (xc *exchange) heard(from int) protocol.Stamp {
	return protocol.Stamp(xc.inbox.senders[from].heard.Load())
}

// slowestLane counts no lane that is later than a door can make it.
func (xc *exchange) slowestLane() protocol.Stamp {
	var heard [protocol.MaxOperators]protocol.Stamp
	n, f := xc.Genesis.N(), xc.Genesis.F()
	for l := range n {
		heard[l] = xc.heard(l)
	}
	heard[xc.Self] = xc.now.trueClock()
	slices.Sort(heard[:n])
	for _, frontier := range heard[:f] {
		if behind := heard[f] - frontier; behind.Duration() <= doorsPatience+nearHead {
			return behind
		}
	}
	return 0
}

// skips reports whether the checkpoint that is being taken covers a segment. It is safe from any goroutine.
func (xc *exchange) skips(h *lane.Header) bool { return int64(h.Frontier) < xc.skipped[h.Lane].Load() }

// charge blames a peer for work that came to nothing, unless this node is the one that cannot keep up.
func (xc *exchange) charge(from, futile int) {
	if !xc.state.leftBehind() {
		xc.inbox.senders[from].futile.Fine(futileRate, xc.now.Since, futile)
	}
}

// superseded reports whether a segment has come by another route, or is no longer of use.
func (xc *exchange) superseded(from int, w *waiting) bool {
	if xc.lanes.Wanted(&w.Header, w.Hash) {
		return false
	}
	if !w.Check() {
		xc.charge(from, w.wanted)
	}
	return true
}

// accept stores a segment, and returns how many of its runs that has had to load.
func (xc *exchange) accept(from int, w *waiting) (loaded int) {
	s, err := w.Unpack(xc.pool.Adopt)
	if err != nil {
		xc.misled(from, w)
		return 0
	}
	if fork := xc.lanes.Conflict(&s.Header, s.Hash); fork != nil {
		xc.accuse(fork)
	}
	triage := s.Triage
	loaded = xc.keep(s, false)
	xc.listing.chargeEntries(&s.Header, s.Entries.Len(), s.Txs)
	if s.Txs > 0 {
		xc.lastWork = xc.now.Since
	}
	if from == s.Lane {
		xc.passOn(s)
	}
	// What the others make final without this node needs no relay. The sweep takes what is left.
	if s.Lane != xc.Self && !xc.state.leftBehind() && !xc.parked {
		unsated := triage.Unsated(&s.Entries)
		xc.listing.noteEntries(s.Lane, unsated)
		loaded = max(loaded, len(unsated))
	}
	return loaded
}

func (xc *exchange) accuse(f *lane.Fork) {
	if xc.lanes.Premature(&f.Low) || xc.lanes.Premature(&f.High) || !xc.lanes.Accuse(f) {
		return
	}
	xc.Logger.Warn("an operator signed two versions of its lane", "operator", f.Low.Lane, "height", f.Low.Height)
	xc.recorder.Fork(f)
	xc.Env.Send(Everyone, peer.Lane, f.Append([]byte{tagFork}))
	xc.grown = true
}
