package sim

import (
	"slices"
	"time"

	"tidewater/internal/set"
	"tidewater/protocol"
)

const (
	// orderAfterOutage replaces orderWithin after more than f operators were out.
	orderAfterOutage = 10 * time.Second
	timeEvery        = 50 * time.Millisecond
)

// waits times promise 4 for every unit, in the storm too.
type waits struct {
	output  map[protocol.ID]bool // by a final block, even if retention took it before the judge could read it
	waiting []wait
	// backBy is when each operator that was out must be back, or zero once it is.
	backBy []time.Duration
	wasHit set.Set
	// votedAt is when each operator was last seen to vote on a disk that had been stale.
	votedAt [protocol.MaxOperators]time.Duration
	// outageEnd is the last start or end of a fault that left more than f out. Catching up does not move it.
	outageEnd time.Duration
}

// wait is a unit that some lane lists.
type wait struct {
	id    protocol.ID
	since time.Duration // from when more than f honest operators have had it, or zero
}

func (j *judge) listed(id protocol.ID) {
	if _, known := j.output[id]; !known {
		j.output[id], j.waiting = false, append(j.waiting, wait{id: id})
	}
}

// receivers returns the operators that were never faulty, and listed a unit. What dies by the horizon must be listed by its expiry.
func (j *judge) receivers(id protocol.ID) (receivers set.Set) {
	for operator, lane := range j.reports {
		if at, listed := lane[id]; listed && (!j.crossover.ByHorizon(id) || at <= id.UnitExpiry()) && !j.everFaulty(operator) {
			receivers.Add(operator)
		}
	}
	return receivers
}

// timeWaits goes on until the run ends. It knows only the scenario's faults, and not those that a story adds.
func (j *judge) timeWaits() {
	j.after(timeEvery, j.timeWaits)
	j.noteVotes()
	hit := j.hit()
	out := hit.Or(j.returning(hit))
	// The first block needs every operator.
	if out.Len() > j.genesis.F() && (hit.Len() > j.genesis.F() || hit != j.wasHit || j.staleLacksQuorum(hit, out)) || j.finalTime() == 0 {
		j.outageEnd = j.now
	}
	j.wasHit = hit
	j.waiting = slices.DeleteFunc(j.waiting, func(w wait) bool { return j.output[w.id] })
	for i := range j.waiting {
		switch w := &j.waiting[i]; {
		case j.receivers(w.id).Without(out).Len() <= j.genesis.F():
			w.since = 0
		case w.since == 0:
			w.since = j.now
		case j.now >= max(w.since+orderWithin, j.outageEnd+orderAfterOutage):
			j.violate(RuleBounded, "after %v, with %v out, there is no position for %s", j.now-w.since, slices.Collect(out.All()), j.describe(w.id, j.reports))
		}
	}
}

// hit returns the operators that are faulty, down or in a fault.
func (j *judge) hit() (hit set.Set) {
	for _, f := range j.Faults {
		switch {
		case j.now < f.At || j.now > min(f.At+f.For, j.Storm)+timeEvery || f.Kind == Surge:
		case f.Kind == Coup:
			return set.Of(j.genesis.Leaders...)
		default:
			hit = hit.Or(set.Of(f.Who...))
		}
	}
	for operator, m := range j.machines[:j.Operators] {
		if m.twin || m.leaving || m.wrongClock || m.process == nil || m.process.born > j.now-timeEvery {
			hit.Add(operator)
		}
	}
	return hit
}

// returning returns the operators that are on their way back, and still have time for that.
func (j *judge) returning(hit set.Set) (returning set.Set) {
	for operator, m := range j.machines[:j.Operators] {
		switch {
		case hit.Has(operator):
			j.backBy[operator] = j.now + settleWithin
		case j.now < j.backBy[operator] && m.trouble() != "":
			returning.Add(operator)
		default:
			j.backBy[operator] = 0
		}
	}
	return returning
}

func (j *judge) noteVotes() {
	for operator, m := range j.machines[:j.Operators] {
		if p := m.process; j.lacksVote(m) && p != nil && p.born >= m.staleSince && p.replica.Status().Consensus.Voting {
			j.votedAt[operator] = j.now
		}
	}
}

// lacksVote reports whether an operator has not voted since its disk became stale.
func (j *judge) lacksVote(m *machine) bool { return m.stale && j.votedAt[m.operator] <= m.staleSince }

// staleLacksQuorum reports whether an operator on a stale disk cannot vote yet, since faults leave it no quorum of others.
// Stale disks cannot vouch for each other.
func (j *judge) staleLacksQuorum(hit, out set.Set) bool {
	stale := 0
	for operator := range out.Without(hit).All() {
		if j.lacksVote(j.machines[operator]) {
			stale++
		}
	}
	return stale > 0 && j.Operators-stale-hit.Len() < j.genesis.Quorum()
}

// unordered names something without a position that f+1 honest operators received.
func (j *judge) unordered() string {
	for _, w := range j.waiting {
		if !j.output[w.id] && j.receivers(w.id).Len() > j.genesis.F() {
			return "has no position for " + j.describe(w.id, j.reports)
		}
	}
	return ""
}
