package tune

import "time"

const (
	// A heap with over busyHeap in use is given room for a burst.
	busyHeap = 200 << 20
	// faultStep is how much memory is touched at a time: one huge page, since the kernel holds a lock meanwhile.
	faultStep = 2 << 20
	roomTick  = 50 * time.Millisecond
	// A process that uses under calmShare of its cores touches all that it wants at once, so that a burst finds it ready.
	calmShare = 0.6
	// It wants more than mostAhead only if its present load can use that.
	mostAhead = 3825 << 20
	// maxCredit keeps a long calm from saving up time that a burst would then spend.
	maxCredit = 250 * time.Millisecond
)

// room decides how much memory is touched ahead of its use, and how large the heap may grow.
//
// The first touch of a page can cost far more than the collections that it saves. So garbage
// gets only memory that has been touched, and touching gets only time that trading leaves.
// Beyond what the heap needs in any case, and what a calm process takes ahead, it gets half the time that collections have taken.
type room struct {
	most            uint64 // for the heap
	touched, wanted uint64
	collected       time.Duration // the processor time of all collections
	credit          time.Duration // left for touching spare room

	live   uint64
	unread uint64 // the most since live was found
	quiet  bool   // see Quiet
	calm   bool   // see calmShare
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
	// The runtime's own tables and the gaps in the heap take about an eighth more.
	r.wanted = 0
	if r.busy {
		r.wanted = max(r.ample()+r.ample()/8, min(3*r.ample(), r.most+r.most/8, mostAhead))
	}
	// The runtime gives back what a shrunken heap does not need.
	r.touched = min(r.touched, r.wanted) / faultStep * faultStep
}

// ample returns the goal that a busy heap would have if memory cost nothing to touch.
func (r *room) ample() uint64 { return min(2*r.live+4*(r.live-busyHeap), 4*r.live, r.most) }

// goal returns how large the heap may grow before it is collected.
func (r *room) goal() uint64 {
	if !r.busy {
		return 2 * r.live
	}
	return max(min(r.ample(), r.touched-r.touched/9), r.least())
}

// least returns the goal below which a busy heap would thrash.
func (r *room) least() uint64 { return r.live * 3 / 2 }

// earn takes the processor time that all collections have taken so far.
func (r *room) earn(collected time.Duration) {
	r.credit, r.collected = min(r.credit+(collected-r.collected)/2, maxCredit), collected
}

func (r *room) onCredit() bool { return r.touched >= r.least()+r.least()/8 && !r.calm }

// mayTouch reports whether another faultStep is wanted, and worth its time.
func (r *room) mayTouch() bool { return r.touched < r.wanted && (!r.onCredit() || r.credit > 0) }

// touch notes a faultStep, and the time that it took.
func (r *room) touch(took time.Duration) {
	if r.onCredit() {
		r.credit -= took
	}
	r.touched += faultStep
}

// tradingShare takes the time spent touching out of the share of the cores that the process used over a span.
// After a slow step that span is many ticks.
func tradingShare(share float64, spent, span time.Duration, cores int) float64 {
	return share - spent.Seconds()/max(span, roomTick).Seconds()/float64(cores)
}

// timeToTouch returns how much of the next tick may go to touching memory: what leaves a quarter of the
// cores idle beside trading's share, or else a twentieth of them.
func timeToTouch(share float64, cores int) time.Duration {
	all := roomTick * time.Duration(cores)
	spare := time.Duration((0.75 - share) * float64(all))
	return min(max(spare, all/20), roomTick)
}
