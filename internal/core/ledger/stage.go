package ledger

import (
	"slices"

	"tidewater/internal/core/order"
	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

// stage is a part of a block's output whose entries share a time. Only a block after a long stall has several.
type stage struct {
	end  int // in Txs
	time protocol.Stamp
}

// timeOf returns the time of the entries of Txs[i].
func (o *Ordered) timeOf(i int) protocol.Stamp {
	stages := o.stages
	for i >= stages[0].end {
		stages = stages[1:]
	}
	return stages[0].time
}

const (
	// maxDeadline is under protocol.LongestStage, so that each stage moves the settled time.
	maxDeadline = 9 * protocol.Second
	// longestNews is the longest lag that an entry gives under a long hold. One more says that takers are held.
	longestNews = protocol.LongestStage - protocol.Millisecond
	// noOutput is lastOutput from the start of the long hold until its first output.
	noOutput protocol.Stamp = 1
)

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
		time := o.rule.Watermark()
		if out.Rules.SettledTime {
			time = protocol.EntryTime(time, o.settled)
			end := slices.Sorted(slices.Values(o.frontiers))[o.config.Genesis.F()]
			o.raiseSettled(max(o.markedLimit(), end-settle.ShortHold))
			out.settled = o.settled
		}
		o.endStage(time, out)
	}
}

// runHeldStages lets marks hold the settled time back without limit. An entry that cannot give it says only that
// takers are held. That must leave a replay with all that certificates told a live reader, so those give no more
// than the last entry did until every taker has served its delay. See journal/takers-after-a-stall.md.
func (o *Orderer) runHeldStages(out *Ordered) {
	o.lastOutput = max(o.lastOutput, noOutput)
	// All that was received by unheld is out. Stages go by it, so that even a held entry's digits are true.
	unheld := max(o.settled, o.rule.Watermark()-maxDeadline)
	for ended := false; !ended; unheld = max(unheld, o.rule.Settled()) {
		o.output, ended = o.rule.AdvanceTo(unheld.WholeMilliseconds()+longestNews, o.frontiers, o.output[:0])
		watermark := o.rule.Watermark()
		if len(o.output) > 0 {
			if o.allServed() {
				o.settled = max(o.settled, watermark.WholeMilliseconds()-longestNews)
			}
			o.lastOutput = protocol.EntryTime(watermark, o.settled)
		}
		o.raiseSettled(o.markedLimit())
		o.endStage(o.lastOutput, out)
	}
	if o.allServed() {
		out.settled = o.settled
	} else if told := (&protocol.Entry{Time: o.lastOutput}).Settled(); protocol.Releases(told) {
		out.settled = told
	}
}

func (o *Orderer) allServed() bool {
	return o.lastOutput == noOutput || o.settled >= o.lastOutput+settle.Served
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

// endStage takes the rule's output, whose entries get a time.
func (o *Orderer) endStage(time protocol.Stamp, out *Ordered) {
	out.Txs, out.marks = slices.Grow(out.Txs, len(o.output)), slices.Grow(out.marks, len(o.output))
	for outputs := range slices.Chunk(o.output, warmSpan) {
		o.emit(outputs, out)
	}
	out.stages = append(out.stages, stage{len(out.Txs), time})
}
