package tune

import "time"

const (
	// A heap with over busyHeap in use is given room for a burst, of maxRoom at most.
	busyHeap = 200 << 20
	maxRoom  = 3400 << 20
	// faultStep is how much memory is touched at a time: one huge page, since the kernel holds a lock meanwhile.
	faultStep = 2 << 20
	roomTick  = 50 * time.Millisecond
)

// room decides how much memory is touched ahead of its use, and how large the heap may grow.
//
// The first touch of a page can cost far more than the collections that it saves. So garbage
// gets only memory that has been touched, and touching gets only time that trading leaves.
type room struct {
	most            uint64 // for the heap
	touched, wanted uint64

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
	// A burst must find its memory ready, so this runs ahead of the goal. The runtime's
	// own tables and the gaps in the heap take about an eighth more.
	r.wanted = 0
	if r.busy {
		r.wanted = min(3*r.ample(), r.most+r.most/8)
	}
	// The runtime gives back what a shrunken heap does not need.
	r.touched = min(r.touched, r.wanted) / faultStep * faultStep
}

// ample returns the goal that a busy heap would have if memory cost nothing to touch.
func (r *room) ample() uint64 { return min(2*r.live+4*(r.live-busyHeap), r.most) }

// goal returns how large the heap may grow before it is collected.
func (r *room) goal() uint64 {
	if !r.busy {
		return 2 * r.live
	}
	return max(min(r.ample(), r.touched-r.touched/9), r.live*3/2)
}

// timeToTouch returns how much of the next tick may go to touching memory: what leaves a quarter of the
// cores idle, or else a twentieth of them. In the last tick the process used a share of them, and spent so long touching.
func timeToTouch(share float64, spent time.Duration, cores int) time.Duration {
	all := roomTick * time.Duration(cores)
	spare := time.Duration((0.75-share)*float64(all)) + spent
	return min(max(spare, all/20), roomTick)
}
