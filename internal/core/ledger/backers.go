package ledger

import (
	"tidewater/internal/core/lane"
	"tidewater/internal/core/order"
	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

// More than f reports prove that an honest operator can supply a body, but only while their lanes
// stand behind them. See journal/bug-a-lost-body-pins-the-ledger.md.

// readMarks takes the marks of a block's segments, even from a barred lane.
func (o *Orderer) readMarks(segments [][]*lane.Segment) {
	if o.lost == nil {
		o.lost, o.sightings = make([]protocol.Stamp, len(o.frontiers)), make([]settle.Sightings, len(o.frontiers))
	}
	for i, path := range segments {
		for _, s := range path {
			// No mark speaks of the future, or a lie would outlast the liar's seat.
			o.lost[i] = max(o.lost[i], min(s.Marks.Lost, s.Frontier))
			o.sightings[i].Add(s.Frontier, min(s.Marks.Seen, o.rule.Watermark()))
		}
	}
}

// backsAbove returns the stamp above which a lane stands behind its reports. It is order.Missing if the lane is given up.
func (o *Orderer) backsAbove(lane int) protocol.Stamp {
	switch {
	case o.lags[lane] >= o.config.patienceTime:
		return order.Missing
	case o.lost == nil:
		return 0
	}
	return o.lost[lane]
}

// hasKey reports whether a pending unit is sure to be output, unless it dies first. No mark changes that.
func (o *Orderer) hasKey(slot order.Slot) bool { return o.rule.Listers(slot) > 2*o.config.Genesis.F() }

// mayLackBody reports whether nothing proves that an honest operator has a pending unit's body.
func (o *Orderer) mayLackBody(slot order.Slot) bool {
	if o.lost == nil || o.isLonely(slot) || o.hasKey(slot) {
		return o.isLonely(slot)
	}
	backers := 0
	o.stamps = o.rule.Stamps(slot, o.stamps[:0])
	for lane, at := range o.stamps {
		if at != order.Missing && at > o.backsAbove(lane) {
			backers++
		}
	}
	return backers <= o.config.Genesis.F()
}
