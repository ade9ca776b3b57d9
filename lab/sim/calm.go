package sim

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/admit"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	// After the storm, receipts must resume within resumeWithin, and every honest
	// operator be back within settleWithin.
	resumeWithin = 5 * time.Second
	settleWithin = 30 * time.Second
	// From then on a transaction is ordered everywhere within orderWithin.
	orderWithin = 5 * time.Second
	// What is not ordered has its proof within neverWithin of its expiry.
	neverWithin = 3 * time.Second
	// drainWithin covers the time for which an operator keeps things for its peers.
	drainWithin = 30 * time.Second
	lookEvery   = 200 * time.Millisecond
)

func (w *world) honest() (machines []*machine) {
	for _, m := range w.machines {
		if !m.twin && !m.lost {
			machines = append(machines, m)
		}
	}
	return machines
}

// await runs until no honest machine has a complaint, and returns how long that took.
func (w *world) await(rule string, limit time.Duration, complaint func(*machine) string) time.Duration {
	for began := w.now; ; w.runUntil(w.now + lookEvery) {
		var all string
		for _, m := range w.honest() {
			if text := complaint(m); text != "" {
				if all += fmt.Sprintf("\n  %v %s", m, text); w.now-began < limit {
					break
				}
			}
		}
		if all == "" {
			return w.now - began
		}
		if w.now-began >= limit {
			w.violate(rule, "after %v:%s", limit, all)
		}
	}
}

// trouble says why an operator is not fully back, or is empty.
func (m *machine) trouble() string {
	p := m.process
	if p == nil || p.paused {
		return "is not running"
	}
	status := p.replica.Status()
	switch now := m.trueTime(); {
	case !p.clock.InStep() || max(p.clock.Now()-now, now-p.clock.Now()) > protocol.Second+protocol.Second/4:
		return fmt.Sprintf("has a clock that is %v ahead", (p.clock.Now() - now).Duration())
	case status.Behind != "":
		return "is " + status.Behind
	case now-status.Result.Time > protocol.Second*3/2:
		return fmt.Sprintf("trails by %v: %+v", (now - status.Result.Time).Duration(), status.Consensus)
	case p.desk.Unready() != "":
		return "does not serve: " + p.desk.Unready()
	case !status.Consensus.Voting:
		return fmt.Sprintf("does not vote: %+v", status.Consensus)
	case now-m.judge.finalFrontier(m.operator) > protocol.Second*3/2:
		return "has a lane that blocks do not take"
	case slices.ContainsFunc(p.archive.Missing(), func(hole archive.Range) bool { return !m.prunedEverywhere(hole) }):
		return fmt.Sprintf("lacks the positions %v", p.archive.Missing())
	}
	if holes := p.replica.Catchup().Holes(); len(p.archive.Missing()) > 0 && (holes.Pruned == 0 || holes.Fetching+holes.Lost > 0) {
		return fmt.Sprintf("does not know that %v is pruned: %+v", p.archive.Missing(), holes)
	}
	return ""
}

// prunedEverywhere reports whether no honest operator holds any of a range, and
// more than f of them deleted it on purpose.
func (w *world) prunedEverywhere(r archive.Range) bool {
	pruned := 0
	for _, m := range w.honest() {
		if m.process == nil || !slices.Equal(m.process.archive.Holes(r), []archive.Range{r}) {
			return false
		}
		if m.process.archive.First() >= r.To {
			pruned++
		}
	}
	return pruned > w.genesis.F()
}

func (m *machine) lose() {
	m.say("%v is lost", m)
	m.lost, m.downUntil = true, 1<<62
	m.end(Kill, 0)
}

// calm ends the faults and demands progress. Twins carry on, unless one dies for good. After a plot all liars do.
func (w *world) calm() {
	w.say("the storm is over")
	for _, m := range w.machines {
		m.disk.FailAt(0)
		if p := m.process; p != nil && p.log.Err() != nil {
			p.Fail(p.log.Err())
		}
		m.failing, m.full = false, false
	}
	w.await(RuleProgress, resumeWithin, func(m *machine) string {
		if w.judge.finalTime() == 0 {
			for _, other := range w.machines {
				if p := other.process; p != nil && other.stale && len(w.judge.commits) == 0 && p.replica.Status().Consensus.KeyNotNew {
					other.markNewKey()
				}
			}
			return "sees no first block, which needs every operator, and " + m.trouble()
		}
		return ""
	})
	for _, m := range w.machines {
		if m.twin && (w.Plot != Plot{} || w.oneIn(3)) {
			m.lose()
		}
	}
	for _, operator := range w.random.Perm(w.Operators)[:w.Lost] {
		if m := w.machines[operator]; w.mayBeFaulty(m) {
			w.see("lost for good")
			m.lose()
		}
	}
	healed := w.trueTime()
	w.outcome.Resumed = w.await(RuleProgress, resumeWithin, func(m *machine) string {
		if w.judge.finalTime() < healed {
			return "sees nothing new become final, and " + m.trouble()
		}
		return ""
	})
	w.outcome.Settled = w.outcome.Resumed + w.await(RuleRecovery, settleWithin-w.outcome.Resumed, (*machine).trouble)
	w.leaveOldRules()
	back := w.trueTime()
	if w.crowd != nil {
		w.crowd.demandRecovery()
	} else if w.Scale.Payload == protocol.MaxPayload {
		w.runUntil(w.now + recoverWithin) // such calls weigh as much as a crowd's, so doors shed them after a stall
	}
	w.clients.stopped, w.clients.probing = true, true
	bundles := w.takesBundles()
	w.probeOrdering(bundles)
	w.await(RuleHorizon, orderWithin-(w.trueTime()-back).Duration(), func(*machine) string { return w.judge.pinned(back) })
	if bundles {
		w.probeNever()
	}
}

// takesBundles reports whether the run has bundles and rules that take them. The seam may be new, so it lets doors learn of it.
func (w *world) takesBundles() bool {
	if !w.Bundles || w.judge.firstBundles == 0 {
		return false
	}
	w.await(RuleRecovery, orderWithin, func(m *machine) string {
		if !m.process.replica.Status().Bundles {
			return "takes no bundles"
		}
		return ""
	})
	w.runUntil(w.now + 2*admit.Interval)
	return true
}

// probeOrdering sends one transaction to all operators, and another to one
// honest operator. It does the same with two bundles, where the bundle sent to
// all follows the other.
func (w *world) probeOrdering(bundles bool) {
	honest := w.honest()
	door := honest[w.random.IntN(len(honest))]
	// The operator judges the expiry by its clock, which may be in step but still
	// slewing.
	longest := w.MaxExpiry - (w.trueTime() - door.process.clock.Now()).Duration()
	all, one := w.fresh(w.MaxExpiry*3/4), w.fresh(min(w.MaxExpiry*3/4, longest))
	w.submit([]pool.Item{all}, w.random.Perm(len(w.machines)), 0, false)
	w.submit([]pool.Item{one}, []int{door.index}, 0, false)
	probes := []pool.Item{all, one}
	if bundles {
		first := w.bundlers.sign(protocol.ID{}, min(w.MaxExpiry*3/4, longest), 1)
		next := w.bundlers.sign(first.ID, w.MaxExpiry*3/4, 2)
		w.submit([]pool.Item{first}, []int{door.index}, 0, false)
		w.submit([]pool.Item{next}, w.random.Perm(len(w.machines)), 0, false)
		probes = append(probes, first, next)
	}
	w.await(RuleBounded, orderWithin, func(m *machine) string {
		for i, item := range probes {
			if _, err := m.process.archive.Lookup(item.ID); err != nil {
				return fmt.Sprintf("has no receipt for probe %d: %v", i, err)
			}
		}
		return ""
	})
}

// probeNever demands proofs for a transaction and a bundle that are not sent, and for a bundle that follows that one.
func (w *world) probeNever() {
	const life = 600 * time.Millisecond
	unsent := w.bundlers.sign(protocol.ID{}, life, 1)
	orphan := w.bundlers.sign(unsent.ID, life, 2)
	w.submit([]pool.Item{orphan}, w.random.Perm(len(w.machines)), 0, false)
	ids := []protocol.ID{w.fresh(life).ID, unsent.ID, orphan.ID}
	w.await(RuleOutcome, life+neverWithin, func(*machine) string {
		for i, id := range ids {
			_, placed := w.judge.positions[id] // liars know every bundle, and may send it
			if deniers := w.judge.deniers[id]; !placed && (deniers == nil || deniers.Len() <= w.genesis.F()) {
				for _, m := range w.honest() {
					m.process.watch(ids[i:])
				}
				return fmt.Sprintf("sees no proof of never for probe %d", i)
			}
		}
		return ""
	})
}

// quiet demands that, with no traffic, every operator lets go of what it held
// and serves the whole feed.
func (w *world) quiet() {
	for _, m := range w.machines {
		if m.liar != nil {
			m.lose() // it could list old transactions for ever
		}
	}
	w.runUntil(w.now + time.Second) // the last frames arrive
	w.await(RuleBounded, orderWithin, func(*machine) string { return w.judge.unordered() })
	w.await(RuleAnswered, w.MaxExpiry+orderWithin, w.judge.unanswered)
	if w.Bundles && w.judge.firstBundles > 0 {
		ids, asked := w.judge.someIDs(), w.trueTime()
		for _, m := range w.honest() {
			w.judge.unproven(m, ids, asked) // await would ask them in turn
		}
		w.await(RuleOutcome, w.MaxExpiry+neverWithin, func(m *machine) string { return w.judge.unproven(m, ids, asked) })
	}
	w.await(RuleTold, settleWithin, w.judge.unended)
	w.await(RuleMemory, drainWithin, w.judge.hoard)
	w.await(RuleReadBack, settleWithin, w.judge.readBack)
	for _, m := range w.honest() {
		m.process.tally()
	}
}
