package replica

import (
	"sync/atomic"

	"tidewater/internal/core/lane"
	"tidewater/internal/net/budget"
	"tidewater/internal/net/peer"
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
	unread         atomic.Int32 // segments that its link has decoded, and Turn has not taken
	answered       uint64       // the number of its last answer that has been read
}

// receive takes a segment in which the link has found what it could.
func (r *Replica) receive(from int, p *lane.Packed) {
	if fork := r.lanes.Conflict(&p.Header, p.Hash); fork != nil {
		r.accuse(fork)
	}
	r.lanes.Note(&p.Header)
	in := &r.inbox.senders[from]
	if !r.lanes.Wanted(&p.Header, p.Hash) {
		// So a lane stays out while it goes on. Only its author's link vouches for entries that are not checked.
		if from == p.Lane && r.out(from) {
			r.chargeEntries(&p.Header, p.Len(), p.Txs)
		}
		return
	}
	if !p.Confirmed() && !in.futile.Left(r.now.Since) {
		return
	}
	if pushed := p.BodyBytes(); pushed > 0 && !in.pushed.Take(pushedRate, r.now.Since, pushed) {
		return // it is fetched again, without them
	}
	if w := (&waiting{Packed: p, since: r.now.Since}); p.Search(r.pool, false) && !p.Unchecked() {
		r.accept(from, w)
	} else {
		r.hold(from, w)
	}
}

// charge blames a peer for work that came to nothing, unless this node is the one that cannot keep up.
func (r *Replica) charge(from, futile int) {
	if !r.trailing() {
		r.inbox.senders[from].futile.Fine(futileRate, r.now.Since, futile)
	}
}

// superseded reports whether a segment has come by another route, or is no longer of use.
func (r *Replica) superseded(from int, w *waiting) bool {
	if r.lanes.Wanted(&w.Header, w.Hash) {
		return false
	}
	if !w.Check() {
		r.charge(from, w.wanted)
	}
	return true
}

// misled drops a segment, and tells its sender to use whole names for a while.
// This node's lag is never the cause, so the sender is fined even while it trails.
func (r *Replica) misled(from int, w *waiting) {
	r.inbox.senders[from].futile.Fine(futileRate, r.now.Since, w.Len()+w.wanted)
	r.counts.Misled++
	r.Env.Send(from, peer.Lane, []byte{tagUnclear})
}

func (r *Replica) accept(from int, w *waiting) {
	s, err := w.Unpack(r.pool.Adopt)
	if err != nil {
		r.misled(from, w)
		return
	}
	if fork := r.lanes.Conflict(&s.Header, s.Hash); fork != nil {
		r.accuse(fork)
	}
	if r.keep(s, false); s.Txs > 0 {
		r.lastWork = r.now.Since
	}
	// What the others make final without this node needs no relay. The sweep takes what is left.
	if s.Lane != r.Self && !r.trailing() {
		r.noteEntries(s.Lane, s.Entries)
	}
}

// keep logs a segment and adds it to its lane. See history.Recorder.Segment for bodies.
func (r *Replica) keep(s *lane.Segment, bodies bool) {
	for i, e := range s.Entries {
		s.WarmAhead(i)
		if run := r.pool.Revive(e.Run); run != e.Run {
			s.Entries[i].Run = run
		}
		if s.ByID { // the own lane may list a run that an earlier release left bare
			r.pool.Identify(s.Entries[i].Run)
		}
	}
	r.recorder.Segment(s, bodies)
	r.lanes.Add(s)
	r.chargeEntries(&s.Header, len(s.Entries), s.Txs)
	r.grown = true
}

func (r *Replica) accuse(f *lane.Fork) {
	if !r.lanes.Accuse(f) {
		return
	}
	r.Logger.Warn("an operator signed two versions of its lane", "operator", f.Low.Lane, "height", f.Low.Height)
	r.recorder.Fork(f)
	r.Env.Send(Everyone, peer.Lane, f.Append([]byte{tagFork}))
	r.grown = true
}

// chaseSegments asks for the segments that the lanes lack, unless they are here and only wait their turn.
func (r *Replica) chaseSegments() {
	if r.joining.active() {
		return
	}
	waited, late := r.waitedFor(), 0
	for l := range r.Genesis.N() {
		if waited[l] > grace || r.inbox.senders[l].unread.Load() > 1 {
			late++
		}
	}
	for _, request := range r.lanes.Requests() {
		l := request.Lane
		// Another copy would lack the same runs. Yet its sender may be lying about them, and a block must not wait for that.
		if waited[l] > 0 && waited[l] < waitAgain && !request.Blocking {
			continue
		}
		// If most lanes are late, so is this operator, and more copies would keep it so. Liars' lanes would fall behind the rest.
		coming := waited[l] > 0 || r.inbox.senders[l].unread.Load() > 0 && r.lanes.Unbroken(l)
		if coming && late > 2*r.Genesis.F() && (r.lanes.Supported()-r.lanes.Frontier(l)).Duration() < waitAgain {
			continue
		}
		r.counts.Requested++
		r.Env.Send(request.Peer, peer.Lane, encodeRequest(request, r.inbox.senders[request.Peer].answered))
	}
}
