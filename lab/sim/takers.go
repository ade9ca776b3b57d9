package sim

import (
	"maps"
	"slices"
	"sort"

	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

// reach is how far the honest lanes had gone on the wire.
type reach struct {
	frontiers [protocol.MaxOperators]protocol.Stamp
	// atFinal has those from the moment at which each height could be proved final.
	atFinal [][]protocol.Stamp
}

func (j *judge) noteReach() {
	for len(j.reach.atFinal) < len(j.chain) {
		j.reach.atFinal = append(j.reach.atFinal, slices.Clone(j.reach.frontiers[:j.Operators]))
	}
}

// checkTakers demands that the settled time passes no entry until all is
// ordered that 2f+1 honest lanes had listed before that entry was final.
func (j *judge) checkTakers(final []stamps) {
	heights := slices.Sorted(maps.Keys(j.results))
	covering := func(e protocol.Entry) int {
		return sort.Search(len(heights), func(i int) bool { return j.results[heights[i]].Size > e.Position })
	}
	j.eachPair(func(taker, cancel protocol.Entry) {
		if cancel.Settled() < taker.Time && !protocol.Releases(cancel.Settled(), taker.Time, 0) || covering(taker) == 0 {
			return
		}
		height := heights[covering(taker)-1] + 1 // the taker's, or a lower one
		if j.firstLongHold != 0 && height >= j.firstLongHold {
			if !protocol.Releases(cancel.Settled(), taker.Time, 0) {
				return
			}
		} else if j.firstMarks == 0 || height < j.firstMarks || j.results[heights[covering(cancel)]].Time-taker.Time >= settle.ShortHold {
			return
		}
		listed := 0
		for operator, lane := range final {
			if at, ok := lane[cancel.ID]; ok && at <= j.reach.atFinal[height][operator] && !j.everFaulty(operator) {
				listed++
			}
		}
		if listed > 2*j.genesis.F() {
			j.violate(RuleTakers, "position %d is %v\nposition %d is %v", taker.Position, j.describe(taker.ID, final), cancel.Position, j.describe(cancel.ID, final))
		}
	})
}
