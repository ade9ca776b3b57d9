package tune

import "time"

const (
	// A heap with over busyHeap in use is given room for a burst.
	busyHeap = 200 << 20
	// burstHeap is the goal that carries a burst of 400,000 tx/s, half of them sent singly. A process with much memory takes up to half of its most.
	burstHeap = 5120 << 20
	// lead is touched beyond the goal, for what is allocated until the next goal is known.
	lead = 32 << 20
	// faultStep is how much memory is touched at a time: one huge page, since the kernel holds a lock meanwhile.
	faultStep = 2 << 20
	roomTick  = 50 * time.Millisecond
)

// room decides how much memory is touched ahead of its use, and how large the heap may grow.
//
// All goroutines allocate from the same new page, so all of them wait for its first touch. Whatever
// the heap will reach before its next collection is therefore touched at once. Room for a burst is touched only with
// cores that are idle, and garbage gets no more than has been touched. See journal/touching-memory.md.
type room struct {
	most    uint64 // that is touched
	touched uint64
	// eager says that room for a burst is touched before the heap is busy. A load may leave no idle cores for that.
	eager bool
	// stride is the share of its room that this process fills between two collections. Operators allocate
	// alike, so with the same stride they would all collect at once.
	stride float64

	live   uint64
	unread uint64 // the most since live was found
	quiet  bool   // see Quiet
	busy   bool
}

// look takes what the last collection found alive, and what clients have left unread.
// Anyone can leave answers unread, so those do not make the heap busy.
func (r *room) look(live, unread uint64) {
	r.unread = max(r.unread, unread)
	if live == r.live {
		return
	}
	r.busy = !r.quiet && live >= busyHeap+r.unread || r.busy && live >= busyHeap
	r.live, r.unread = live, unread
	// The runtime gives back what a shrunken heap does not need.
	r.touched = min(r.touched, r.most, extent(r.ample())) / faultStep * faultStep
}

// least returns the goal below which the heap would thrash.
func (r *room) least() uint64 {
	if r.busy {
		return r.live * 3 / 2
	}
	return 2 * r.live
}

// ample returns the goal that the heap would have if memory cost nothing to touch.
func (r *room) ample() uint64 {
	if !r.busy {
		return r.least()
	}
	return max(2*r.live, min(6*r.live, r.burst()))
}

// burst returns the goal for a burst.
func (r *room) burst() uint64 { return max(burstHeap, r.most/2) }

// extent returns the memory that a heap takes at a goal. The runtime's own tables and the gaps take about an eighth more.
func extent(goal uint64) uint64 { return goal + goal/8 + lead }

// needed returns how much is touched at once. The runtime does not count what it has yet to use, so
// its limit would not hold if that passed the most.
func (r *room) needed() uint64 { return min(extent(r.least()), r.most) }

// wanted returns how much is touched in the end.
func (r *room) wanted() uint64 {
	if r.eager {
		return min(max(extent(r.ample()), min(extent(r.burst()), mostEarly)), r.most)
	}
	return min(extent(r.ample()), r.most)
}

// goal returns how large the heap may grow before it is collected.
func (r *room) goal() uint64 {
	least, paid := r.least(), (max(r.touched, lead)-lead)/9*8
	return least + uint64(r.stride*float64(max(min(r.ample(), paid), least)-least))
}

// toTouch returns how far to touch in the next tick, and the processor time that it may take,
// given the share of the cores that all other work uses.
func (r *room) toTouch(share float64, cores int) (upTo uint64, allowed time.Duration) {
	most := roomTick * time.Duration((cores+3)/4)
	if r.touched < r.needed() {
		return r.needed(), most
	}
	return r.wanted(), min(time.Duration(max(0.5-share, 0)*float64(roomTick)*float64(cores)), most)
}
