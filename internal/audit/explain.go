package audit

import (
	"fmt"
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/protocol"
)

// maxCycles bounds the cycles in an explanation, besides the one that forced First.
const maxCycles = 8

// Reason names the step of the ordering rule that put one transaction first.
type Reason string

// The reasons.
const (
	// SameBundle: they are calls of one bundle, in the order that their accounts signed.
	SameBundle Reason = "same_bundle"
	// Follows: the second's bundle follows the first's in a chain, so no report
	// that had the second ahead counted.
	Follows Reason = "follows"
	// Blocked: at most f operators had the second ahead, so it had to wait.
	Blocked Reason = "blocked"
	// EarlierKey: more than f had each ahead, and the first had the earlier median.
	EarlierKey Reason = "earlier_key"
	// NoEdge: more than f had each ahead, and the first was needed sooner by a
	// third transaction, or the second was still waiting for one.
	NoEdge Reason = "no_edge"
	// Forced: the second blocked the first, which was forced out of a cycle.
	Forced Reason = "forced"
	// Valve: the second blocked the first, by a lead that the valve ignored.
	Valve Reason = "valve"
)

// Explanation says why one transaction has a lower position than another.
type Explanation struct {
	First  protocol.Entry `json:"first"`
	Second protocol.Entry `json:"second"`
	Reason Reason         `json:"reason"`
	// Height is the block that placed First. By then, ForFirst operators had
	// reported First ahead, and ForSecond had reported Second ahead. Floor is the
	// valve's floor in that block.
	Height    uint64       `json:"height"`
	ForFirst  int          `json:"for_first"`
	ForSecond int          `json:"for_second"`
	Floor     Milliseconds `json:"floor_ms"`
	Views     []View       `json:"views"`
	// Cycles holds the broken cycles that either was on.
	Cycles []Cycle `json:"cycles,omitempty"`
}

// View is one operator's stamps for the two transactions. A stamp is zero if
// the operator reported none.
type View struct {
	Name   string         `json:"name"`
	First  protocol.Stamp `json:"first,omitempty"`
	Second protocol.Stamp `json:"second,omitempty"`
	// Late means that a stamp came after First was placed, and so did not count.
	Late bool `json:"late,omitempty"`
	// OutOfTurn means that the operator reported one of the two before its
	// predecessor, so that report was skipped.
	OutOfTurn bool `json:"out_of_turn,omitempty"`
}

// Cycle is transactions that each had to wait for the next, and the last for the
// first. If Overdue, it is instead a chain that had waited past the deadline.
type Cycle struct {
	Links   []Link `json:"links"`
	Forced  int    `json:"forced"` // the link that was let go first
	Overdue bool   `json:"overdue,omitempty"`
}

// Link is a transaction on a cycle. All operators but Dissenters had its blocker
// ahead of it by Lead. No dissenters means an edge that is never broken. Ref and Blocker
// are IDs, but references under an earlier edition.
type Link struct {
	Ref        protocol.Ref `json:"ref"`
	Blocker    protocol.Ref `json:"blocker"`
	Lead       Milliseconds `json:"lead_ms"`
	Dissenters int          `json:"dissenters"`
}

// explainer follows two transactions through an audit. A nil one does nothing.
type explainer struct {
	Explanation
	genesis *protocol.Genesis
	entries [2]protocol.Entry // First's comes first, once it is placed
	placed  int
	forced  map[protocol.Ref]bool
	// followers has First's bundle and those that come after it by their links, until Second is placed.
	followers map[protocol.ID]bool
	// sightings go on filling in; counted is their stamps when First was placed.
	sightings [2]*sighting
	counted   [2][]protocol.Stamp
}

func newExplainer(g *protocol.Genesis, entries *[2]protocol.Entry) *explainer {
	if entries == nil {
		return nil
	}
	return &explainer{genesis: g, entries: *entries, forced: map[protocol.Ref]bool{}, followers: map[protocol.ID]bool{}}
}

func names(name protocol.Ref, entry protocol.Entry) bool {
	return name == entry.Ref || name == protocol.Ref(entry.ID)
}

// index returns which of the two has a name, or -1.
func (e *explainer) index(name protocol.Ref) int {
	return slices.IndexFunc(e.entries[:], func(entry protocol.Entry) bool { return names(name, entry) })
}

func (e *explainer) trace(rule *order.Order, cycle order.Cycle) {
	if e == nil {
		return
	}
	ours := func(m order.Member) bool { return e.index(rule.Ref(m.Slot)) >= 0 }
	if forced := cycle.Members[cycle.Forced]; ours(forced) {
		e.forced[e.entries[e.index(rule.Ref(forced.Slot))].Ref] = true
	} else if len(e.Cycles) >= maxCycles || !slices.ContainsFunc(cycle.Members, ours) {
		return
	}
	c := Cycle{Forced: cycle.Forced, Overdue: cycle.Overdue}
	for _, m := range cycle.Members {
		link := Link{Ref: rule.Ref(m.Slot), Blocker: rule.Ref(m.Blocker), Dissenters: m.Strength.Dissenters}
		if !m.Strength.Infinite() {
			link.Lead = milliseconds(m.Strength.Lead)
		}
		c.Links = append(c.Links, link)
	}
	e.Cycles = append(e.Cycles, c)
}

// note looks for the two in a block, whose reports c has recorded.
func (e *explainer) note(c *conduct, sealed *ledger.Sealed, origins []origin) {
	if e == nil {
		return
	}
	for _, entry := range sealed.Entries {
		if entry.ID == protocol.ID(entry.Ref) || !entry.ID.InBundle() { // the first of its unit
			if e.placed == 1 && e.followers[origins[0].after] {
				e.followers[entry.ID] = true
			}
			origins = origins[1:]
		}
		switch i := slices.IndexFunc(e.entries[:], func(wanted protocol.Entry) bool { return wanted.ID == entry.ID }); {
		case i < 0:
			continue
		case e.placed == 0:
			e.entries[0], e.entries[1] = e.entries[i], e.entries[1-i]
			e.followers[protocol.ID(entry.Ref)] = entry.ID.InBundle()
			e.genesis = c.committee // whose names the views have
			e.First, e.Height, e.Floor = entry, sealed.Result.Height, milliseconds(sealed.Result.Floor)
			for j := range e.entries {
				e.counted[j] = slices.Clone(c.sighting(*c.naming.OfEntry(&e.entries[j])).stamps)
			}
		default:
			e.Second = entry
		}
		e.sightings[e.placed] = c.sighting(*c.naming.OfEntry(&entry))
		e.placed++
	}
}

func (e *explainer) finish() (*Explanation, error) {
	if e == nil {
		return nil, nil
	}
	if e.placed < 2 || e.sightings[0].partial || e.sightings[1].partial {
		return nil, fmt.Errorf("%w: they lack part of the story of the two transactions", ErrOutOfRange)
	}
	for i, operator := range e.genesis.Operators {
		first, second := e.sightings[0].stamps[i], e.sightings[1].stamps[i]
		e.Views = append(e.Views, View{
			Name: operator.Name, First: orZero(first), Second: orZero(second),
			Late:      first != e.counted[0][i] || second != e.counted[1][i],
			OutOfTurn: e.sightings[0].outOfTurn.Has(i) || e.sightings[1].outOfTurn.Has(i),
		})
	}
	e.ForFirst, e.ForSecond = lanesFor(e.counted[0], e.counted[1]), lanesFor(e.counted[1], e.counted[0])
	switch f := e.genesis.F(); {
	case e.First.Ref == e.Second.Ref:
		e.Reason = SameBundle
	case e.followers[protocol.ID(e.Second.Ref)]:
		e.Reason = Follows
	case e.ForSecond <= f:
		e.Reason = Blocked
	case e.ForFirst > f && key(e.counted[0]) < key(e.counted[1]):
		e.Reason = EarlierKey
	case e.ForFirst > f:
		e.Reason = NoEdge
	case e.forced[e.First.Ref]:
		e.Reason = Forced
	default:
		e.Reason = Valve
	}
	return &e.Explanation, nil
}

func orZero(at protocol.Stamp) protocol.Stamp {
	if at == order.Missing {
		return 0
	}
	return at
}
