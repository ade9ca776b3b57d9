package liar

import (
	"tidewater/internal/core/pool"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// delayCancels reports the victims' cancels late.
func delayCancels(l *Liar, fault workload.Fault) *lie {
	victims := l.Scene.MakerKeys(fault.VictimMakers)
	return &lie{starves: true, report: func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
		if _, victim := victims[tx.Body.Tx().Account()]; victim && scene.TradeOf(tx.Body.Tx().Payload()) == scene.Cancel {
			return stamp + protocol.SpanOf(fault.Delay.Duration())
		}
		return stamp
	}}
}
