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
	// ShortLag is the longest lag that an entry's time can give by itself.
	ShortLag = maxSettledLag * Millisecond
	// LongLag is the longest that it can give together with its batch: over 49 days.
	LongLag = ShortLag + (overdueFlag>>batchBits-1)*Millisecond

	// A batch field with overdueFlag has the rest of a longer lag, in milliseconds, above the
	// lowest batchBits of the batch's number. It stays under 2^53, so that JSON carries it exactly.
	overdueFlag = 1 << 52
	batchBits   = 20
	batchMask   = 1<<batchBits - 1
)

// EntryTime returns the time of a block's entries, which is under 2 ms after
// its watermark. The digits below one millisecond encode the settled time
// before those entries, as far back as ShortLag. Overdue gives the rest.
func EntryTime(watermark, settled Stamp) Stamp {
	watermark = watermark.WholeMilliseconds()
	return watermark + Millisecond + maxSettledLag - min((watermark-settled)/Millisecond, maxSettledLag)
}

// Overdue returns how much earlier the settled time is than EntryTime says.
func Overdue(watermark, settled Stamp) Stamp {
	return max(watermark.WholeMilliseconds()-ShortLag-settled, 0)
}

// EntryBatch returns an entry's Batch. That is the batch's number, unless the settled time is overdue.
func EntryBatch(number uint64, overdue Stamp) uint64 {
	if overdue == 0 {
		return number
	}
	return overdueFlag | uint64(overdue/Millisecond)<<batchBits | number&batchMask
}

// BatchStep takes two entries' Batch, and returns how many batches later the second is.
// If the settled time of either is overdue, the answer is modulo 2^20.
func BatchStep(earlier, later uint64) uint64 {
	if (earlier|later)&overdueFlag != 0 {
		return (later - earlier) & batchMask
	}
	return later - earlier
}

// Settled returns the settled time before e's block, or before e's stage of the
// block. For an entry from before the network enabled bundles, the result
// promises nothing: it is an arbitrary time in the 10 s before e.Time.
func (e *Entry) Settled() Stamp {
	lag := maxSettledLag - e.Time%Millisecond
	if e.Batch&overdueFlag != 0 {
		lag += Stamp(e.Batch % overdueFlag >> batchBits)
	}
	return e.Time.WholeMilliseconds() - Millisecond - lag*Millisecond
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
