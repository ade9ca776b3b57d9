package follower

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

// maxAge is how old a ready follower's knowledge of the feed may be. It leaves room for Heads to come
// from an operator that is only just ready, and is short of the 3 s after which no node may deny a receipt.
const maxAge = 2750 * time.Millisecond

// recentHeads is how many of an upstream's Heads tell the reading of its clock: about 10 s of them.
const recentHeads = 32

// sighting is a Head that said that its node was ready. Durations are readings of the follower's stopwatch.
type sighting struct {
	protocol.Head
	// It was made between these.
	asked, heard time.Duration
}

// claim is a node's word that, at asOf, the feed had no more than size positions.
type claim struct {
	size uint64
	asOf time.Duration
	time protocol.Stamp // asOf, by that node's clock
}

// upstream is what one node has claimed.
type upstream struct {
	offsets []protocol.Stamp // its clock less the stopwatch, or less if the Head was delayed
	offset  protocol.Stamp   // the best reading of that difference
	newest  claim
	open    []claim // those that the follower has not reached, oldest first
	reached *claim
}

// pace tells how old the follower's knowledge of the feed is. An idle feed has no pages to date,
// so it goes by Heads. A Head's age is the lag that its node admits to, plus the time since it was made.
// A follower's own Heads pass that age on, so no chain or ring of followers makes it younger, and no
// wall clock has a part in it.
type pace struct {
	// vouchers is how many upstreams it takes to include an honest one.
	vouchers  int
	upstreams []upstream
}

// note takes a new Head of an upstream's.
func (p *pace) note(number int, s sighting) {
	u := &p.upstreams[number]
	u.offsets = append(u.offsets[max(len(u.offsets)+1-recentHeads, 0):], s.Clock-protocol.SpanOf(s.heard))
	// On a line that slowly fills, all recent Heads are late. So a better reading is kept for
	// as long as the round trip explains the difference; what it does not is a clock set back.
	recent := slices.Max(u.offsets)
	if len(u.offsets) == 1 {
		u.offset = recent
	}
	u.offset = max(recent, min(u.offset, recent+protocol.SpanOf(s.heard-s.asked)))
	// A Head that sat in a buffer, or that a door kept through a pause, has an old clock in it.
	made := min(s.asked, (s.Clock - u.offset).Duration())
	if lag := s.Clock - min(s.Time, s.Clock); lag >= 0 && lag < protocol.SpanOf(time.Hour) {
		// The Head may be younger than it is dated, so the time is not the one in it: the clock runs on from here.
		asOf := made - lag.Duration()
		u.newest = claim{size: s.Size, asOf: asOf, time: protocol.SpanOf(asOf) + u.offset}
		// One node cannot have the follower stop short of what most claim.
		owed := u.newest
		if size, known := p.size(s.heard); known {
			owed.size = max(owed.size, size)
		}
		u.open = append(u.open[max(len(u.open)+1-recentHeads, 0):], owed)
	}
}

// size returns the median of the sizes that are claimed now, and whether enough nodes claim one.
func (p *pace) size(now time.Duration) (uint64, bool) {
	var sizes []uint64
	for _, u := range p.upstreams {
		if u.newest != (claim{}) && now-u.newest.asOf <= maxAge {
			sizes = append(sizes, u.newest.size)
		}
	}
	if len(sizes) < p.vouchers {
		return 0, false
	}
	slices.Sort(sizes)
	return sizes[(len(sizes)-1)/2], true
}

// reach notes that the follower has got to a size. It returns the newest claim that this
// meets and that liars cannot have made alone, or nil.
func (p *pace) reach(size uint64) *claim {
	var met []claim
	for i := range p.upstreams {
		u := &p.upstreams[i]
		for len(u.open) > 0 && u.open[0].size <= size {
			u.reached, u.open = new(u.open[0]), u.open[1:]
		}
		if u.reached != nil {
			// If the stopwatch has stood still since, later Heads show by how much.
			c := *u.reached
			c.asOf = min(c.asOf, (c.time - u.offset).Duration())
			met = append(met, c)
		}
	}
	// The clock is a median, of which the honest must be the greater part.
	if len(met) < 2*p.vouchers-1 {
		return nil
	}
	slices.SortFunc(met, func(a, b claim) int { return cmp.Compare(b.asOf, a.asOf) })
	met = met[:2*p.vouchers-1]
	vouched := met[p.vouchers-1]
	times := make([]protocol.Stamp, len(met))
	for i, c := range met {
		times[i] = c.time + protocol.SpanOf(vouched.asOf-c.asOf)
	}
	slices.Sort(times)
	vouched.time = times[p.vouchers-1]
	return &vouched
}
