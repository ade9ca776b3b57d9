package ledger

import "tidewater/protocol"

// Crossover is the expiry from which format 1 lives and dies by the horizon, or zero until the rules have OneHorizon.
// It is the watermark before their first block, and is set once.
//
// What expires sooner keeps the earlier rule, since it may have a proof of never already, or be owed a position. Such
// an ID cannot become pending once the watermark has passed its expiry. If it is pending by then, it lingers until
// it is output or abandoned.
type Crossover protocol.Stamp

// ByHorizon reports whether the horizon decides an ID of either format.
func (c Crossover) ByHorizon(id protocol.ID) bool {
	return id.InBundle() || c != 0 && id.Expiry() >= protocol.Stamp(c)
}

// LingersBefore returns the expiry below which a pending format 1 ID lingers, after a block with this watermark.
func (c Crossover) LingersBefore(watermark protocol.Stamp) protocol.Stamp {
	if c == 0 {
		return watermark
	}
	return protocol.Stamp(c)
}

// Crossover returns that of the checkpoint's block.
func (c *Checkpoint) Crossover() Crossover { return c.crossover }

// beginCrossover has the next scan file the pending format 1 IDs that are due.
func (o *Orderer) beginCrossover() {
	o.crossover, o.due = Crossover(max(o.rule.Watermark(), 1)), dueSet{}
}
