// Package ledger turns agreed blocks into numbered positions and a result that
// operators sign.
//
// It has two stages, which may run on two goroutines. The Orderer decides which
// reports count and runs the ordering rule over IDs. The Sealer gives each the first
// of its signatures that is valid, numbers them and extends the tree.
// Neither reads a clock, a disk or the network, and their output is a function
// of the blocks alone: it is the same whether a node ran straight through,
// rewound, restarted or joined.
//
// A block whose watermark crosses a multiple of CheckpointInterval takes a
// Checkpoint. Restore needs one and the feed's entries of its window; Rewind
// needs only the checkpoint, or a Sealed.Savepoint. The stages forget nothing until Forget names a
// checkpoint that is final.
//
// An ID never takes two positions, even where each of its references is ordered: see
// Naming. All its names have its expiry; a name becomes pending only before the horizon
// passes that expiry; and an ID is forgotten only once the horizon has passed it, and no pending name
// expires as early.
package ledger

import (
	"io"

	"tidewater/internal/core/order"
	"tidewater/internal/core/rules"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// These limits are part of the protocol: every operator must use the same.
const (
	// CheckpointInterval is the agreed time between checkpoints.
	CheckpointInterval = 2 * protocol.Second

	// patience is the least number of outputs between the expiry of a lonely ID and its being
	// abandoned. It bounds the memory that an ID with no body can pin.
	patience = 3 << 20
	// Such an ID also pins the disk, and is in every checkpoint. So patienceTime
	// of agreed time counts as patience outputs, and one block counts for at most
	// its rules' LongestStep. A lane that is patienceTime behind keeps no unit
	// viable.
	patienceTime = protocol.LanePatience
)

// warmSpan is how many transactions are fetched into the cache, and then worked
// on, at a time. Misses that would stall the work one by one then overlap.
const warmSpan = 128

// MaxLonely sets the limit on a lane's lonely IDs: pending IDs that f or fewer
// lanes list, and that may have no body. A lane with over twice MaxLonely is
// barred. The first edition instead skips a lane's new references at MaxLonely.
// The limit falls on large networks, so that f liars can add no more to a
// checkpoint.
func MaxLonely(g *protocol.Genesis) int { return 5 << 18 / max(g.F(), 5) }

// Config is what both stages are built from.
type Config struct {
	Genesis *protocol.Genesis
	// Rules is nil outside tests. Every block must have passed its Check.
	Rules rules.Book
	// Ordered.Skipped may leave out the reports of the Unheeded lanes. A liar's can be as many as the units.
	Unheeded set.Set
	// NamesBytes, unless zero, is the memory that each of the two tables of unexpired names may take. The rest goes to Spill.
	NamesBytes int
	// Spill stores a copy of some bytes. Both stages call it.
	Spill func([]byte) (io.ReaderAt, error)
	// Trace, if set, is told of each cycle that the rule breaks. It may only read.
	Trace func(*order.Order, order.Cycle)

	// Tests shrink MaxLonely, patience, patienceTime and quantum through these, and with plain
	// take none of the shortcuts in reading.
	plain        bool
	quantum      int
	maxLonely    int
	patience     uint64
	patienceTime protocol.Stamp // for lanes that lag
}
