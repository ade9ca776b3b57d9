package catchup

import "time"

const firstRest, maxRest = 500 * time.Millisecond, 16 * time.Second

// rest keeps a peer that has failed at some work from being given more of it, so that another takes it over.
// Each failure doubles the rest. It starts again from firstRest once the peer has gone maxRest without one.
type rest struct{ length, until time.Duration }

// fail begins a rest. The work that was under way as the last one began fails for free.
func (r *rest) fail(now time.Duration) {
	if !r.over(now) {
		return
	}
	if now > r.until+maxRest {
		r.length = 0
	}
	r.length = min(max(2*r.length, firstRest), maxRest)
	r.until = now + r.length
}

// succeed takes back one failure.
func (r *rest) succeed() { r.length /= 2 }

func (r *rest) over(now time.Duration) bool { return now >= r.until }
