package ledger

import (
	"slices"

	"tidewater/internal/core/order"
	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

// stage is a part of a block's output whose entries share a time. Only a block after a long stall has several.
type stage struct {
	end       int // in Txs
	watermark protocol.Stamp
	settled   protocol.Stamp // before it
}

// stageOf returns the stage of Txs[i].
func (o *Ordered) stageOf(i int) stage {
	stages := o.stages
	for i >= stages[0].end {
		stages = stages[1:]
	}
	return stages[0]
}

// maxDeadline is under protocol.LongestLag, so that each stage moves the settled time.
const maxDeadline = 9 * protocol.Second

// runStages runs the rule to the end of a block, each time as far as an entry's time can be from the settled time.
func (o *Orderer) runStages(out *Ordered) {
	if out.Rules.LongHold {
		o.runHeldStages(out)
		return
	}
	for ended := false; !ended; {
		limit := order.Missing
		if out.Rules.SettledTime {
			limit = o.settled + protocol.LongestStage
		}
		o.output, ended = o.rule.AdvanceTo(limit, o.frontiers, o.output[:0])
		before := o.settled
		if out.Rules.SettledTime {
			end := slices.Sorted(slices.Values(o.frontiers))[o.config.Genesis.F()]
			o.raiseSettled(max(o.markedLimit(), end-settle.ShortHold))
		}
		o.endStage(before, out)
	}
}

// runHeldStages lets marks hold the settled time back for any time.
func (o *Orderer) runHeldStages(out *Ordered) {
	// All that was received by unheld is out. Stages go by it, so that even a limited time is true of that.
	unheld := max(o.settled, o.rule.Watermark()-maxDeadline)
	for ended := false; !ended; unheld = max(unheld, o.rule.Settled()) {
		o.output, ended = o.rule.AdvanceTo(unheld.WholeMilliseconds()+protocol.LongestLag, o.frontiers, o.output[:0])
		before := o.settled
		o.raiseSettled(o.markedLimit())
		o.endStage(before, out)
	}
}

func (o *Orderer) raiseSettled(limit protocol.Stamp) {
	o.settled = max(o.settled, min(o.rule.Settled(), limit).WholeMilliseconds())
}

// markedLimit returns how far the lanes' marks let the settled time go after a stage.
func (o *Orderer) markedLimit() protocol.Stamp {
	if o.lost == nil {
		return order.Missing
	}
	o.stamps = o.stamps[:0]
	for lane := range o.lost {
		o.stamps = append(o.stamps, o.backsAbove(lane))
	}
	return settle.Limit(o.sightings, o.rule.Cleared(o.stamps))
}

// endStage takes the rule's output, and the settled time before it.
func (o *Orderer) endStage(settled protocol.Stamp, out *Ordered) {
	out.Txs, out.marks = slices.Grow(out.Txs, len(o.output)), slices.Grow(out.marks, len(o.output))
	for outputs := range slices.Chunk(o.output, warmSpan) {
		o.emit(outputs, out)
	}
	out.stages, out.settled = append(out.stages, stage{len(out.Txs), o.rule.Watermark(), settled}), o.settled
}
