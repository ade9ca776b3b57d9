package ledger

import (
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
)

// Skip is a report that did not count.
type Skip struct {
	Lane int
	Tx   *pool.Tx
	Why  Reason
}

// Reason says why a report was skipped. Where several apply, it is the first.
type Reason uint8

const (
	_         Reason = iota
	NoRoom           // the lane had too many lonely IDs
	NoStubs          // its segment had no stubs
	Backdated        // its stamp was not above the lane's frontier
	TooFar           // its expiry was too far ahead
	BadFormat        // the rules do not take its format
	OutOfTurn        // its predecessor was not decided, and had no counted report earlier in the lane
)

func (o *Ordered) skip(lister int, segment *lane.Segment, why Reason) {
	for _, entry := range segment.Entries.All() {
		for _, tx := range entry.Run.Txs {
			o.Skipped = append(o.Skipped, Skip{lister, tx, why})
		}
	}
}
