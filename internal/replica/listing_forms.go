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
	// Trust begins only a trial later, and a trial after a suspicion, since peers take that long to say what they lacked.
	trial = time.Second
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
	*common
	exchange exchangeForListing
	own      *ownLane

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
func (fm *forms) exclusive(a *Arrival, source *pool.Source) bool {
	return a.forward || source.Credit < probation || fm.now.Since < source.PartialUntil
}

// formFor charges the rations only for what the lane will list of a frame. The rest has been paid for by nobody.
func (fm *forms) formFor(a *Arrival, run *pool.Run, source *pool.Source) pool.Form {
	fresh, bytes := 0, 0
	for i, tx := range run.Txs {
		if a.admitted(i) && unlisted(tx) {
			fresh, bytes = fresh+1, bytes+len(tx.Body)
		}
	}
	if fresh == 0 {
		return pool.Short
	}
	stubs := run.StubBytes() * fresh / len(run.Txs)
	if a.refused == nil && fm.own.listsWhole(run, fresh, a.Stamp) {
		bytes, stubs = run.BodyBytes(), run.StubBytes()
	}
	return fm.formWithin(a, run, source, bytes, stubs)
}

// formWithin is formFor, given the bytes of the bodies and of the stubs that the lane will list.
func (fm *forms) formWithin(a *Arrival, run *pool.Run, source *pool.Source, bytes, stubs int) pool.Form {
	now := fm.now.Since
	switch partial := now < source.PartialUntil; {
	case a.forward && fm.mayPush(bytes) && fm.forward.Take(forwardRate, now, bytes),
		partial && fm.mayPush(bytes) && fm.push.Take(pushRate, now, bytes):
		fm.pushes.Push(push{fm.own.writer.Height(), bytes})
		fm.pushed += bytes
		fm.sharePasses(run)
		return pool.Bodies
	case a.forward, partial, now < source.TrustedFrom:
		return fm.refsWithin(&fm.refs, stubs)
	case source.Credit < probation, now < fm.waryUntil && source.Credit < waryProbation:
		return fm.refsWithin(&fm.probation, stubs)
	}
	return pool.Short
}

// sharePasses is for a run that peers get from this operator, and not from its client. They relay it only if they have its passes.
func (fm *forms) sharePasses(run *pool.Run) {
	for _, tx := range run.Txs {
		if fm.Passes != nil && tx.Body != nil {
			fm.Passes.Share(tx.Body)
		}
	}
}

// credit notes that the own lane has listed so many of a connection's transactions.
func (fm *forms) credit(source *pool.Source, listed int) {
	if source.Credit < probation && source.Credit+listed >= probation {
		source.TrustedFrom = max(source.TrustedFrom, fm.now.Since+trial)
	}
	source.Credit = min(source.Credit+listed, maxCredit)
}

// mayPush reports whether the slowest link has room for so many bytes of bodies, after those that went with earlier segments.
func (fm *forms) mayPush(bytes int) bool {
	for fm.pushes.First() != nil && fm.pushes.First().after < fm.lanes.Backed() {
		fm.pushed -= fm.pushes.Pop().bytes
	}
	limit := maxPushed
	for to := range fm.Genesis.N() {
		if to != fm.Self && fm.lanes.Silent(to) < maxLag.Duration() {
			limit = min(limit, bodyRooms*fm.exchange.linkRoom(to))
		}
	}
	return fm.pushed+bytes <= limit
}

func (fm *forms) refsWithin(ration *budget.Ration, bytes int) pool.Form {
	if ration.Take(refsRate, fm.now.Since, bytes) {
		return pool.Stubs
	}
	return pool.Short
}

// asked notes that a peer lacked a run. If more than f do, and too often, the
// connection that brought it is not sending to everyone.
func (fm *forms) asked(run *pool.Run, by int) {
	source := run.Source
	if source == nil {
		return
	}
	if fm.askers == nil || len(fm.askers) == maxAskedRuns || fm.now.Since > fm.askersFrom+suspicion {
		fm.askers, fm.askersFrom = map[uint64]set.Set{}, fm.now.Since
	}
	before := fm.askers[run.Number()]
	if fm.askers[run.Number()] = before.Or(set.Of(by)); before.Has(by) || before.Len() != fm.Genesis.F() {
		return
	}
	fm.sharePasses(run)
	if source.Credit -= letDown * len(run.Txs); source.Credit < 0 {
		source.Credit, source.PartialUntil, source.TrustedFrom = 0, fm.now.Since+suspicion, fm.now.Since+suspicion+trial
		if run.Form == pool.Short {
			fm.waryUntil = fm.now.Since + suspicion
		}
	}
}
