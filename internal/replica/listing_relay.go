package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

const (
	// A run is prepared again whenever more is known of it, and every relayRetry until
	// relayTries have failed. For that long it holds back what its lanes list after it.
	relayRetry = 150 * time.Millisecond
	relayTries = 12
	// maxTurnWait is how long a run that the order needs waits for one that it does not.
	maxTurnWait = 4 * relayRetry
	// Each relayBytes of a body cost as much to relay as one more transaction.
	relayBytes = 512
	// maxRelays bounds the runs that wait on account of one lane. The sweep takes the rest.
	maxRelays = 1 << 16
	// A pass relays maxTurns runs for each of its Rations. The lane and the votes would wait for a whole backlog, as after a join.
	maxTurns = 1 << 12
)

// The flags in a run's Relay.
const (
	queued  = 1 << iota // it is among the retries
	paid                // a lane has been charged for it, and its check has begun
	sought              // a try has found it without its bodies
	renewed             // it has gained a lister since its last try
	gated               // it is a bundle that was held on a peer's word, and the gate has not woken it
	doubted             // it is among the doubts
	kept                // it came from a client, and was refused only while this operator was behind
	excused             // it has been declined, and counted as what an honest lane could list
)

// relay gets into the own lane whatever another lane lists: one honest receiver
// is then enough for a transaction to be ordered.
//
// Bodies are fetched and checked side by side, but a run is listed only at the head of a line: see lines.
type relay struct {
	*common
	exchange  exchangeForListing
	execution executionForListing
	conduct   *conduct
	vetting   *vetting
	gate      *gate
	own       *ownLane
	forms     *forms

	turns  int     // that this pass has left
	absent set.Set // as of the last tick

	lines   lines
	retries retries
	doubts  doubts
}

// sighting is a run in another lane.
type sighting struct {
	run   *pool.Run
	lane  int
	stamp protocol.Stamp
}

// forget empties the queues.
func (rl *relay) forget() {
	rl.lines.forget()
	rl.retries.forget()
	rl.doubts.takeAll()
}

// noteEntries takes another lane's listing, in one segment, of runs that the own lane may lack. An operator that
// hears no client comes here n times for each frame, so only a first lister that can pay for a run looks inside it.
func (rl *relay) noteEntries(lister int, entries []lane.Entry) {
	if len(entries) == 0 {
		return
	}
	f, joining := rl.Genesis.F(), rl.state == Joining
	segment := rl.lines.begin(sightings{lister, rl.now.trueClock(), entries}, rl.lanes.Frontier(lister), f)
	solvent := rl.vetting.allowed[lister].Left(rl.now.Since)
	for i, e := range entries {
		if warmAfter(entries, i); solvent && i%warmAhead == 0 {
			warmUnheard(entries[i:min(i+warmAhead, len(entries))])
		}
		run := e.Run
		if run.Listed() {
			if run.Watched() {
				run.Listers.Add(lister)
			}
			continue
		}
		before := run.Listers.Len()
		if run.Listers.Add(lister); before < f && run.Relay&paid == 0 && solvent {
			state := rl.prepare(run, e.Stamp)
			if solvent = rl.vetting.allowed[lister].Left(rl.now.Since); state == done {
				continue
			}
		}
		if run.Listers.Len() > before {
			// A liar may have listed it long before, to use up its tries and to have it wait on the liar's own budgets.
			if segment.add(e); before <= f && run.Relay&queued != 0 {
				run.Relay |= renewed
			}
		}
		if run.Relay&sought != 0 && before <= 2*f { // its next try tells of any more holders
			rl.seek(run, lister, set.Of(lister))
		}
		if run.Relay&queued == 0 && !joining {
			rl.retries.add(sighting{run, lister, e.Stamp}, rl.now.Since+grace)
		}
	}
	rl.lines.end(segment)
}

// moveLines relays the runs whose turn has come.
func (rl *relay) moveLines() {
	q := &rl.lines
	rl.turns = maxTurns * max(rl.rations, 1)
	if !q.stirred || !rl.own.reporting() || rl.state.leftBehind() {
		return
	}
	q.stirred = false
	rl.reviewDoubts()
	// A run's own lanes go first, since they keep a client's order even if they frame it differently.
	patience := protocol.SpanOf(maxTurnWait)
	for l := range rl.Genesis.N() {
		if rl.move(&q.byLane[l], 0) == refused {
			patience = 0
		}
	}
	rl.move(&q.owed, patience)
}

// move lists runs from the head of a line, each no sooner than wait after it was heard of. It returns what stopped it.
func (rl *relay) move(line *line, wait protocol.Stamp) progress {
	for line.length > 0 {
		head, expected := line.parts[0], 0
		for i, e := range head.entries {
			if warmAfter(head.entries, i); e.Run.Listed() {
				continue
			}
			if state := rl.takeTurn(e, head, wait); state != done {
				line.drop(i)
				return state
			}
			if i >= expected { // not before, since most tries end at the first
				expected = min(i+expectSpan, len(head.entries)-1)
				rl.expectRelays(head.entries[i+1 : expected+1])
			}
		}
		line.drop(len(head.entries))
	}
	return done
}

// takeTurn relays the entry at the head of a line. One that has had all its tries is done, whether or not it is listed.
func (rl *relay) takeTurn(e lane.Entry, of sightings, wait protocol.Stamp) progress {
	patient := e.Run.Relay&queued != 0
	switch {
	case rl.turns <= 0:
		rl.lines.stirred = true
		return underway
	case rl.now.Clock < of.heard+wait: // the doors may still hold frames that were read before then
		rl.lines.stirred = rl.lines.stirred || wait == 0
		return underway
	case patient && e.Stamp > rl.lanes.Frontier(of.lane): // an earlier segment is missing
		return underway
	}
	state := rl.prepare(e.Run, e.Stamp)
	if state == prepared {
		state = rl.listRelayed(e.Run, of.lane, rl.now.Clock)
	}
	if !patient {
		return done
	}
	return state
}

// progress is how far the relay of a run has come.
type progress int

const (
	done     progress = iota // nothing of it is left to list
	prepared                 // it awaits only its turn
	underway                 // it awaits its bodies or its check
	refused                  // for now
)

// prepare takes a run as far as it can go out of turn.
func (rl *relay) prepare(run *pool.Run, stamp protocol.Stamp) progress {
	if run.Listed() {
		return done
	}
	if rl.own.noteDeath(run); !rl.own.reporting() || run.IsBundle() && !rl.gate.enabled {
		return refused
	}
	few, optional := run.Listers.Len() <= rl.Genesis.F(), rl.optional(run)
	if !rl.relays(optional, stamp) {
		return refused
	}
	open, unchecked, whole, calls := 0, false, true, run.Calls()/run.Len()
	for _, tx := range run.Txs {
		if tx.Listed || tx.Done {
			continue
		}
		if rl.own.prospectOf(tx, run, rl.now.Clock) == missed {
			whole = false
			continue
		}
		if open, unchecked = open+calls+len(tx.Body)/relayBytes, unchecked || tx.Check.Verdict() == pool.Unknown; tx.Body == nil {
			return underway
		}
	}
	if open == 0 {
		run.SetListed(whole)
		return done
	}
	// One of f+1 listers is honest, and has checked it. Should it be a forgery all the same,
	// as in a lane that an earlier release wrote, it blocks others until it is ordered.
	switch {
	case optional && !rl.own.window.HasRoom(), few && (rl.own.crowded() || rl.conduct.breaking() || !rl.vetting.pay(run, open, unchecked)):
		return refused
	case few && unchecked:
		return underway
	case few && rl.vetting.declines(run, open): // it must not hold up its line, and comes up again if f+1 list it
		return done
	}
	return prepared
}

// optional reports whether a run dies at its expiry if no more lanes list it. Otherwise it holds the horizon until it
// is ordered, so to put off its relay would save no work. Absent lanes count as listers for that: see markNeeded.
func (rl *relay) optional(run *pool.Run) bool {
	return run.Listers.Or(rl.absent).Len() <= rl.Genesis.F()
}

// relays reports whether the state allows the relay of a run that a lane lists at a stamp.
func (rl *relay) relays(optional bool, stamp protocol.Stamp) bool {
	if due := stamp + protocol.SpanOf(nearHead); rl.execution.result().Time < due && due <= rl.head.Time {
		return false // it is most likely in a final block that is yet to be ordered here
	}
	switch rl.state {
	case InStep:
		return true
	case Late:
		return !optional
	case Resuming: // a grace begins with the cut, which may be final only a second later
		return !optional || rl.now.Clock-max(rl.lanes.Watermark(), rl.lanes.Supported()) <= maxLag
	case Trailing: // only as the predecessor of what is swept
		return rl.now.Clock-stamp <= maxLag
	}
	return false
}

// listRelayed lists a run at the head of a lane's line. A bundle that is out of turn leaves the line, and waits at the gate.
// An expired call below the crossover waits among the doubts. since is when the run's turn came.
func (rl *relay) listRelayed(run *pool.Run, word int, since protocol.Stamp) progress {
	few := run.Listers.Len() <= rl.Genesis.F()
	rl.setAside(doubt{run: run, word: word, since: since}, few)
	wanted := func(tx *pool.Tx) bool { return rl.own.prospectOf(tx, run, rl.now.Clock) == alive }
	skip := func(i int) bool { return !rl.mayRelay(run.Txs[i], few) || !wanted(run.Txs[i]) }
	if !rl.conduct.affordsRun(run, skip) {
		return refused
	}
	if !few {
		word = rl.Self
	}
	if run.IsBundle() && !skip(0) && !rl.makeWay(run, rl.now.Clock, word) {
		return done
	}
	// If others list what waits here, the hole was only here. To pace its chain would leave all that follows to be held and relayed too.
	rl.gate.held.overtaken = !few && run.IsBundle() && rl.gate.held.hasFromClient(run.Txs[0])
	rl.listOnWord(run, rl.now.Clock, few, skip)
	rl.gate.held.overtaken = false
	if !run.Listed() && slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool { return unlisted(tx) && wanted(tx) }) {
		return refused
	}
	rl.gate.listReady(rl.now.Clock)
	return done
}

// listOnWord lists a run that few or many other lanes do.
func (rl *relay) listOnWord(run *pool.Run, stamp protocol.Stamp, few bool, skip func(int) bool) {
	form := pool.Short
	// What is left of a run with a forgery is tried at every pass, and must not use up the ration.
	if few && slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool { return unlisted(tx) && rl.mayRelay(tx, few) }) {
		form = rl.forms.refsWithin(&rl.forms.refs, run.StubBytes())
	}
	rl.take(run, stamp, form, skip)
}

// take is ownLane.list, and counts what it lists as relayed.
func (rl *relay) take(run *pool.Run, stamp protocol.Stamp, form pool.Form, skip func(int) bool) {
	before := rl.own.window.Listed()
	rl.turns--
	rl.counts.Relayed += uint64(rl.own.list(run, stamp, form, skip))
	rl.own.forwards.Relayed += rl.own.window.Listed() - before
}

// mayRelay reports whether the own lane may list a transaction that few or many others do.
func (rl *relay) mayRelay(tx *pool.Tx, few bool) bool {
	return rl.sound(tx, few) && (!few || rl.vetting.vouched(tx))
}

// sound is mayRelay, whoever pays.
func (rl *relay) sound(tx *pool.Tx, few bool) bool {
	return !rl.Genesis.Params.TooFar(tx.Expiry(), rl.now.Clock) && (!few || tx.Check.Verdict() == pool.Valid)
}

// seek wants a run's bodies on one lane's word, and reports whether it is worth asking for them.
func (rl *relay) seek(run *pool.Run, word int, holders set.Set) bool {
	if run.Whole() {
		return false
	}
	if run.Relay |= sought; !rl.vetting.affordable(run) {
		return false
	}
	rl.exchange.wantBodies(run.Name(), run.Calls(), word, holders)
	return true
}

func (rl *relay) noteSupplied(run *pool.Run) {
	if run.Listers.Len() > 0 {
		rl.prepare(run, rl.now.Clock)
		rl.lines.stirred = true
	}
}

func (rl *relay) chaseRelays() {
	rl.lines.stirred, rl.doubts.due, rl.absent = true, true, rl.execution.absent()
	if rl.state == Stalled || rl.state.leftBehind() || !rl.own.reporting() {
		return
	}
	for l := range rl.Genesis.N() {
		rl.lines.countUpTo(l, rl.lanes.Frontier(l), rl.Genesis.F())
	}
	for next, due := rl.retries.takeDue(rl.now.Since); due; next, due = rl.retries.takeDue(rl.now.Since) {
		run := next.run
		if rl.prepare(run, next.stamp) == done || next.tries == relayTries {
			rl.retries.end(next)
			continue
		}
		if rl.state != Late {
			rl.try(&next)
		} else if !rl.optional(run) { // it uses up no try, and nobody is blamed
			rl.seek(run, next.lane, run.Listers)
		}
		rl.retries.repeat(next, rl.now.Since+relayRetry)
	}
}

func (rl *relay) try(next *retry) {
	if rl.state == InStep || !next.run.Whole() { // or it awaits only the first block after an outage
		next.tries++
	}
	if rl.seek(next.run, next.lane, next.run.Listers) && next.tries%withheldAfter == 0 {
		rl.vetting.blameWithholders(next.run, next.stamp)
	}
}
