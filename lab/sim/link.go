package sim

import (
	"slices"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
)

// doorLink carries a door's batches to its desk, at once unless it is held.
type doorLink struct {
	process   *process
	line      *desk.Line
	heldUntil time.Duration
	onTheWay  []*deskapi.Batch
}

func (p *process) link(d *door.Door) *doorLink {
	return door.Beside(d, func(side deskapi.Door) *doorLink { return &doorLink{process: p, line: p.desk.Attach(side)} })
}

// Hand implements deskapi.Desk.
func (l *doorLink) Hand(batch *deskapi.Batch) {
	if l.process.now < l.heldUntil {
		items := slices.Clone(batch.Items)
		for i := range items {
			items[i].Body = slices.Clone(items[i].Body)
		}
		l.onTheWay = append(l.onTheWay, &deskapi.Batch{Sent: batch.Sent, Pending: batch.Pending, Lapsed: batch.Lapsed, Full: batch.Full,
			Events: slices.Clone(batch.Events), Items: items, IDs: slices.Clone(batch.IDs)})
		return
	}
	for _, held := range l.onTheWay {
		l.line.Hand(held)
	}
	l.onTheWay = nil
	if l.line.Hand(batch); len(l.process.handed) > 0 {
		l.process.post(func() {})
	}
}

// holdLink now and then keeps a storm's frames on their way to the desk, mostly for a moment.
func (p *process) holdLink() {
	if !p.Cramped || p.now >= p.Storm || !p.oneIn(4) {
		return
	}
	length := p.upTo(deskapi.MaxTrail)
	if p.oneIn(16) {
		p.see("stalls of a door's link")
		length = p.upTo(2 * deskapi.MaxHold)
	}
	p.uplink.heldUntil = max(p.uplink.heldUntil, min(p.now+length, p.Storm))
}
