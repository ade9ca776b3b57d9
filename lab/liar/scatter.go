package liar

import (
	"math/rand/v2"

	"tidewater/internal/core/pool"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// scatter reports each unit late by a random part of the window. No two liars agree.
func scatter(_ *Liar, fault workload.Fault) *lie {
	window := max(protocol.SpanOf(fault.Window.Duration()), 1)
	return &lie{report: func(_ *pool.Tx, stamp protocol.Stamp) protocol.Stamp { return stamp + rand.N(window) }}
}
