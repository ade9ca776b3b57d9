package liar

import (
	"tidewater/internal/core/pool"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// reverse mirrors each window of stamps, and so holds the frontier at the window's start until it is over.
// Windows are cut by the clock, so all liars turn the same pairs round.
func reverse(_ *Liar, fault workload.Fault) *lie {
	window := max(protocol.SpanOf(fault.Window.Duration()), 1)
	return &lie{
		report:   func(_ *pool.Tx, stamp protocol.Stamp) protocol.Stamp { return stamp - 2*(stamp%window) + window - 1 },
		frontier: func(now protocol.Stamp) protocol.Stamp { return now - now%window - 1 },
	}
}
