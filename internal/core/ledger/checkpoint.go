package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/order"
	"tidewater/internal/core/settle"
	"tidewater/protocol"
)

const (
	// A checkpoint's version is one more than the flags of the parts that it has.
	hasBars      = 1
	hasNaming    = 2
	hasHorizon   = 4
	hasMarks     = 8
	hasCrossover = 16
	hasHold      = 32

	checkpointTag = "tidewater/checkpoint"
)

// Checkpoint is the ledger's state after a block, less what the feed holds. Its
// bytes are the same at every operator. It never changes.
type Checkpoint struct {
	Block *consensus.Block
	// Restore needs the feed's entries from Window up to, but not including, Size.
	Window, Size uint64
	// Time is the block's watermark, and Horizon its Ordered.Horizon.
	Time, Horizon protocol.Stamp

	floor  protocol.Stamp
	oldest protocol.Stamp // nothing of either format that expires before it will be output
	sealState
	orderState
	signatures []byte  // of the IDs in the snapshot
	snapshot   []byte  // the ordering rule's
	frozen     *Frozen // in place of those two, in a savepoint

	bytes []byte
}

// GenesisCheckpoint returns the state before the first block.
func GenesisCheckpoint(g *protocol.Genesis) *Checkpoint {
	c := &Checkpoint{
		Block:      consensus.GenesisBlock(g.N()),
		orderState: orderState{frontiers: make([]protocol.Stamp, g.N())},
	}
	c.snapshot, _ = order.New(Config{Genesis: g}.ruleParams()).Freeze().AppendSnapshot(nil)
	c.encode()
	return c
}

// Bytes returns the checkpoint's binary form, which the caller must not change.
func (c *Checkpoint) Bytes() []byte { return c.bytes }

// Hash computes the hash that its block's Result carries.
func (c *Checkpoint) Hash() protocol.Hash { return HashCheckpoint(c.bytes) }

// HashCheckpoint returns the Hash of the checkpoint with this binary form.
func HashCheckpoint(data []byte) (sum protocol.Hash) {
	digest := sha256.New()
	digest.Write([]byte(checkpointTag))
	digest.Write(data)
	digest.Sum(sum[:0])
	if len(data) > 0 && (data[0]-1)&hasHold != 0 {
		copy(sum[len(sum)-len(protocol.HoldMark):], protocol.HoldMark)
	}
	return sum
}

// Filtered counts the unexpired names that were output and took no position.
func (c *Checkpoint) Filtered() int { return len(c.unplaced) }

// Edge returns the edge of the feed's tree at Size.
func (c *Checkpoint) Edge() protocol.Edge { return c.edge }

// Result computes the result of the checkpoint's block.
func (c *Checkpoint) Result() protocol.Result {
	return protocol.Result{
		Height: c.Block.Height, Size: c.Size, Root: c.edge.Root(),
		Batches: c.batches, Time: c.Time, Floor: c.floor, Checkpoint: c.Hash(),
	}
}

// encode writes these fields, which all operators must agree on. Numbers are big-endian.
//
//	version                                         1 byte
//	the block, and the tree's size and right edge
//	window, time, floor, oldest expiry              8 bytes each
//	batches, whether the last is open, outputs      8 each
//	the mark's time and outputs                     8 each
//	frontiers, and with hasBars the bars            8 for each lane
//	unexpired names that took no position           4, and 32 each
//	with hasHorizon: settled time, horizon, grace,
//	next grace, time since, and each lane's lag     8 each
//	with hasMarks: each lane's loss and sightings   8, and see settle.Sightings
//	with hasCrossover: the crossover                8
//	with hasHold: the last entry's time             8
//	with hasNaming: the naming, and the copies      8; 4 and that many
//	the order's snapshot                            the rest
func (c *Checkpoint) encode() {
	const headroom = 16 << 10
	b := make([]byte, 0, headroom+len(c.unplaced)*len(protocol.Ref{})+len(c.signatures)+len(c.snapshot))
	if b = append(b, 1); c.bars != nil {
		b[0] += hasBars
	}
	b = protocol.AppendEdge(c.Block.Append(b), c.edge)
	var open uint64
	if c.open {
		open = 1
	}
	for _, number := range []uint64{
		c.Window, uint64(c.Time), uint64(c.floor), uint64(c.oldest),
		c.batches, open, c.outputs, uint64(c.markTime), c.markOutputs,
	} {
		b = binary.BigEndian.AppendUint64(b, number)
	}
	for _, stamp := range slices.Concat(c.frontiers, c.bars) {
		b = binary.BigEndian.AppendUint64(b, uint64(stamp))
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(c.unplaced)))
	for i := range c.unplaced {
		b = append(b, c.unplaced[i][:]...)
	}
	if c.lags != nil {
		b[0] += hasHorizon
		for _, stamp := range append([]protocol.Stamp{c.settled, c.Horizon, c.grace, c.nextGrace, c.sinceGrace}, c.lags...) {
			b = binary.BigEndian.AppendUint64(b, uint64(stamp))
		}
	}
	if c.lost != nil {
		b[0] += hasMarks
		for lane, stamp := range c.lost {
			b = c.sightings[lane].Append(binary.BigEndian.AppendUint64(b, uint64(stamp)))
		}
	}
	if c.crossover != 0 {
		b[0] += hasCrossover
		b = binary.BigEndian.AppendUint64(b, uint64(c.crossover))
	}
	if c.teller.Last != 0 {
		b[0] += hasHold
		b = binary.BigEndian.AppendUint64(b, uint64(c.teller.Last))
	}
	if c.naming != 0 {
		b[0] += hasNaming
		b = binary.BigEndian.AppendUint64(b, uint64(c.naming))
		b = binary.BigEndian.AppendUint32(b, uint32(len(c.signatures)))
	}
	from := len(b)
	b = append(append(b, c.signatures...), c.snapshot...)
	c.bytes, c.signatures, c.snapshot = b, b[from:][:len(c.signatures)], b[from+len(c.signatures):]
}

// DecodeCheckpoint reads what Bytes returned, and keeps data. It is cheap: the
// pending IDs, which are most of it, are left for Restore to read.
func DecodeCheckpoint(data []byte) (*Checkpoint, error) {
	r := protocol.NewReader(data)
	parts := r.Uint8() - 1
	if parts > hasBars|hasNaming|hasHorizon|hasMarks|hasCrossover|hasHold || parts&(hasMarks|hasCrossover|hasHold) != 0 && parts&hasHorizon == 0 {
		r.Fail(fmt.Errorf("version %d is unknown", parts+1))
	}
	stamp := func() protocol.Stamp {
		value := r.Uint64()
		if value > uint64(protocol.MaxStamp) {
			r.Fail(errors.New("a time is out of range"))
		}
		return protocol.Stamp(value)
	}
	c := &Checkpoint{Block: consensus.ReadBlock(r), bytes: data}
	c.edge = r.Edge()
	c.Size, c.Window = c.edge.Size(), r.Uint64()
	c.Time, c.floor, c.oldest = stamp(), stamp(), stamp()
	c.Horizon = c.Time
	c.batches = r.Uint64()
	open := r.Uint64()
	c.open, c.outputs, c.markTime, c.markOutputs = open == 1, r.Uint64(), stamp(), r.Uint64()
	for range c.Block.Cut {
		c.frontiers = append(c.frontiers, stamp())
	}
	if parts&hasBars != 0 {
		for range c.Block.Cut {
			c.bars = append(c.bars, stamp())
		}
	}
	c.unplaced = make([]protocol.Ref, r.Count(len(protocol.Ref{}), math.MaxInt32))
	for i := range c.unplaced {
		c.unplaced[i] = protocol.Ref(r.Hash())
	}
	if parts&hasHorizon != 0 {
		c.settled, c.Horizon, c.grace, c.nextGrace, c.sinceGrace = stamp(), stamp(), stamp(), stamp(), stamp()
		for range c.Block.Cut {
			c.lags = append(c.lags, stamp())
		}
	}
	if parts&hasMarks != 0 {
		for range c.Block.Cut {
			c.lost, c.sightings = append(c.lost, stamp()), append(c.sightings, settle.Read(r))
		}
	}
	if parts&hasCrossover != 0 {
		if c.crossover = Crossover(stamp()); c.crossover == 0 {
			r.Fail(errors.New("its crossover is zero"))
		}
	}
	if parts&hasHold != 0 {
		if c.teller.Last = stamp(); c.teller.Last == 0 {
			r.Fail(errors.New("its last entry has no time"))
		}
	}
	if parts&hasNaming != 0 {
		c.naming = Naming(stamp())
		c.signatures = r.Bytes(r.Count(1, math.MaxInt32))
	}
	c.snapshot = r.Bytes(r.Len())
	if open > 1 || c.Window > c.Size || c.batches > c.Size || c.Size > c.outputs || c.markOutputs > c.outputs || max(c.Horizon, c.settled, protocol.Stamp(c.crossover)) > c.Time {
		r.Fail(errors.New("its counters contradict each other"))
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("decode checkpoint: %w", err)
	}
	return c, nil
}
