package protocol

import "encoding/binary"

// Whatever every honest operator had received by the settled time has a
// position. The settled time is a whole number of milliseconds, and never
// falls. An Entry carries the settled time before its block, and a Result
// carries the settled time after its block. So a reader of entries alone learns
// it at the same positions as a reader of every certificate.
//
// An entry can say only that the time trails its own by up to 10 s. From edition 8, the longest
// such lag means that takers are still held. Earlier editions gave it no such meaning, so a
// reader needs an entry's edition, which each Result of edition 8 shows.

const (
	stampSize = 8
	// maxSettledLag is the most milliseconds by which the settled time can trail
	// an entry's watermark. EntryTime stores that lag in the digits below one
	// millisecond.
	maxSettledLag = Millisecond - 1
	// LongestStage is how far past the settled time one stage of a block may
	// order. The entries of a stage share a time.
	LongestStage = maxSettledLag * Millisecond

	// HoldMark ends the hash of each checkpoint from edition 8 on.
	HoldMark = "holds8"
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
// block. Just after a long stall it is a time that [Releases] no taker. For an entry from before
// the network enabled bundles, it promises nothing: it is an arbitrary time in the 10 s before e.Time.
func (e *Entry) Settled() Stamp {
	settled := e.Time.WholeMilliseconds() - Millisecond - (maxSettledLag-e.Time%Millisecond)*Millisecond
	if e.hasLongestLag() && !e.holdEnded {
		return settled + 1
	}
	return settled
}

func (e *Entry) hasLongestLag() bool { return e.Time%Millisecond == 0 }

// Releases reports whether takers may be released by a settled time. One that holds
// them, since cancels may yet come that a stall kept out, is 100 ns past a millisecond.
func Releases(settled Stamp) bool { return settled%Millisecond != 1 }

// NoteEditions makes the Settled of each entry from before edition 8 mean what it did then.
// The page must be verified. The client's Follow has done both.
func (p *Proven) NoteEditions(g *Genesis) {
	for i := range p.Entries {
		if e := &p.Entries[i]; e.hasLongestLag() {
			e.holdEnded = !p.resultInTermOf(g, e.Position).HoldsTakers()
		}
	}
}

// resultInTermOf returns a result of the term that gave a position. The edition changes only with the term.
func (p *Proven) resultInTermOf(g *Genesis, position uint64) *Result {
	for term := range TermOfView(p.Certificate.View) {
		if next, err := g.At(term + 1); err == nil && position < next.Seam().Result.Size {
			return &next.Seam().Result
		}
	}
	return &p.Certificate.Result
}

// Settled returns the settled time after the block. It is zero if the block takes a checkpoint,
// holds takers after a long stall, or is from before the network took bundles.
func (r *Result) Settled() Stamp {
	if r.HasCheckpoint() {
		return 0
	}
	return (r.settledField() + 1).WholeMilliseconds()
}

func (r *Result) settledField() Stamp { return Stamp(binary.BigEndian.Uint64(r.Checkpoint[:])) }

// SetSettled sets the settled time of a block that takes no checkpoint.
func (r *Result) SetSettled(settled Stamp) {
	binary.BigEndian.PutUint64(r.Checkpoint[:], uint64(settled))
}

// SetHeldSettled is SetSettled from edition 8 on. It stores a time that is 100 ns early, or else
// 100 ns past zero. That shows the edition, and is still true for a reader that knows none.
func (r *Result) SetHeldSettled(settled Stamp) { r.SetSettled(max(settled-1, 1)) }

// HoldsTakers reports whether the block is of edition 8 or later, which holds takers through a stall of any length.
func (r *Result) HoldsTakers() bool {
	if r.HasCheckpoint() {
		return string(r.Checkpoint[len(r.Checkpoint)-len(HoldMark):]) == HoldMark
	}
	return r.settledField()%Millisecond != 0
}

// HasCheckpoint reports whether the block takes a checkpoint.
func (r *Result) HasCheckpoint() bool { return [24]byte(r.Checkpoint[stampSize:]) != [24]byte{} }
