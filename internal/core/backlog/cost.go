package backlog

import (
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// What a bundle costs the network, where a format 1 transaction in a long frame costs 1: see journal/admitting-bundles.md.
const (
	callCost      = 0.4
	signatureCost = 0.4
	// unitCost is for reading, listing and ordering it by itself.
	unitCost = 1.2
)

// Cost returns how many transactions a bundle counts as against the capacity.
func Cost(header *protocol.BundleHeader) float32 {
	work := unitCost + signatureCost*float32(header.AccountCount()) + callCost*float32(header.CallCount())
	return max(work, float32(header.BundleSize())/advice.UnitBytes)
}
