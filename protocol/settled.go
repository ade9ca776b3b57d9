package protocol

import "encoding/binary"

// Whatever every honest operator had received by the settled time has a
// position. The settled time is a whole number of milliseconds, and never
// falls. An Entry carries the settled time before its block, and a Result
// carries the settled time after its block. So a reader of entries alone learns
// it at the same positions as a reader of every certificate.

const (
	stampSize = 8
	// maxSettledLag is the most milliseconds by which the settled time can trail
	// an entry's watermark. EntryTime stores that lag in the digits below one
	// millisecond.
	maxSettledLag = Millisecond - 1
	// LongestStage is how far past the settled time one stage of a block may
	// order. The entries of a stage share a time.
	LongestStage = maxSettledLag * Millisecond
)

// EntryTime returns the time of a block's entries, which is under 2 ms after
// its watermark. The digits below one millisecond encode the settled time
// before those entries. A block that spans more than LongestStage has one such
// time for each stage.
func EntryTime(watermark, settled Stamp) Stamp {
	watermark = watermark.WholeMilliseconds()
	return watermark + Millisecond + maxSettledLag - min((watermark-settled)/Millisecond, maxSettledLag)
}

// Settled returns the settled time before e's block, or before e's stage of the
// block. For an entry from before the network enabled bundles, the result
// promises nothing: it is an arbitrary time in the 10 s before e.Time.
func (e *Entry) Settled() Stamp {
	return e.Time.WholeMilliseconds() - Millisecond - (maxSettledLag-e.Time%Millisecond)*Millisecond
}

// Settled returns the settled time after the block. It is zero if the
// block takes a checkpoint, or is from before the network took bundles.
func (r *Result) Settled() Stamp {
	if r.HasCheckpoint() {
		return 0
	}
	return Stamp(binary.BigEndian.Uint64(r.Checkpoint[:]))
}

// SetSettled sets the settled time of a block that takes no checkpoint.
func (r *Result) SetSettled(settled Stamp) {
	binary.BigEndian.PutUint64(r.Checkpoint[:], uint64(settled))
}

// HasCheckpoint reports whether the block takes a checkpoint.
func (r *Result) HasCheckpoint() bool { return [24]byte(r.Checkpoint[stampSize:]) != [24]byte{} }
