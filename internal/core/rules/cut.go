package rules

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// The releases of earlier editions started lanes at these heights.
const secondEditionHeight, thirdEditionHeight = 1 << 48, 1 << 49

// editionOfCut returns the edition of a block that names none. It returns 3 for
// edition 4, which Book.Of tells apart. An edition begins for good once n-f
// lanes have started under it, since a tip's height never falls.
func editionOfCut(cut []consensus.Tip) protocol.Edition {
	lacks := func(began func(height uint64) bool) bool {
		below := 0
		for _, tip := range cut {
			if !began(tip.Height) {
				below++
			}
		}
		return below > len(cut)/4
	}
	for i, start := range []uint64{secondEditionHeight, thirdEditionHeight} {
		if lacks(func(height uint64) bool { return height >= start }) {
			return protocol.Edition(i + 1)
		}
	}
	if lacks(lane.Upgraded) {
		return 3
	}
	return protocol.BaseEdition
}
