package protocol

import "encoding/binary"

// The settled time is one by which all that every honest operator had received has a position. It is a whole
// number of milliseconds, and never falls. An entry has the one before its block, and a result the one after.
// So a reader of the entries alone learns it at the same positions as one that sees every certificate.

const (
	stampSize = 8
	// maxSettledLag is the most milliseconds that the digits of a time below one millisecond can count.
	maxSettledLag = Millisecond - 1
	// LongestStage is as far past the settled time as entries that share a time can be ordered.
	LongestStage = maxSettledLag * Millisecond
)

// EntryTime returns the time of a block's entries: under 2 ms after its watermark, with last digits that
// give the settled time before them. A block that goes further than LongestStage has a time for each stage.
func EntryTime(watermark, settled Stamp) Stamp {
	watermark = watermark.WholeMilliseconds()
	return watermark + Millisecond + maxSettledLag - min((watermark-settled)/Millisecond, maxSettledLag)
}

// Settled returns the settled time before e's block, or before its stage of that.
// For an entry from before the network took bundles, it is some time in the 10 s before e's, and promises nothing.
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

// HasCheckpoint reports whether the block takes one.
func (r *Result) HasCheckpoint() bool { return [24]byte(r.Checkpoint[stampSize:]) != [24]byte{} }
