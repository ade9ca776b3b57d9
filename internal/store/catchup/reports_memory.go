package catchup

import (
	"cmp"

	"tidewater/internal/store/history"
	"tidewater/internal/tune"
)

const (
	// A refill takes one part in refillParts of the node's memory: first for the feed's answers, and then for copies of reports.
	refillParts = 4
	// usualMemory stands for a setting of zero.
	usualMemory = 4 << 30
	// copyOverhead is what a copy takes beside its Importer: the feed's stubs, and its pieces.
	copyOverhead = 20 << 20
	// leastRoom is for a node with so little memory that the overhead would leave none.
	leastRoom = 8 << 20
)

// copyMemory is how the copies that a node fetches share its memory.
type copyMemory struct {
	// atOnce is at least 2, so that one slow peer does not stop all.
	atOnce, room int
	// largest is the room of the one copy that may have blocks too large for the usual.
	largest int
	window  int // The pieces on their way, of each.
}

func copyMemoryOf(memory int64) copyMemory {
	all := int(cmp.Or(memory, usualMemory) / refillParts)
	atOnce := max(min(tune.Cores(), all/history.FullRoom), 2)
	room := max(all/atOnce-copyOverhead, leastRoom)
	return copyMemory{atOnce: atOnce, room: room, largest: max(all, room), window: min(max(room/16/chunkBytes, firstCopyWindow), copyWindow)}
}
