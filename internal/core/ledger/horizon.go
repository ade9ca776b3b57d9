package ledger

import (
	"container/heap"

	"tidewater/internal/core/order"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// The horizon is the least of the watermark, and the expiry of each pending unit that is viable or in its grace.
// Units that expire below it are dead. ../order/README.md says why that keeps the promises. In format 1, all this
// holds only from the Crossover on.

const (
	// A unit that too few list in time has one or two gracePeriods in which to be relayed: see countTime.
	gracePeriod = protocol.Second
	// dueAhead is how far the watermark moves between two scans of all that is
	// pending. It affects only speed.
	dueAhead = protocol.Second / 2
)

// horizonState is the horizon's part of a checkpoint.
type horizonState struct {
	// grace and nextGrace are past watermarks, and sinceGrace is the time counted since the second.
	grace, nextGrace, sinceGrace protocol.Stamp
	// lags has each lane's counted time behind the watermark. It is nil until the rules take bundles.
	lags []protocol.Stamp
}

// dueSet has every pending unit that expires before until, and some that are pending no longer.
// Most are output before they come into it.
type dueSet struct {
	until protocol.Stamp
	front []order.Name // those that expire at the horizon
	rest  dueHeap
}

type due struct {
	expiry protocol.Stamp
	name   order.Name
}

type dueHeap []due

func (h dueHeap) Len() int           { return len(h) }
func (h dueHeap) Less(i, j int) bool { return h[i].expiry < h[j].expiry }
func (h dueHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *dueHeap) Push(d any)        { *h = append(*h, d.(due)) }

func (h *dueHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// beginBundles drops the format 1 stubs with the format bit, each of which would hide a bundle's header.
func (o *Orderer) beginBundles(out *Ordered) {
	o.drop(o.pendingWhere(func(slot order.Slot) bool { return protocol.ID(o.rule.Ref(slot)).InBundle() }), out)
	o.lags = make([]protocol.Stamp, len(o.frontiers))
	o.dropNotes()
}

// isBundle reports whether a pending unit is one, without loading it.
func (o *Orderer) isBundle(slot order.Slot) bool {
	return o.lags != nil && protocol.ID(o.rule.Ref(slot)).InBundle()
}

// diesByHorizon reports whether a pending unit does.
func (o *Orderer) diesByHorizon(slot order.Slot) bool {
	return o.lags != nil && o.crossover.ByHorizon(protocol.ID(o.rule.Ref(slot)))
}

// noteDue files a pending unit if it is due.
func (o *Orderer) noteDue(slot order.Slot, expiry protocol.Stamp) {
	if expiry < o.due.until {
		heap.Push(&o.due.rest, due{expiry, o.rule.Name(slot)})
	}
}

// countTime takes the time that a block counts for, and the watermark before it. It returns the least expiry that is in its grace.
func (o *Orderer) countTime(counted, before protocol.Stamp, out *Ordered) (grace protocol.Stamp) {
	watermark, advance := out.Watermark, out.Watermark-before
	switch {
	case !out.Rules.SteadyGrace:
		o.sinceGrace += counted
	case advance <= protocol.MaxLag: // operators relay all the while, and a leader must gain nothing by long blocks
		o.sinceGrace += advance
	case before-o.nextGrace <= protocol.MaxLag: // nobody has relayed in this outage, so the period begins again, though only once
		o.sinceGrace = 0
	default:
		o.sinceGrace += counted
	}
	if o.sinceGrace >= gracePeriod {
		o.grace, o.nextGrace, o.sinceGrace = o.nextGrace, watermark, 0
	}
	for lane, frontier := range o.frontiers {
		o.lags[lane] = min(o.lags[lane]+counted, max(watermark-frontier, 0))
	}
	if !out.Rules.SteadyGrace {
		return o.grace
	}
	// What expired within sinceGrace after grace has had a period already. It is not left for a block that would make that over two.
	return max(o.grace, min(o.grace+o.sinceGrace, watermark+advance-2*gracePeriod))
}

// raiseHorizon moves the horizon as far as it can go, and drops what it passes.
func (o *Orderer) raiseHorizon(grace protocol.Stamp, out *Ordered) {
	d := &o.due
	if from := d.until; out.Watermark > from {
		d.until = out.Watermark + dueAhead
		for slot := range o.pending.slots() {
			if expiry := o.expiryOf(slot); expiry >= from && o.diesByHorizon(slot) {
				o.noteDue(slot, expiry)
			}
		}
	}
	var dead []order.Slot
	for {
		for len(d.rest) > 0 && d.rest[0].expiry <= o.horizon {
			d.front = append(d.front, heap.Pop(&d.rest).(due).name)
		}
		if o.horizon >= out.Watermark || o.holdsHorizon(grace) {
			break
		}
		for _, name := range d.front {
			dead = append(dead, name.Slot())
		}
		if d.front, o.horizon = d.front[:0], out.Watermark; len(d.rest) > 0 {
			o.horizon = min(o.horizon, d.rest[0].expiry)
		}
	}
	o.drop(dead, out)
}

// holdsHorizon reports whether a unit that expires at the horizon keeps the
// horizon from rising. It leaves that unit first in due.front, so that later
// blocks find it at once. If there is no such unit, it leaves only pending
// units there.
func (o *Orderer) holdsHorizon(grace protocol.Stamp) bool {
	d := &o.due
	for range len(d.front) {
		name := d.front[0]
		pending := o.rule.Holds(name)
		if pending && (o.horizon >= grace || o.viable(name.Slot())) {
			return true
		}
		if d.front = d.front[1:]; pending {
			d.front = append(d.front, name)
		}
	}
	return false
}

// viable reports whether more than f lanes have listed a unit by its expiry and stand behind that, or still could list it.
func (o *Orderer) viable(slot order.Slot) bool {
	expiry, hopes := o.expiryOf(slot), 0
	o.stamps = o.rule.Stamps(slot, o.stamps[:0])
	for lane, at := range o.stamps {
		above := o.backsAbove(lane)
		if backs := at > above || above != order.Missing && o.hasKey(slot); backs && (at <= expiry || o.frontiers[lane] < expiry) {
			hopes++
		}
	}
	return hopes > o.config.Genesis.F()
}

// Absent returns the lanes that have fallen behind, and for which the horizon will wait at an expiry
// before the next checkpoint. Each counts towards viable as if it listed every unit with that expiry.
func (c *Checkpoint) Absent(expiry protocol.Stamp) (absent set.Set) {
	for lane, lag := range c.lags {
		if expiry < c.Time+CheckpointInterval && c.frontiers[lane] < min(expiry, c.Time-protocol.MaxLag) && lag < protocol.LanePatience {
			absent.Add(lane)
		}
	}
	return absent
}
