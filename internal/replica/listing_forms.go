package replica

import (
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
	"tidewater/internal/net/budget"
	"tidewater/internal/set"
)

// A run goes by its short name if the other operators are likely to have it too.
// Otherwise its stubs or its bodies go with the segment, so that nobody's
// ack or vote waits for a fetch.
const (
	// A connection is taken on trust after this many transactions; after many
	// more for a while once another has let the operators down.
	probation     = 64
	waryProbation = 16384
	// Each transaction earns one credit, and costs letDown if peers lack it. So a
	// steady sender is forgiven a stall, when more bytes would only make it worse.
	letDown   = 16
	maxCredit = 1 << 20
	// maxAskedRuns bounds the runs whose askers are counted, at about 60 bytes each. Past it the count starts again.
	maxAskedRuns = 1 << 14
	// maxPushed bounds the bodies in own segments that are not yet acknowledged, and so does bodyRooms times a link's
	// room. More would hold the lane up on a slow link, or at a long tick make a segment too large to send.
	maxPushed = 2 << 20
)

// refsRate is what stubs may cost, in bytes to each peer.
var refsRate = budget.Rate{PerSecond: 1 << 19, Burst: 1 << 18}

// forms is what decides how much the own lane spells out.
type forms struct {
	// A crowd of new connections uses up the ration for probation, and must leave the others.
	refs, probation, push budget.Ration
	forward               budget.Meter
	waryUntil             time.Duration
	askers                map[uint64]set.Set // by the run's number, since askersFrom
	askersFrom            time.Duration
	pushes                fifo.Queue[push]
	pushed                int // the bytes of pushes
}

// push is bodies that go with the own segment after a height.
type push struct {
	after uint64
	bytes int
}

// exclusive reports whether the other operators may well lack a frame.
func (ls *listing) exclusive(a *Arrival, source *pool.Source) bool {
	return a.forward || source.Credit < probation || ls.now.Since < source.PartialUntil
}

func (ls *listing) formFor(a *Arrival, run *pool.Run, source *pool.Source) pool.Form {
	f, now := &ls.forms, ls.now.Since
	switch partial := now < source.PartialUntil; {
	case a.forward && ls.mayPush(run) && f.forward.Take(forwardRate, now, run.BodyBytes()),
		partial && ls.mayPush(run) && f.push.Take(pushRate, now, run.BodyBytes()):
		f.pushes.Push(push{ls.own.writer.Height(), run.BodyBytes()})
		f.pushed += run.BodyBytes()
		return pool.Bodies
	case a.forward, partial:
		return ls.refsWithin(&f.refs, run)
	case source.Credit < probation, now < f.waryUntil && source.Credit < waryProbation:
		return ls.refsWithin(&f.probation, run)
	}
	return pool.Short
}

// mayPush reports whether the slowest link has room for a run's bodies, after those that went with earlier segments.
func (ls *listing) mayPush(run *pool.Run) bool {
	f := &ls.forms
	for f.pushes.First() != nil && f.pushes.First().after < ls.lanes.Backed() {
		f.pushed -= f.pushes.Pop().bytes
	}
	limit := maxPushed
	for to := range ls.Genesis.N() {
		if to != ls.Self && ls.lanes.Silent(to) < maxLag.Duration() {
			limit = min(limit, bodyRooms*ls.exchange.linkRoom(to))
		}
	}
	return f.pushed+run.BodyBytes() <= limit
}

func (ls *listing) refsWithin(ration *budget.Ration, run *pool.Run) pool.Form {
	if ration.Take(refsRate, ls.now.Since, run.StubBytes()) {
		return pool.Stubs
	}
	return pool.Short
}

// asked notes that a peer lacked a run. If more than f do, and too often, the
// connection that brought it is not sending to everyone.
func (ls *listing) asked(run *pool.Run, by int) {
	f, source := &ls.forms, run.Source
	if source == nil {
		return
	}
	if f.askers == nil || len(f.askers) == maxAskedRuns || ls.now.Since > f.askersFrom+suspicion {
		f.askers, f.askersFrom = map[uint64]set.Set{}, ls.now.Since
	}
	before := f.askers[run.Number()]
	if f.askers[run.Number()] = before.Or(set.Of(by)); before.Has(by) || before.Len() != ls.Genesis.F() {
		return
	}
	if source.Credit -= letDown * len(run.Txs); source.Credit < 0 {
		if source.Credit, source.PartialUntil = 0, ls.now.Since+suspicion; run.Form == pool.Short {
			f.waryUntil = ls.now.Since + suspicion
		}
	}
}
