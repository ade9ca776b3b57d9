package replica

import (
	"cmp"
	"slices"

	"tidewater/internal/core/backlog"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// While the own lane's backlog.Window is full, it takes nothing that f or fewer other lanes list, from the gate, relays or
// the sweep. What f+1 list must be ordered anyway, and so needs no room. For clients' frames it is admission that
// keeps to the window, since that knows whom to refuse first.

// An operator that keeps up acknowledges a segment within a round trip, a tick and prompt.
const prompt = protocol.Second / 10

// costOf returns what a run counts for in the window.
func costOf(run *pool.Run) (cost float64) {
	for _, tx := range run.Txs {
		if run.IsBundle() && tx.Body != nil {
			cost += float64(backlog.Cost(tx.Body.Bundle().Header()))
		} else {
			cost += float64(advice.Weigh(protocol.Tx(tx.Body)))
		}
	}
	return cost
}

// passWindow tells the window of blocks that have been stored. Until then their clients still wait.
func (ls *listing) passWindow() {
	watermark := ls.execution.storedWatermark()
	if ls.window.Pass(watermark, ls.now.trueClock()); watermark > ls.gate.trickleFrom {
		ls.gate.trickle = 0
	}
}

// tickWindow takes whether a certified block is being ordered here, and whether f operators are out.
func (ls *listing) tickWindow(ordering, bare bool) {
	ls.window.Tick(ls.now.trueClock(), ls.awaits(ordering), bare)
}

// awaits returns what the next block waits for.
func (ls *listing) awaits(ordering bool) backlog.Hold {
	// An idle lane rests, and then its acknowledgements are old though nobody is slow.
	since, tick := cmp.Or(ls.window.Oldest(), ls.now.Clock), ls.Genesis.Latest().Params.Tick
	var room [protocol.MaxOperators]protocol.Stamp
	late := room[:ls.Genesis.N()]
	for peer := range late {
		if peer != ls.Self {
			late[peer] = max(ls.now.Clock-max(ls.lanes.ReadUntil(peer), since)-protocol.SpanOf(ls.RoundTrip(peer)), 0)
		}
	}
	slices.Sort(late)
	switch needed, most := late[len(late)-1-ls.Genesis.F()], late[len(late)/2]; {
	case needed-most > prompt+tick:
		return backlog.Straggler
	case ordering || needed > prompt+2*tick:
		return backlog.Work
	}
	return backlog.Leader
}
