package liar

import (
	"tidewater/internal/core/pool"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// delayCancels reports the victims' cancels late, along with the rest of their
// bundles.
func delayCancels(l *Liar, fault workload.Fault) *lie {
	victims := l.Scene.MakerKeys(fault.VictimMakers)
	cancels := func(call protocol.Call) bool {
		_, victim := victims[call.Account]
		return victim && scene.TradeOf(call.Payload) == scene.Cancel
	}
	return &lie{starves: true, report: func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
		if hasCall(tx.Body, cancels) {
			return stamp + protocol.SpanOf(fault.Delay.Duration())
		}
		return stamp
	}}
}
