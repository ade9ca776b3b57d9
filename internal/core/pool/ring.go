package pool

import (
	"sync/atomic"

	"tidewater/internal/fifo"
)

// A place is the number of a cell, below its page's lap. A page is filled in order, and begins another lap once it is empty.
type place uint32

const (
	pageCells = 64
	cellBits  = 28
	laps      = 1 << (32 - cellBits)
	// nowhere is in page 0, which stays empty.
	nowhere place = 0
)

func (at place) cell() uint32 { return uint32(at) & (1<<cellBits - 1) }
func (at place) page() uint32 { return at.cell() / pageCells }

// ring keeps values in the order in which they came, and counts their holds beside them. Holds end in nearly
// that order too, so to let go of a value loads neither it nor anything else at random.
type ring[T any] struct {
	values atomic.Pointer[[]atomic.Pointer[T]] // by cell; any goroutine may read them
	_      [64]byte                            // so that readers keep all above in their caches

	states []cellState
	lap    []uint8 // by page
	filled []uint8 // likewise
	empty  fifo.Queue[uint32]
	next   place // to be filled, unless it begins a page
	count  int
}

type cellState struct {
	holds int32
	// The rest is its owner's, so that it need not load the value either.
	bytes        uint32
	other, plain bool
}

// at returns the value in a place's cell, or nil. It may be one of a later lap.
func (r *ring[T]) at(at place) *T { return (*r.values.Load())[at.cell()].Load() }

// has reports whether a value is at a place, which may be another ring's.
func (r *ring[T]) has(at place, value *T) bool {
	return int(at.cell()) < len(r.states) && r.at(at) == value
}

func (r *ring[T]) state(at place) *cellState { return &r.states[at.cell()] }

// lapsed reports whether all of a place's page has been let go since. It may say no when that is so.
func (r *ring[T]) lapsed(at place) bool { return r.lap[at.page()] != uint8(at>>cellBits) }

// put gives a value the next place, and one hold.
func (r *ring[T]) put(value *T) place {
	if r.next%pageCells == 0 {
		if r.empty.Len() == 0 {
			r.grow(2 * len(r.lap))
		}
		page := r.empty.Pop()
		r.next, r.filled[page] = place(r.lap[page])<<cellBits|place(page*pageCells), pageCells
	}
	at := r.next
	(*r.values.Load())[at.cell()].Store(value)
	*r.state(at) = cellState{holds: 1}
	r.next, r.count = at+1, r.count+1
	return at
}

// release ends a hold, and reports whether it was the last. The caller must then clear the place.
func (r *ring[T]) release(at place) bool {
	state := r.state(at)
	if state.holds--; state.holds < 0 {
		panic("pool: a value is released more often than it was held")
	}
	return state.holds == 0
}

func (r *ring[T]) clear(at place) {
	(*r.values.Load())[at.cell()].Store(nil)
	page := at.page()
	if r.count, r.filled[page] = r.count-1, r.filled[page]-1; r.filled[page] == 0 {
		r.lap[page] = (r.lap[page] + 1) % laps
		r.empty.Push(page)
	}
}

// grow makes the ring at least so many pages long.
func (r *ring[T]) grow(pages int) {
	had := len(r.lap)
	if pages = (pages + 3) &^ 3; pages <= had { // so that the laps are whole words
		return
	}
	if pages*pageCells > 1<<cellBits {
		panic("pool: more is held than any memory has room for")
	}
	values := make([]atomic.Pointer[T], pages*pageCells)
	if had > 0 {
		copy(values, *r.values.Load())
	}
	r.values.Store(&values)
	r.states = append(r.states, make([]cellState, (pages-had)*pageCells)...)
	r.lap, r.filled = append(r.lap, make([]uint8, pages-had)...), append(r.filled, make([]uint8, pages-had)...)
	for page := max(had, 1); page < pages; page++ {
		r.empty.Push(uint32(page))
	}
}
