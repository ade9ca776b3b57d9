package audit

import (
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

// maxLookBack bounds how far before its range an audit looks for a start.
const maxLookBack = 600 * protocol.Second

// MostBlocks returns the most blocks that a length of time holds, in any epoch.
func MostBlocks(g *protocol.Genesis, span protocol.Stamp) uint64 {
	tick := min(g.Params.Tick, rules.LongestTick)
	for _, handover := range g.Handovers() {
		tick = min(tick, handover.Committee.Params.Tick)
	}
	return uint64(span/tick) + 1
}

// Starts returns ever earlier heights at which to look for a checkpoint reach
// before block from. The first suits an idle network, which makes the fewest
// blocks. The list includes the height that a busy network needs, so that the
// audit tries it before older blocks, which may be lost.
func Starts(g *protocol.Genesis, from uint64, reach protocol.Stamp) (heights []uint64) {
	span := reach + ledger.CheckpointInterval*5/4
	idle := uint64(span/rules.Known[len(rules.Known)-1].LongestStep(g.Latest().Params.Tick)) + 1
	margins := []uint64{MostBlocks(g, span), MostBlocks(g, span+maxLookBack)}
	for margin := idle; margin < margins[1]; margin *= 2 {
		margins = append(margins, margin)
	}
	slices.Sort(margins)
	for _, margin := range margins {
		heights = append(heights, max(from-min(from, margin), 1))
	}
	return slices.Compact(heights)
}
