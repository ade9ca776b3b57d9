package protocol

import (
	"encoding/binary"
	"sort"
	"time"
)

// Whatever every honest operator had received by the settled time has a
// position. The settled time never falls. An Entry carries the settled time before
// its block, and a Result carries the settled time after its block. So a reader of entries
// alone learns it at the same positions as a reader of every certificate.
//
// An entry can say only that the time trails its own by about 10 s, which is too little after a stall.
// So from edition 8 a settled time may be limited: it counts only for delays that every earlier entry has
// served in full. Any entry can repeat such a limit, however late it comes. A limit has a code, which is in
// the Stamp's digits below one millisecond. The time is also that many milliseconds early. [Releases] reads both.

const (
	stampSize = 8
	// maxSettledLag is the most milliseconds by which the settled time can trail
	// an entry's watermark. EntryTime stores that lag in the digits below one
	// millisecond.
	maxSettledLag = Millisecond - 1
	// LongestStage is how far past the settled time one stage of a block may
	// order. The entries of a stage share a time.
	LongestStage = maxSettledLag * Millisecond

	// maxCode is the highest code of a limit. An entry spends its longest lags on the codes, but for the very longest.
	// Every stage of a long block had that one before edition 8, so it keeps its meaning.
	maxCode Stamp = 62
	// LongestLag is the longest that an entry gives from edition 8 on.
	LongestLag = LongestStage - (maxCode+1)*Millisecond
	// LeastServed is the shortest delay that a limit allows. It is the manual's, so that one waits for no limit.
	LeastServed = 200 * Millisecond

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

// LimitedEntryTime is EntryTime for a lag of over LongestLag. The entry gives that lag instead, Limited to
// what every earlier entry has served.
func LimitedEntryTime(watermark, served Stamp) Stamp {
	return EntryTime(watermark, watermark.WholeMilliseconds()-LongestLag) - codeFor(served)
}

// Limited returns a settled time that counts only for delays of up to served, which is rounded down to a limit.
func Limited(settled, served Stamp) Stamp {
	code := codeFor(served)
	return settled - code*Millisecond + code
}

// longestDelay returns the limit that a code stands for. Code 0 sets none, and code 1 allows no delay.
// The rest are 200, 250, 300 and 350 ms, then twice those, and so on.
func longestDelay(code Stamp) Stamp {
	switch code {
	case 0:
		return MaxStamp
	case 1:
		return -MaxStamp
	}
	step := code - 2
	return (LeastServed + step%4*LeastServed/4) << (step / 4)
}

func codeFor(served Stamp) Stamp {
	return 1 + Stamp(sort.Search(int(maxCode-1), func(step int) bool { return longestDelay(Stamp(step)+2) > served }))
}

// codeOf returns the code of a settled time's limit. A stamp with other digits has none.
func codeOf(settled Stamp) Stamp {
	if code := settled % Millisecond; code > 0 && code <= maxCode {
		return code
	}
	return 0
}

// Releases reports whether a settled time ends the delay of a call whose entry has the time placed.
func Releases(settled, placed Stamp, delay time.Duration) bool {
	code := codeOf(settled)
	return SpanOf(delay) <= longestDelay(code) && placed+SpanOf(delay) <= settled-code+code*Millisecond
}

// Settled returns the settled time before e's block, or before e's stage of the
// block. Just after a long stall it is limited, so ask [Releases]. For an entry from before the network
// enabled bundles, it promises nothing: it is an arbitrary time in the 10 s before e.Time.
func (e *Entry) Settled() Stamp {
	settled := e.Time.WholeMilliseconds() - Millisecond - (maxSettledLag-e.Time%Millisecond)*Millisecond
	if e.unlimited.isSet() {
		return settled
	}
	return settled + e.code()
}

func (e *Entry) code() Stamp { return codeOf(max(maxCode+1-e.Time%Millisecond, 0)) }

// NoteEditions makes the Settled of each entry from before edition 8 mean what it did then.
// The page must be verified. The client's Follow has done both.
func (p *Proven) NoteEditions(g *Genesis) {
	for i := range p.Entries {
		if e := &p.Entries[i]; e.code() > 0 {
			e.unlimited = markIf(!p.resultInTermOf(g, e.Position).HoldsTakers())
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

// Settled returns the settled time after the block. It may be limited, so ask [Releases]. It is zero
// if the block takes a checkpoint, holds takers after a long stall, or is from before the network took bundles.
func (r *Result) Settled() Stamp {
	if r.HasCheckpoint() {
		return 0
	}
	field := r.settledField()
	if field > Millisecond && codeOf(field) > 0 {
		return field
	}
	return (field + 1).WholeMilliseconds()
}

func (r *Result) settledField() Stamp { return Stamp(binary.BigEndian.Uint64(r.Checkpoint[:])) }

// SetSettled sets the settled time of a block that takes no checkpoint.
func (r *Result) SetSettled(settled Stamp) {
	binary.BigEndian.PutUint64(r.Checkpoint[:], uint64(settled))
}

// SetHeldSettled is SetSettled from edition 8 on. It stores no whole millisecond, which shows the edition.
// So a time with no limit is 100 ns early, or else 100 ns past zero.
func (r *Result) SetHeldSettled(settled Stamp) {
	if codeOf(settled) == 0 {
		settled = max(settled-1, 1)
	}
	r.SetSettled(settled)
}

// HoldsTakers reports whether the block is of edition 8 or later, which holds takers through a stall of any length.
func (r *Result) HoldsTakers() bool {
	if r.HasCheckpoint() {
		return string(r.Checkpoint[len(r.Checkpoint)-len(HoldMark):]) == HoldMark
	}
	return r.settledField()%Millisecond != 0
}

// HasCheckpoint reports whether the block takes a checkpoint.
func (r *Result) HasCheckpoint() bool { return [24]byte(r.Checkpoint[stampSize:]) != [24]byte{} }
