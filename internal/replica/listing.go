package replica

import (
	"tidewater/internal/core/backlog"
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// listing decides what goes into the own lane, and signs it: clients' frames, relays of what
// other lanes list, and the sweep. It also meters what each lane's entries cost.
type listing struct {
	*common
	exchange  exchangeForListing
	execution executionForListing
	machine   agreementForListing

	own    ownLane
	window backlog.Window
	rival  rival
	forms  forms

	gate          gate
	awaited       awaited
	confirmations []confirmation

	relay  relay
	sweep  sweep
	checks checks

	junk    junk
	entries entries
	breaks  breaks
	overdue protocol.Stamp // the last watermark at which the order waited past its deadline
}

func (ls *listing) open(c *common, exchange exchangeForListing, execution executionForListing, machine agreementForListing) {
	ls.common, ls.exchange, ls.execution, ls.machine = c, exchange, execution, machine
	ls.own.writer = lane.NewWriter(c.Genesis, c.Self, c.Key)
}

func (ls *listing) status() ownStatus {
	return ownStatus{rejoined: ls.own.rejoined, stale: ls.own.stale, displaced: ls.rival.waiting,
		noRoom: ls.own.room <= ls.reserve() && !ls.backlogged(), bundles: ls.gate.enabled, window: ls.window.State()}
}

func (ls *listing) noteOrdered(o *ledger.Ordered, own []*lane.Segment, lonely int) {
	ls.own.lonely = lonely
	if o.Overdue {
		ls.overdue = o.Watermark
	}
	ls.chargeBreaks(breaksOf(o), o.Watermark)
	ls.examine(o.Losers)
	ls.forgetSkipped(o.Skipped, own)
}

func (ls *listing) noteFinal(b *consensus.Block) {
	ls.gate.enabled = ls.gate.enabled || ls.Rules.Check(b) == nil && ls.Rules.Of(b, true).Bundles
	ls.noteTaken(b.Cut[ls.Self].Height)
}

func (ls *listing) forgetRelays() {
	ls.relay.forget()
	ls.sweep = sweep{}
}
