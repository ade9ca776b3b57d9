package replica

import (
	"slices"
	"time"

	"tidewater/internal/lane"
	"tidewater/internal/ledger"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// Arrival is a client frame, or a part of a long one.
type Arrival struct {
	Stamp  protocol.Stamp
	Source *pool.Source
	// Forward says that the client did not send it to the other operators.
	Forward bool
	Run     pool.Mention // with its bodies
	// Refused marks transactions that are only held, in case a peer lists them.
	// Verified marks those whose signature was checked at the door. Either may be nil.
	Refused, Verified []bool
	// Client may be nil.
	Client Client
}

// Client is told of the transactions that the door admitted and the lane could not
// take. Refuse must not block.
type Client interface{ Refuse([]protocol.Refusal) }

func (a *Arrival) admitted(i int) bool { return a.Refused == nil || !a.Refused[i] }

func (a *Arrival) mostlyRefused() bool {
	count := 0
	for _, refused := range a.Refused {
		if refused {
			count++
		}
	}
	return 2*count > len(a.Refused)
}

// A run goes by its short name if the other operators surely have it too.
// Otherwise its references or its bodies go with the segment, so that nobody's
// ack or vote waits for a fetch.
const (
	// A connection is taken on trust after this many transactions; after many
	// more for a while once a trusted one has let the others down.
	probation     = 64
	waryProbation = 16384
	suspicion     = 5 * time.Second
	// Each transaction earns one credit, and costs letDown if peers lack it. So a
	// steady sender is forgiven a stall, when more bytes would only make it worse.
	letDown   = 16
	maxCredit = 1 << 20
)

// What the longer forms may cost, in bytes to each peer.
var (
	refsAllowance    = allowance{perSecond: 1 << 19, burst: 1 << 18}
	pushAllowance    = allowance{perSecond: 1 << 20, burst: 1 << 19}
	forwardAllowance = allowance{perSecond: 8 << 20, burst: 4 << 20}
)

// ownLane is the state of this operator's reports.
type ownLane struct {
	writer      *lane.Writer
	mustRestart bool          // before the next segment
	rejoined    bool          // the peers have confirmed that it is safe to sign
	stale       bool          // they proved the disk stale, and it has no vote yet
	lonely      int           // its pending references that f or fewer lanes list, as of the last block
	room        int           // how many more transactions it may list: see noteRoom
	granted     int           // the room that the last final block left it
	sealed      time.Duration // when the last segment was due

	refs, push ration
	forward    bucket
	waryUntil  time.Duration
	namedUntil []time.Duration // by peer: short names have misled it
}

// reporting says whether the lane may grow.
func (r *Replica) reporting() bool { return r.mayList() && r.own.room > r.reserve() }

func (r *Replica) mayList() bool { return r.maySign() && !r.lanes.Full() }

// maySign says whether the lane may have another segment. A stale node waits until
// it may vote again: if it was started on the wrong disk by mistake, the right one
// then still holds all that it has signed.
func (r *Replica) maySign() bool {
	return r.own.rejoined && !r.own.stale && r.now.InStep && !r.joining.active()
}

func (r *Replica) admit(a *Arrival) {
	var run *pool.Run
	if a.mostlyRefused() {
		run = r.pool.Shelve(a.Run)
	} else {
		run = r.pool.Resolve(a.Run)
	}
	frame, wanted := run, a.admitted
	if frame.Shelved() {
		run, wanted = r.pool.Take(frame, wanted), always
	} else if run.Listers.Len() > r.Genesis.F() && r.following() {
		wanted = always // what other lanes list must be ordered anyway, so refusing it saves nothing
	}
	for i, tx := range frame.Txs {
		if tx.Source.Load() == nil {
			tx.Source.Store(a.Source)
		}
		if a.Verified != nil && a.Verified[i] {
			tx.Check.Settle(pool.Valid)
		}
	}
	switch {
	case run == nil || run.Listed:
	case !r.reporting() || r.crowded() && r.exclusive(a, run):
		turnAway(a, frame)
	default:
		listed := r.list(run, a.Stamp, r.formFor(a, run), func(i int) bool { return !wanted(i) })
		a.Source.Credit = min(a.Source.Credit+listed, maxCredit)
	}
}

func always(int) bool { return true }

// turnAway takes back the door's admission of a frame. The door learns a tick late that the
// lane has no room, and frames may have waited longer than that.
func turnAway(a *Arrival, run *pool.Run) {
	var refusals []protocol.Refusal
	for i, tx := range run.Txs {
		if a.admitted(i) && !tx.Listed && !tx.Done {
			refusals = append(slices.Grow(refusals, len(run.Txs)-i), protocol.Refusal{ID: tx.ID, Code: protocol.CodeBehind})
		}
	}
	if len(refusals) > 0 && a.Client != nil {
		a.Client.Refuse(refusals)
	}
}

// crowded reports whether the lane is so full of lonely references that it should
// keep its room for what the other operators have too.
func (r *Replica) crowded() bool { return r.own.lonely > ledger.MaxLonely(r.Genesis)/2 }

// exclusive reports whether the other operators may well lack a frame.
func (r *Replica) exclusive(a *Arrival, run *pool.Run) bool {
	return run.Listers.Len() <= r.Genesis.F() && (a.Forward || a.Source.Credit < probation || r.now.Since < a.Source.PartialUntil)
}

func (r *Replica) formFor(a *Arrival, run *pool.Run) pool.Form {
	own, now, trusted := &r.own, r.now.Since, probation
	if now < own.waryUntil {
		trusted = waryProbation
	}
	partial := now < a.Source.PartialUntil
	switch {
	case a.Forward && own.forward.take(forwardAllowance, now, bodyBytes(run)),
		partial && own.push.take(pushAllowance, now, bodyBytes(run)):
		return pool.Bodies
	case a.Forward, partial, a.Source.Credit < trusted:
		return r.refsIfAffordable(run)
	}
	return pool.Short
}

func (r *Replica) refsIfAffordable(run *pool.Run) pool.Form {
	if r.own.refs.take(refsAllowance, r.now.Since, len(run.Txs)*len(protocol.Ref{})) {
		return pool.Refs
	}
	return pool.Short
}

func bodyBytes(run *pool.Run) (size int) {
	for _, tx := range run.Txs {
		size += len(tx.Body)
	}
	return size
}

// asked notes that a peer lacked a run. If more than f do, and too often, the
// connection that brought it is not sending to everyone.
func (r *Replica) asked(run *pool.Run, by int) {
	source := run.Txs[0].Source.Load()
	if run.Askers.Add(by); source == nil || run.Askers.Len() != r.Genesis.F()+1 {
		return
	}
	if source.Credit -= letDown * len(run.Txs); source.Credit >= 0 {
		return
	}
	source.Credit, source.PartialUntil = 0, r.now.Since+suspicion
	if run.Form == pool.Short {
		r.own.waryUntil = r.now.Since + suspicion
	}
}

// list stamps what is new in a whole run, but for what skip picks, and returns
// how many that is.
func (r *Replica) list(run *pool.Run, stamp protocol.Stamp, form pool.Form, skip func(int) bool) int {
	fresh, skipped := 0, 0
	for i, tx := range run.Txs {
		switch {
		case tx.Listed || tx.Done:
		case skip(i):
			skipped++
		default:
			fresh++
		}
	}
	part := run
	if fresh > 0 && fresh < len(run.Txs) {
		part = run.Pick(func(i int) bool { return !run.Txs[i].Listed && !run.Txs[i].Done && !skip(i) })
	}
	if fresh > 0 {
		for _, tx := range part.Txs {
			tx.Listed = true
		}
		r.enter(part, stamp, form)
	}
	run.Listed = skipped == 0
	r.counts.Listed += uint64(fresh)
	return fresh
}

func (r *Replica) enter(run *pool.Run, stamp protocol.Stamp, form pool.Form) {
	if form == pool.Short && r.pool.Clashes(run) {
		form = pool.Named
	}
	run.Listed, run.Form, r.lastWork = true, form, r.now.Since
	r.own.room -= len(run.Txs)
	r.Author.List(r.own.writer, run, stamp)
}

func (r *Replica) sealLane() {
	interval := r.Genesis.Params.Tick.Duration()
	if r.idle() {
		interval = max(interval, idleTick)
	}
	// Ticks come twice as often as segments, and each a little early or late.
	slack := TickInterval(r.Genesis) / 2
	if r.now.Since+slack < r.own.sealed+interval || !r.maySign() {
		return
	}
	r.own.sealed = max(r.own.sealed+interval, r.now.Since-slack)
	if r.own.mustRestart || r.stranded() {
		r.restartLane(r.dead())
	}
	for more := !r.lanes.Full(); more; more = r.own.writer.Unsealed() > 0 && !r.lanes.Full() {
		r.publishSegment(r.Author.Seal(r.own.writer, r.now.Clock, r.lanes.Acks()))
	}
}

func (r *Replica) publishSegment(s *lane.Segment) {
	r.recorder.Segment(s, true)
	r.lanes.Add(s)
	r.grown = true
	pack := func(least pool.Form) []byte {
		b := append(make([]byte, 0, 320+10*len(s.Entries)), TagSegment)
		return s.Pack(b, func(i int) pool.Form { return max(s.Entries[i].Run.Form, least) })
	}
	short := pack(pool.Short)
	misled := func(until time.Duration) bool { return r.now.Since < until }
	if !slices.ContainsFunc(r.own.namedUntil, misled) {
		r.sendSynced(Everyone, peer.Lane, short)
	} else {
		named := pack(pool.Named)
		for to, until := range r.own.namedUntil {
			if misled(until) {
				r.sendSynced(to, peer.Lane, named)
			} else if to != r.Self {
				r.sendSynced(to, peer.Lane, short)
			}
		}
	}
	r.checker.Own(s)
}
