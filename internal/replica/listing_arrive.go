package replica

import (
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// intake lists what clients send, or holds it until its turn, or turns it away.
type intake struct {
	*common
	conduct  *conduct
	outcomes *outcomes
	gate     *gate
	own      *ownLane
	forms    *forms

	troubled bool // many of the last arrivals were not usual
}

// Frame is what a door read from a client at one time.
type Frame struct {
	Stamp  protocol.Stamp
	Source *pool.Source
	// Forward says that the client did not send it to the other operators.
	Forward bool
	// Confirm, on a frame of one transaction, asks for Client.Confirm.
	Confirm bool
	// Items have their bodies, which are kept, must not change, and share no memory. A bundle is a frame by
	// itself, and is well signed even if it is refused.
	Items []pool.Item
	// Refused marks the transactions that are only held, in case a peer lists them. It may
	// be nil. All the others are well signed, and if Checked is set then so are these.
	Refused []bool
	Checked bool
	// Client may be nil.
	Client Client
	// Reprieve, unless nil, reports whether it is a cancel whose account has paid for its room.
	Reprieve func() bool
}

// Client is whoever sent a frame. Its methods must not block, and are called from any goroutine.
type Client interface {
	// Refuse tells of the transactions that the door admitted and the lane could not
	// take, or that expired with no position that the ledger remembers.
	Refuse([]protocol.Refusal)
	// Confirm says that promise 4 applies to its transaction.
	Confirm()
}

// Arrival is a frame, or a part of a long one, that is ready for Pass.
type Arrival struct {
	Stamp protocol.Stamp
	// Late says that the lane has passed the time at which it was read, so it must not be listed.
	Late bool

	forward  bool
	confirm  bool
	bundle   bundleFacts
	run      *pool.Run // a draft
	refused  []bool
	client   Client
	reprieve func() bool
}

// Len returns the number of its transactions.
func (a *Arrival) Len() int { return len(a.run.Txs) }

func (a *Arrival) admitted(i int) bool { return a.refused == nil || !a.refused[i] }

// AppendDraft does all of the work on a frame that needs no state. It is safe from any goroutine, and keeps only the bodies and Refused.
func AppendDraft(arrivals []Arrival, f *Frame) []Arrival {
	for from := 0; from < len(f.Items); from += pool.MaxRun {
		to := min(from+pool.MaxRun, len(f.Items))
		arrivals = append(arrivals, Arrival{})
		a := &arrivals[len(arrivals)-1]
		a.Stamp, a.forward, a.confirm, a.client, a.reprieve = f.Stamp, f.Forward, f.Confirm, f.Client, f.Reprieve
		a.run = pool.Draft(f.Items[from:to]...)
		if a.run.Source = f.Source; f.Refused != nil && slices.Contains(f.Refused[from:to], true) {
			a.refused = f.Refused[from:to]
		}
		if a.run.IsBundle() {
			a.bundle.read(a.run)
		}
		for i, tx := range a.run.Txs {
			if f.Checked || a.admitted(i) {
				tx.Check.Settle(pool.Valid)
			}
		}
	}
	return arrivals
}

// arrive lists a pass's arrivals.
func (in *intake) arrive(arrivals []Arrival) {
	if len(arrivals) == 0 {
		return
	}
	atEase, expected := in.takesUsual(), 0
	for from := 0; from < len(arrivals); from += expectSpan {
		part, unusual := arrivals[from:min(from+expectSpan, len(arrivals))], 0
		if in.troubled {
			in.expectUnusual(part)
		}
		in.expectPredecessors(part)
		for i := range part {
			for ; expected < min(from+i+warmAhead/2, len(arrivals)); expected++ {
				in.expectBundle(&arrivals[expected])
			}
			if a := &part[i]; !atEase || !in.listUsual(a) {
				in.admit(a)
				unusual++
			}
			if in.gate.held.hasOpened() {
				in.gate.listReady(part[i].Stamp)
			}
		}
		in.troubled = unusual > len(part)/8
		in.flushAhead()
	}
}

func (in *intake) admit(a *Arrival) {
	source, run := a.run.Source, in.pool.Adopt(a.run)
	if run.Source == nil {
		run.Source = source
	}
	in.refuseLapsed(a, run)
	in.place(a, run, source)
	if run.Listed() || !in.forecast.behind.Load() {
		return
	}
	if !a.admitted(0) && (in.Passes == nil || in.Passes.Vouched(run.Txs[0].Ref)) {
		run.Relay |= kept
	}
	if run == a.run && in.forecast.affords(run) {
		in.logAhead(run)
	}
}

// place lists what is admitted of a frame, or holds it until its turn, or turns it away.
// A held bundle is neither logged nor awaited before its turn, so the gate's limit covers all that it costs.
func (in *intake) place(a *Arrival, run *pool.Run, source *pool.Source) {
	skip := func(i int) bool { return !a.admitted(i) }
	switch few := run.Listers.Len() <= in.Genesis.F(); {
	case !in.outcomes.awaited.fits(a):
		a.turnAway(run, protocol.CodeBusy)
	case run.Listed() && !slices.ContainsFunc(run.Txs, unlisted):
	case in.edition.closed:
		a.turnAway(run, protocol.CodeNotEnabled)
	case run.IsBundle() && !in.gate.enabled:
		a.turnAway(run, protocol.CodeBehind)
	case !in.conduct.affordsRun(run, skip) || few && (in.conduct.breaking() || in.overfull(a, run, source)):
		a.turnAway(run, protocol.CodeBusy)
	case a.Late || in.own.hasPassed(a.Stamp) || in.tooFar(a, run) || !in.own.reporting() || few && in.own.crowded() && in.forms.exclusive(a, source):
		a.turnAway(run, protocol.CodeBehind)
	case a.admitted(0) && in.state.leftBehind() && in.gate.outOfTurn(run): // it would be final by the time that its turn came
		a.turnAway(run, protocol.CodeBehind)
	case a.admitted(0) && in.gate.outOfTurn(run) && !in.pickUp(run, a.Stamp):
		held := *a
		held.run = run // a repeat's draft has a second copy of the body
		in.gate.hold(run, source, &held)
		return
	default:
		in.own.noteDeath(run)
		listed := in.own.listInTurn(run, a.Stamp, in.forms.formFor(a, run, source), skip)
		in.forms.credit(source, listed)
		if listed > 0 && a.forward && few {
			in.own.forwards.add(run, listed, a.Stamp)
		}
		if listed > 0 && a.refused == nil && run.Loc() == 0 {
			in.logAhead(run)
		}
	}
	in.outcomes.await(a, run)
	if a.confirm {
		in.outcomes.awaitListers(a, run)
	}
}

// unlisted reports whether the own lane has yet to list tx. That can become true again: see forgetSkipped.
func unlisted(tx *pool.Tx) bool { return !tx.Listed && !tx.Done }

// tooFar reports whether the ledger would skip something that the door admitted, as when the clock has been set back since.
func (in *intake) tooFar(a *Arrival, run *pool.Run) bool {
	for i, tx := range run.Txs {
		if a.admitted(i) && in.Genesis.Params.TooFar(tx.Expiry(), a.Stamp) {
			return true
		}
	}
	return false
}

// refuseLapsed takes back the admission of what the lane can no longer stamp by its expiry, since that
// would not count as received. The desk judged by the time of reading, which the lane may have passed since.
func (in *intake) refuseLapsed(a *Arrival, run *pool.Run) {
	first := in.own.writer.Next(a.Stamp)
	a.refuse(run, protocol.CodeBusy, func(i int) bool { return run.Txs[i].Expiry() < first+protocol.Stamp(i) && !run.Txs[i].Done })
}

// turnAway takes back the door's admission of a frame. The door learns a tick late that the
// lane has no room, and frames may have waited longer than that.
func (a *Arrival) turnAway(run *pool.Run, code protocol.Code) {
	a.refuse(run, code, func(i int) bool { return unlisted(run.Txs[i]) })
}

// refuse takes back the admission of the transactions that pick chooses.
func (a *Arrival) refuse(run *pool.Run, code protocol.Code, pick func(int) bool) {
	var refusals []protocol.Refusal
	for i, tx := range run.Txs {
		if a.admitted(i) && pick(i) {
			refusals = append(slices.Grow(refusals, len(run.Txs)-i), protocol.Refusal{ID: tx.ID, Code: code})
			if a.refused == nil {
				a.refused = make([]bool, len(run.Txs))
			}
			a.refused[i] = true
		}
	}
	if len(refusals) > 0 && a.client != nil {
		a.client.Refuse(refusals)
	}
}
