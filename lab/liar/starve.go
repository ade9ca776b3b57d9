package liar

import (
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// starve makes the valid cut that hears least from honest operators. The watermark needs n-f lanes, so it takes the
// allies' whole and the most central honest ones up to one time, and of the f that are left only what it owes.
func (a *author) starve(lanes *lane.Lanes, parent []consensus.Tip, allies []int) ([]consensus.Tip, bool) {
	honest := slices.DeleteFunc(slices.Clone(a.g.Leaders), func(operator int) bool { return slices.Contains(allies, operator) })
	heard := honest[:max(len(honest)-a.g.F(), 0)]
	common := protocol.MaxStamp
	for _, operator := range heard {
		common = min(common, lanes.Frontier(operator))
	}
	if common < lanes.Supported()-a.g.Params.Hold {
		return lanes.Propose(parent) // one of them is down, and waiting for it would cost the seat
	}
	return lanes.ProposeUpTo(parent, func(operator int) protocol.Stamp {
		switch {
		case slices.Contains(allies, operator):
			return protocol.MaxStamp
		case slices.Contains(heard, operator):
			return common
		}
		return 0
	})
}

// withholdAcks acknowledges no honest lane, so that a cut owes one only what f+1 honest tips acknowledge.
func withholdAcks(acks []uint64, allies []int) {
	for operator := range acks {
		if !slices.Contains(allies, operator) {
			acks[operator] = 0
		}
	}
}
