//nolint:staticcheck // QF1008: naming the part says whose job a call is.
package replica

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// listing decides what goes into the own lane, and signs it. It only joins its parts, each of
// which has one job, and refers to none that comes after it here but through a function.
type listing struct {
	*common

	conduct          // what each lane's entries cost the others
	vetting          // what is taken on few lanes' word
	outcomes         // what clients are told
	gate             // the turns of bundles
	own      ownLane // what the lane has room for, and its entries
	forms            // how much of those it spells out
	signer           // its segments, restarts and keys
	intake           // clients' frames
	relay            // what other lanes list
	sweep            // what the order still awaits
}

func (ls *listing) open(c *common, exchange exchangeForListing, execution executionForListing, machine agreementForListing) {
	ls.common = c
	ls.conduct = conduct{common: c, execution: execution}
	ls.vetting = vetting{common: c, exchange: exchange, checked: func() { ls.relay.lines.stirred = true }}
	ls.outcomes = outcomes{common: c, execution: execution}
	ls.gate = gate{common: c, execution: execution, window: &ls.own.window, place: ls.intake.place, bringIn: ls.relay.bringIn}
	conduct, vetting, gate, own := &ls.conduct, &ls.vetting, &ls.gate, &ls.own
	ls.own = ownLane{common: c, execution: execution, conduct: conduct, gate: gate, writer: lane.NewWriter(c.Genesis, c.Self, c.Key)}
	own.forwards.Bound, own.forwards.Lanes = float64(vetting.relayRate().Burst), c.Genesis.N()
	ls.forms = forms{common: c, exchange: exchange, own: own}
	ls.signer = signer{common: c, exchange: exchange, execution: execution, machine: machine, conduct: conduct, vetting: vetting, gate: gate, own: own}
	ls.intake = intake{common: c, conduct: conduct, outcomes: &ls.outcomes, gate: gate, own: own, forms: &ls.forms}
	ls.relay = relay{common: c, exchange: exchange, execution: execution, conduct: conduct, vetting: vetting, gate: gate, own: own, forms: &ls.forms}
	ls.sweep = sweep{common: c, exchange: exchange, execution: execution, conduct: conduct, vetting: vetting, own: own, relay: &ls.relay}
}

func (ls *listing) status() ownStatus {
	return ownStatus{rejoined: ls.own.rejoined, stale: ls.own.stale, displaced: ls.signer.rival.waiting,
		noRoom: ls.own.room <= ls.own.reserve() && !ls.own.backlogged(), bundles: ls.gate.enabled, window: ls.own.backlog()}
}

func (ls *listing) noteOrdered(o *ledger.Ordered, own []*lane.Segment, lonely int) {
	ls.own.lonely = lonely
	ls.conduct.noteOrdered(o)
	ls.vetting.examine(o.Losers)
	ls.signer.forgetSkipped(o.Skipped, own)
}

func (ls *listing) noteFinal(b *consensus.Block) {
	ls.gate.enabled = ls.gate.enabled || ls.Rules.Check(b) == nil && ls.Rules.Of(b, true).Bundles
	ls.signer.noteTaken(b.Cut[ls.Self].Height)
}

func (ls *listing) forgetRelays() {
	ls.relay.forget()
	ls.sweep.left = nil
}

// endPass lists what has had its turn since the pass's arrivals.
func (ls *listing) endPass() {
	ls.gate.passWindow()
	ls.own.forwards.settle(ls.own.execution.result().Time)
	ls.gate.listReady(ls.now.Clock)
	ls.gate.woken, ls.gate.held.fresh = 0, ls.now.Clock-protocol.SpanOf(staleAfter)
	ls.own.window.Mark(ls.now.Clock)
}

func (ls *listing) noteRoom(block *consensus.Block, room []int) { ls.own.noteRoom(block, room) }

func (ls *listing) fullRoom() int { return ls.own.fullRoom() }
