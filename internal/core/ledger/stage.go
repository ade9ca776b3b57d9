package ledger

import (
	"slices"

	"tidewater/internal/core/order"
	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

// stage is a part of a block's output whose entries share a time. An entry can give only so long a lag of
// the settled time, so a block after a stall that is longer than that has several.
type stage struct {
	end     int // in Txs
	time    protocol.Stamp
	overdue protocol.Stamp // see protocol.Overdue
}

// stageOf returns the stage of Txs[i].
func (o *Ordered) stageOf(i int) *stage {
	stages := o.stages
	for i >= stages[0].end {
		stages = stages[1:]
	}
	return &stages[0]
}

// maxDeadline is under protocol.ShortLag, so that each stage moves the settled time.
const maxDeadline = 9 * protocol.Second

// runStage runs the rule as far as an entry's time can be from the settled time, and reports whether that ended the block.
func (o *Orderer) runStage(out *Ordered) (ended bool) {
	limit, hold, long := order.Missing, settle.ShortHold, out.Rules.LongHold && o.settled != 0
	switch {
	case long:
		limit, hold = o.settled+protocol.LongLag, settle.LongHold
	case out.Rules.LongHold: // this stage only finds where the settled time begins
		limit, hold = protocol.ShortLag, 0
	case out.Rules.SettledTime:
		limit = o.settled + protocol.ShortLag
	}
	o.output, ended = o.rule.AdvanceTo(limit, o.frontiers, o.output[:0])
	s := stage{time: o.rule.Watermark()}
	if long {
		s.overdue = protocol.Overdue(s.time, o.settled)
	}
	if out.Rules.SettledTime {
		s.time = protocol.EntryTime(s.time, o.settled)
		o.settled = max(o.settled, min(o.rule.Settled(), o.settledLimit(hold)).WholeMilliseconds())
		out.settled = o.settled
	}
	out.Txs, out.marks = slices.Grow(out.Txs, len(o.output)), slices.Grow(out.marks, len(o.output))
	for outputs := range slices.Chunk(o.output, warmSpan) {
		o.emit(outputs, out)
	}
	s.end = len(out.Txs)
	out.stages = append(out.stages, s)
	return ended
}

// settledLimit returns how far the settled time may go after a stage, if it may trail the block's watermark by hold.
func (o *Orderer) settledLimit(hold protocol.Stamp) protocol.Stamp {
	if o.lost == nil {
		return order.Missing
	}
	o.stamps = o.stamps[:0]
	for lane := range o.lost {
		o.stamps = append(o.stamps, o.backsAbove(lane))
	}
	watermark := slices.Sorted(slices.Values(o.frontiers))[o.config.Genesis.F()]
	return max(settle.Limit(o.sightings, o.rule.Cleared(o.stamps)), watermark-hold)
}
