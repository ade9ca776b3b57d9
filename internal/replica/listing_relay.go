package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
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
)

// The flags in a run's Relay.
const (
	queued  = 1 << iota // it is among the retries
	paid                // a lane has been charged for it, and its check has begun
	sought              // a try has found it without its bodies
	renewed             // it has gained a lister since its last try
	gated               // it is a bundle that was held on a peer's word, and the gate has not woken it
	doubted             // it is among the doubts
)

// relayRate bounds the transactions that one lane's word alone can bring
// into this one, past every limit at the door. Any f lanes share 100,000 a second.
func (ls *listing) relayRate() budget.Rate {
	perSecond := 100_000 / max(ls.Genesis.F(), 3)
	return budget.Rate{PerSecond: perSecond, Burst: 2 * perSecond}
}

// relay gets into the own lane whatever another lane lists: one honest receiver
// is then enough for a transaction to be ordered.
//
// Bodies are fetched and checked side by side, but a run is listed only at the head of a line: see lines.
type relay struct {
	lines   lines
	retries retries
	doubts  doubts
	allowed [protocol.MaxOperators]budget.Meter
}

// sighting is a run in another lane.
type sighting struct {
	run   *pool.Run
	lane  int
	stamp protocol.Stamp
}

// forget empties the queues.
func (q *relay) forget() {
	q.lines.forget()
	q.retries.forget()
	q.doubts.takeAll()
}

// noteEntries takes another lane's listing, in one segment, of runs that the own lane may lack. An operator that
// hears no client comes here n times for each frame, so only a first lister that can pay for a run looks inside it.
func (ls *listing) noteEntries(lister int, entries []lane.Entry) {
	if len(entries) == 0 {
		return
	}
	q, f, joining := &ls.relay, ls.Genesis.F(), ls.state == Joining
	segment := q.lines.begin(sightings{lister, ls.now.trueClock(), entries}, ls.lanes.Frontier(lister), f)
	solvent := q.allowed[lister].Left(ls.now.Since)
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
			state := ls.prepare(run, e.Stamp)
			if solvent = q.allowed[lister].Left(ls.now.Since); state == done {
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
			ls.seek(run, lister, set.Of(lister))
		}
		if run.Relay&queued == 0 && !joining {
			q.retries.add(sighting{run, lister, e.Stamp}, ls.now.Since+grace)
		}
	}
	q.lines.end(segment)
}

// moveLines relays the runs whose turn has come.
func (ls *listing) moveLines() {
	q := &ls.relay.lines
	if !q.stirred || !ls.reporting() || ls.state.leftBehind() {
		return
	}
	q.stirred = false
	ls.reviewDoubts()
	// A run's own lanes go first, since they keep a client's order even if they frame it differently.
	patience := protocol.SpanOf(maxTurnWait)
	for l := range ls.Genesis.N() {
		if ls.move(&q.byLane[l], 0) == refused {
			patience = 0
		}
	}
	ls.move(&q.owed, patience)
}

// move lists runs from the head of a line, each no sooner than wait after it was heard of. It returns what stopped it.
func (ls *listing) move(line *line, wait protocol.Stamp) progress {
	for line.length > 0 {
		head, expected := line.parts[0], 0
		for i, e := range head.entries {
			if warmAfter(head.entries, i); e.Run.Listed() {
				continue
			}
			if state := ls.takeTurn(e, head, wait); state != done {
				line.drop(i)
				return state
			}
			if i >= expected { // not before, since most tries end at the first
				expected = min(i+expectSpan, len(head.entries)-1)
				ls.expectRelays(head.entries[i+1 : expected+1])
			}
		}
		line.drop(len(head.entries))
	}
	return done
}

// takeTurn relays the entry at the head of a line. One that has had all its tries is done, whether or not it is listed.
func (ls *listing) takeTurn(e lane.Entry, of sightings, wait protocol.Stamp) progress {
	patient := e.Run.Relay&queued != 0
	switch {
	case ls.now.Clock < of.heard+wait: // the doors may still hold frames that were read before then
		ls.relay.lines.stirred = ls.relay.lines.stirred || wait == 0
		return underway
	case patient && e.Stamp > ls.lanes.Frontier(of.lane): // an earlier segment is missing
		return underway
	}
	state := ls.prepare(e.Run, e.Stamp)
	if state == prepared {
		state = ls.listRelayed(e.Run, of.lane, ls.now.Clock)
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
func (ls *listing) prepare(run *pool.Run, stamp protocol.Stamp) progress {
	if run.Listed() {
		return done
	}
	if ls.noteDeath(run); !ls.reporting() || run.IsBundle() && !ls.gate.enabled {
		return refused
	}
	few := run.Listers.Len() <= ls.Genesis.F()
	if !ls.relays(few, stamp) {
		return refused
	}
	open, unchecked, whole, calls := 0, false, true, run.Calls()/run.Len()
	for _, tx := range run.Txs {
		if tx.Listed || tx.Done {
			continue
		}
		if ls.prospectOf(tx, run, ls.now.Clock) == missed {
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
	case few && (!ls.window.HasRoom() || ls.crowded() || ls.breaking() || !ls.pay(run, open, unchecked)):
		return refused
	case few && unchecked:
		return underway
	}
	return prepared
}

// relays reports whether the state allows the relay of a run that few or many lanes list, one of them at a stamp.
func (ls *listing) relays(few bool, stamp protocol.Stamp) bool {
	switch ls.state {
	case InStep:
		return true
	case Late:
		return !few
	case Resuming:
		return !few || ls.finalLag() <= maxLag
	case Trailing: // only as the predecessor of what is swept
		return ls.now.Clock-stamp <= maxLag
	}
	return false
}

// listRelayed lists a run at the head of a lane's line. A bundle that is out of turn leaves the line, and waits at the gate.
// An expired call below the crossover waits among the doubts. since is when the run's turn came.
func (ls *listing) listRelayed(run *pool.Run, word int, since protocol.Stamp) progress {
	few := run.Listers.Len() <= ls.Genesis.F()
	ls.setAside(doubt{run: run, word: word, since: since}, few)
	wanted := func(tx *pool.Tx) bool { return ls.prospectOf(tx, run, ls.now.Clock) == alive }
	skip := func(i int) bool { return !ls.mayRelay(run.Txs[i], few) || !wanted(run.Txs[i]) }
	if !ls.affordsRun(run, skip) {
		return refused
	}
	if !few {
		word = ls.Self
	}
	if run.IsBundle() && !skip(0) && !ls.makeWay(run, ls.now.Clock, word) {
		return done
	}
	ls.listOnWord(run, ls.now.Clock, few, skip)
	if !run.Listed() && slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool { return unlisted(tx) && wanted(tx) }) {
		return refused
	}
	ls.listReady(ls.now.Clock)
	return done
}

// listOnWord lists a run that few or many other lanes do.
func (ls *listing) listOnWord(run *pool.Run, stamp protocol.Stamp, few bool, skip func(int) bool) {
	form := pool.Short
	// What is left of a run with a forgery is tried at every pass, and must not use up the ration.
	if few && slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool { return unlisted(tx) && ls.mayRelay(tx, few) }) {
		form = ls.refsWithin(&ls.forms.refs, run)
	}
	ls.counts.Relayed += uint64(ls.list(run, stamp, form, skip))
}

// mayRelay reports whether the own lane may list a transaction that few or many others do.
func (ls *listing) mayRelay(tx *pool.Tx, few bool) bool {
	return !ls.Genesis.Params.TooFar(tx.Expiry(), ls.now.Clock) && (!few || tx.Check.Verdict() == pool.Valid)
}

// pay charges one of a run's listers for it, once, and then has it checked if need be.
func (ls *listing) pay(run *pool.Run, txs int, unchecked bool) bool {
	for l := range run.Listers.All() {
		if run.Relay&paid != 0 || unchecked && ls.checks.full() {
			break
		}
		if !ls.out(l) && ls.relay.allowed[l].Take(ls.relayRate(), ls.now.Since, txs) {
			if run.Relay |= paid; unchecked {
				ls.check(run)
			}
		}
	}
	return run.Relay&paid != 0
}

// affordable reports whether a run could be relayed if its bodies came. If not, they would only take up memory.
func (ls *listing) affordable(run *pool.Run) bool {
	for l := range run.Listers.All() {
		if ls.relay.allowed[l].Left(ls.now.Since) {
			return true
		}
	}
	return run.Listers.Len() > ls.Genesis.F()
}

// seek wants a run's bodies on one lane's word, and reports whether it is worth asking for them.
func (ls *listing) seek(run *pool.Run, word int, holders set.Set) bool {
	if run.Whole() {
		return false
	}
	if run.Relay |= sought; !ls.affordable(run) {
		return false
	}
	ls.exchange.wantBodies(run.Name(), run.Calls(), word, holders)
	return true
}

func (ls *listing) noteSupplied(run *pool.Run) {
	if run.Listers.Len() > 0 {
		ls.prepare(run, ls.now.Clock)
		ls.relay.lines.stirred = true
	}
}

func (ls *listing) chaseRelays() {
	q := &ls.relay
	q.lines.stirred, q.doubts.due = true, true
	if ls.state == Stalled || ls.state.leftBehind() || !ls.reporting() {
		return
	}
	for l := range ls.Genesis.N() {
		q.lines.countUpTo(l, ls.lanes.Frontier(l), ls.Genesis.F())
	}
	for next, due := q.retries.takeDue(ls.now.Since); due; next, due = q.retries.takeDue(ls.now.Since) {
		run := next.run
		if ls.prepare(run, next.stamp) == done || next.tries == relayTries {
			q.retries.end(next)
			continue
		}
		if ls.state != Late {
			ls.try(&next)
		} else if run.Listers.Len() > ls.Genesis.F() { // it uses up no try, and nobody is blamed
			ls.seek(run, next.lane, run.Listers)
		}
		q.retries.repeat(next, ls.now.Since+relayRetry)
	}
}

func (ls *listing) try(next *retry) {
	if ls.state == InStep || !next.run.Whole() { // or it awaits only the first block after an outage
		next.tries++
	}
	if ls.seek(next.run, next.lane, next.run.Listers) && next.tries%withheldAfter == 0 {
		ls.blameWithholders(next.run, next.stamp)
	}
}
