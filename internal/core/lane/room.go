package lane

import (
	"math/bits"
	"sync"

	"tidewater/internal/core/pool"
)

// room is what a segment needs only until it is stored. It is over twice what it needs after that.
type room struct {
	runs   []*pool.Run
	keys   []pool.Key
	logged []byte
}

// rooms has those for 1<<i entries at i, so that no short segment keeps a long one's while it waits.
var rooms = make([]sync.Pool, bits.Len(MaxSegmentTxs))

// usualLoggedBytes is about what the log has of an entry.
const usualLoggedBytes = 6

// newRoom returns one with no runs and no keys.
func newRoom(entries int) *room {
	class := bits.Len(uint(max(entries, 1) - 1))
	r, _ := rooms[class].Get().(*room)
	if r == nil {
		r = &room{make([]*pool.Run, 0, 1<<class), make([]pool.Key, 0, 1<<class), make([]byte, 0, usualLoggedBytes<<class)}
	}
	clear(r.runs[:max(len(r.runs), entries)])
	r.runs, r.keys = r.runs[:entries], r.keys[:entries]
	return r
}

// free lets another segment have r. Any that is not freed is left to the collector.
func (r *room) free() {
	if r != nil {
		rooms[bits.TrailingZeros(uint(cap(r.runs)))].Put(r)
	}
}
