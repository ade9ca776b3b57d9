package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// horizons is what the judge knows of where units ended.
type horizons struct {
	// horizon has that after each final block, and outputAt the height at which each bundle came out.
	horizon  map[uint64]protocol.Stamp
	outputAt map[protocol.ID]uint64
	// firstBundles is the first height whose rules take bundles, or zero.
	firstBundles  uint64
	firstMarks    uint64 // the same for marks
	firstLongHold uint64 // and for their long hold
	crossover     ledger.Crossover
	// claims has, for each size of the feed, the highest horizon that a desk had
	// at that size.
	claims map[uint64]protocol.Stamp
	// deniers has the operators that have said never of each ID.
	deniers map[protocol.ID]*set.Set
}

// ordered sees what the ledger made of a final block, each time that an operator publishes it.
func (j *judge) ordered(o *ledger.Ordered) {
	height, hash := o.Block.Height, o.Block.Hash()
	if known, ok := j.horizon[height]; ok {
		if known != o.Horizon {
			j.violate(RuleHorizon, "block %d has the horizons %v and %v", height, known, o.Horizon)
		}
		return
	}
	before := j.horizon[height-1]
	if j.horizon[height] = o.Horizon; o.Horizon < before || o.Horizon > o.Watermark {
		j.violate(RuleHorizon, "block %d takes the horizon from %v to %v, with the watermark at %v", height, before, o.Horizon, o.Watermark)
	}
	if (o.Crossover != 0) != o.Rules.OneHorizon || j.crossover != 0 && o.Crossover != 0 && o.Crossover != j.crossover {
		j.violate(RuleHorizon, "block %d has the crossover %v, and another has %v", height, o.Crossover, j.crossover)
	}
	j.crossover = max(j.crossover, o.Crossover)
	if o.Rules.Bundles && j.firstBundles == 0 {
		j.firstBundles = height
	}
	if o.Rules.LongHold && j.firstLongHold == 0 {
		j.firstLongHold = height
	}
	if o.Rules.Marks && j.firstMarks == 0 {
		j.firstMarks = height
	}
	j.outputs[hash] = nil
	for _, tx := range o.Txs {
		j.output[tx.ID] = true
		j.countCrossing(tx.ID, j.results[height-1].Time)
		if tx.IsBundle() {
			j.outputs[hash], j.outputAt[tx.ID] = append(j.outputs[hash], tx.ID), height
		}
		if o.Crossover.ByHorizon(tx.ID) && (tx.Expiry() < before || !o.Rules.Bundles) {
			j.violate(RuleNever, "block %d outputs %s, though the horizon was %v", height, j.describe(tx.ID, j.reports), before)
		}
	}
	j.checkCommitments(hash)
	j.skipped(o.Block, o.Skipped)
}

// decided reports whether the blocks below a height output a bundle, or have a horizon past its expiry.
func (j *judge) decided(id protocol.ID, height uint64) bool {
	at, output := j.outputAt[id]
	return output && at < height || id.UnitExpiry() < j.horizon[height-1]
}

// pinned says how far the horizon is short of a time.
func (j *judge) pinned(since protocol.Stamp) string {
	if short := since - j.horizon[j.head.Result.Height]; j.firstBundles > 0 && short > 0 {
		return fmt.Sprintf("sees a horizon that is %v short", short.Duration())
	}
	return ""
}

// claimed notes that an operator could say never of any unit that expires below a horizon, and is not in its feed.
func (j *judge) claimed(horizon protocol.Stamp, size uint64) {
	j.claims[size] = max(j.claims[size], horizon)
}

// denied hears an operator say never.
func (j *judge) denied(m *machine, never *protocol.Never) {
	if err := never.Verify(j.genesis); err != nil || never.Operator != m.operator {
		j.violate(RuleMessage, "a client refuses a statement of %v: %v", m, err)
	}
	for _, id := range never.IDs {
		if j.deniers[id] == nil {
			j.deniers[id] = new(set.Set)
		}
		j.see("nevers")
		j.deniers[id].Add(m.operator)
		j.checkDenial(id)
	}
}

func (j *judge) checkDenial(id protocol.ID) {
	if position, placed := j.positions[id]; placed && j.deniers[id] != nil {
		j.violate(RuleNever, "operators %v say never of position %d, %s", slices.Collect(j.deniers[id].All()), position, j.describe(id, j.reports))
	}
}

// checkClaims demands that no operator could have said never of a unit that has a position.
func (j *judge) checkClaims() {
	var horizon protocol.Stamp
	for position := range j.head.Result.Size {
		horizon = max(horizon, j.claims[position])
		if entry, known := j.sequence[position]; known && j.crossover.ByHorizon(entry.ID) && entry.ID.UnitExpiry() < horizon {
			j.violate(RuleNever, "an operator without position %d had the horizon %v, past %s", position, horizon, j.describe(entry.ID, j.reports))
		}
	}
}

// someIDs returns those of bundles and their last calls, and of the last transactions of format 1 that cannot stay pending.
func (j *judge) someIDs() (ids []protocol.ID) {
	for _, bundle := range j.bundles {
		id := bundle.Header().ID()
		ids = append(ids, id, id.Call(bundle.Header().CallCount()-1))
	}
	for _, item := range j.clients.sent[max(len(j.clients.sent)-20, 0):] {
		if !j.mayStayPending(item.ID) {
			ids = append(ids, item.ID)
		}
	}
	// A cramped desk looks up only a few at a time.
	if ids = slices.Compact(ids); j.Cramped {
		j.random.Shuffle(len(ids), reflect.Swapper(ids))
		return ids[:min(len(ids), 16)]
	}
	return ids[max(len(ids)-1000, 0):]
}

// unproven asks an operator about some IDs, and names one that has neither a position nor its statement.
// That is due neverWithin after the expiry, or after the first asking.
func (j *judge) unproven(m *machine, units []protocol.ID, asked protocol.Stamp) string {
	if uint64(len(j.sequence)) < j.head.Result.Size || m.process.archive.First() > 0 || len(m.process.archive.Missing()) > 0 {
		return "" // nobody can vouch for what retention has taken
	}
	var open []protocol.ID
	for _, id := range units {
		if _, placed := j.positions[id]; !placed && (j.deniers[id] == nil || !j.deniers[id].Has(m.operator)) {
			if open = append(open, id); (j.trueTime() - max(id.UnitExpiry(), asked)).Duration() > neverWithin {
				j.violate(RuleOutcome, "%v is late to say never of %s", m, j.describe(id, j.reports))
			}
		}
	}
	if len(open) == 0 {
		return ""
	}
	m.process.watch(open)
	return fmt.Sprintf("has not said never of %d IDs, such as %s", len(open), j.describe(open[0], j.reports))
}

// checkChains demands that each bundle's calls are together, and behind all that it follows, however indirectly.
func (j *judge) checkChains() {
	for _, position := range slices.Sorted(maps.Keys(j.sequence)) {
		first := j.sequence[position]
		bundle := j.txs[first.Ref].Body.Bundle()
		if bundle == nil || first.ID != protocol.ID(first.Ref) {
			continue
		}
		j.see("bundles ordered")
		for index := range bundle.Header().CallCount() {
			want := first
			want.Position, want.ID = position+uint64(index), first.ID.Call(index)
			if got, known := j.sequence[want.Position]; known && got != want || want.Position >= j.head.Result.Size {
				j.violate(RuleWhole, "call %d of the bundle at position %d is %+v", index, position, got)
			}
		}
		for after, linked := bundle.Header().After(); linked; {
			if earlier, placed := j.positions[after]; placed && earlier > position {
				j.violate(RuleOwnOrder, "position %d is %s\nand follows position %d, %s", position, j.describe(first.ID, j.reports), earlier, j.describe(after, j.reports))
			} else if placed {
				j.see("bundles ordered after another")
				break // that one is checked in its turn
			}
			j.see("bundles ordered after a dead one")
			dead := j.txs[protocol.Ref(after)]
			if linked = dead != nil; linked {
				after, linked = dead.Body.Bundle().Header().After()
			}
		}
	}
}
