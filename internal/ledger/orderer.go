package ledger

import (
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/order"
	"tidewater/internal/order/simd"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// Input is a block with the reports that it adds to its parent.
type Input struct {
	Block *consensus.Block
	// Segments holds each lane's new segments, oldest first.
	Segments [][]*lane.Segment
}

// Ordered is what the ordering rule made of one block.
type Ordered struct {
	Block     *consensus.Block
	Watermark protocol.Stamp
	// Txs is the block's output in order. Where several *pool.Tx share a Ref, it
	// holds the one that made the reference pending.
	Txs []*pool.Tx
	// Ignored holds transactions that will never be output, because they are dead,
	// were ordered before, or were abandoned for want of a body. Each is named
	// once between restores, and none that Txs has named.
	Ignored []*pool.Tx
	// Skipped holds the reports that did not count although their reference may
	// yet be ordered. The lane may list it again.
	Skipped []Skip
	// Room is, for each lane, how many entries later blocks are sure to count. It
	// is negative if the lane is barred, or will be by its next entry.
	Room []int
	// Survey is for monitoring only.
	Survey order.Survey

	closes     []bool // whether the batch closes after Txs[i]
	floor      protocol.Stamp
	checkpoint *Checkpoint // the Orderer's part of one
}

// Skip is a report that did not count: its stamp was not above the lane's
// frontier, its expiry was too far ahead, or the lane had too many lonely references.
type Skip struct {
	Lane int
	Tx   *pool.Tx
}

// TakesCheckpoint reports whether sealing the block will yield a checkpoint.
func (o *Ordered) TakesCheckpoint() bool { return o.checkpoint != nil }

// A transaction's Ledger word caches its state, to save n-1 of its n lookups.
// The high half names an era, which ends at every Restore and Rewind, so a word
// left by another history never matches. The low half is a slot, or done.
const done = 1<<32 - 1

var eras atomic.Uint32

// Orderer is the first stage. It belongs to one goroutine.
type Orderer struct {
	config Config
	rule   *order.Order
	era    uint64
	head   protocol.Hash // the block last ordered
	chain  checkpointChain
	orderState

	pending *pendingSet
	ordered *table // unexpired references that were output, by their count

	capped bool // the block being read is of the first edition
	pieces []piece
	output []order.Output
}

// orderState is the Orderer's own part of a checkpoint.
type orderState struct {
	frontiers []protocol.Stamp
	outputs   uint64 // references output so far
	// A mark is a past watermark with the count of outputs then. See abandon.
	markTime    protocol.Stamp
	markOutputs uint64
	bars        bars
}

// Order runs one block, whose parent must be the block last ordered or restored.
func (o *Orderer) Order(in Input) *Ordered {
	if in.Block.Parent != o.head {
		panic(fmt.Sprintf("ledger: block %d does not extend the block last ordered", in.Block.Height))
	}
	o.head = in.Block.Hash()
	out := &Ordered{Block: in.Block}
	before := o.rule.Watermark()
	segments := in.Segments
	if o.capped = firstEdition(in.Block); !o.capped {
		segments = o.enforceBars(segments, out)
	}
	o.read(segments, out)

	o.output = o.rule.Advance(o.frontiers, o.output[:0])
	out.Watermark, out.floor, out.Survey = o.rule.Watermark(), o.rule.Floor(), o.rule.Survey()
	out.Txs, out.closes = make([]*pool.Tx, 0, len(o.output)), make([]bool, 0, len(o.output))
	for outputs := range slices.Chunk(o.output, warmSpan) {
		o.emit(outputs, out)
	}
	if out.Watermark/CheckpointInterval > before/CheckpointInterval {
		o.abandon(out)
		out.checkpoint = o.beginCheckpoint(out)
	}
	out.Room = o.Room()
	return out
}

// emit moves references from pending to ordered.
func (o *Orderer) emit(outputs []order.Output, out *Ordered) {
	var hashes [warmSpan]uint64
	for i, output := range outputs {
		ref := o.rule.Ref(output.Slot)
		name := hashOf((*[32]byte)(&ref))
		hashes[i] = name.hash
		o.ordered.warm(name)
		o.pending.warm(o.pending.hashes[output.Slot])
		simd.Touch(&o.pending.txs[output.Slot].Ledger)
	}
	for i, output := range outputs {
		ref := o.rule.Ref(output.Slot)
		o.ordered.add(hashed{(*[32]byte)(&ref), hashes[i]}, o.outputs)
		tx := o.release(output.Slot)
		o.outputs++
		out.Txs, out.closes = append(out.Txs, tx), append(out.closes, output.Closes)
	}
}

// admit applies the rules of admission to one entry of a lane.
func (o *Orderer) admit(lane int, tx *pool.Tx, at protocol.Stamp, out *Ordered) {
	if tx.Ledger == o.era|done {
		return
	}
	expiry := tx.Ref.Expiry()
	if at <= o.frontiers[lane] || expiry-o.config.Genesis.Params.MaxExpiry > at {
		out.Skipped = append(out.Skipped, Skip{lane, tx})
		return
	}
	if tx.Ledger&^done == o.era {
		o.rule.Report(lane, order.Slot(tx.Ledger&done), at)
		return
	}
	hash := hashRef(&tx.Ref)
	slot, pending := o.pending.find(&tx.Ref, hash)
	switch {
	case pending:
	case expiry < o.rule.Watermark() || o.wasOrdered(tx):
		tx.Ledger = o.era | done
		out.Ignored = append(out.Ignored, tx)
		return
	case o.capped && o.rule.Lonely(lane) >= o.config.maxLonely:
		out.Skipped = append(out.Skipped, Skip{lane, tx})
		return
	default:
		slot = o.rule.Add(tx.Ref)
		o.hold(slot, tx, hash)
	}
	o.rule.Report(lane, slot, at)
}

func (o *Orderer) wasOrdered(tx *pool.Tx) bool {
	_, found := o.ordered.get(hashOf((*[32]byte)(&tx.Ref)))
	return found
}

// hold notes a pending reference. Only this one pointer caches the slot, since
// release could not clear it from any other.
func (o *Orderer) hold(slot order.Slot, tx *pool.Tx, hash uint32) {
	o.pending.add(slot, tx, hash)
	tx.Ledger = o.era | uint64(slot)
}

func (o *Orderer) release(slot order.Slot) *pool.Tx {
	tx := o.pending.remove(slot)
	tx.Ledger = o.era | done
	return tx
}

// abandon drops the lonely references that expired long ago. They block nothing
// and may never get a body, yet each keeps every ID of later expiry remembered.
func (o *Orderer) abandon(out *Ordered) {
	if o.outputs-o.markOutputs < o.config.patience {
		return
	}
	for i, tx := range o.pending.txs {
		if slot := order.Slot(i); tx != nil && tx.Ref.Expiry() < o.markTime && o.rule.Drop(slot) {
			out.Ignored = append(out.Ignored, o.release(slot))
		}
	}
	o.markTime, o.markOutputs = out.Watermark, o.outputs
}

func (o *Orderer) beginCheckpoint(out *Ordered) *Checkpoint {
	c := &Checkpoint{
		Block: out.Block, Time: out.Watermark, floor: out.floor, horizon: out.Watermark,
		orderState: o.orderState, snapshot: o.rule.AppendSnapshot(nil),
	}
	c.frontiers = slices.Clone(o.frontiers)
	for slot, tx := range o.pending.txs {
		if tx != nil { // the rule's copies lie together, and the transactions do not
			c.horizon = min(c.horizon, o.rule.Ref(order.Slot(slot)).Expiry())
		}
	}
	o.bars = o.bars.lift(c.horizon)
	c.bars = o.bars
	o.chain = append(o.chain, o.head)
	return c
}

// Pending lists the pending transactions, and whether a lane has reported each.
func (o *Orderer) Pending(lane int) iter.Seq2[*pool.Tx, bool] {
	return func(yield func(*pool.Tx, bool) bool) {
		for slot, tx := range o.pending.txs {
			if tx != nil && !yield(tx, o.rule.Reported(lane, order.Slot(slot))) {
				return
			}
		}
	}
}

// IsLonely reports whether f or fewer lanes list a transaction that Pending gave.
func (o *Orderer) IsLonely(tx *pool.Tx) bool {
	return o.rule.Listers(order.Slot(tx.Ledger&done)) <= o.config.Genesis.F()
}

// Lonely counts a lane's pending references that f or fewer lanes list.
func (o *Orderer) Lonely(lane int) int { return o.rule.Lonely(lane) }

// Watermark returns the watermark of the block last ordered.
func (o *Orderer) Watermark() protocol.Stamp { return o.rule.Watermark() }

// Counts returns how many references are pending, and how many ordered ones are
// remembered.
func (o *Orderer) Counts() (pending, remembered int) { return o.pending.count, o.ordered.len() }
