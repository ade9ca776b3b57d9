package audit

import (
	"math/rand/v2"
	"slices"

	"tidewater/internal/core/order"
	"tidewater/protocol"
)

const (
	// The inquiry works through the feed one window of its time at once.
	window = protocol.Second
	// A window compares a sample, each with every other: so many frames drawn from those that are staggered and
	// from those that are bent, and a stretch of neighbours, since thinning would break the cycles among them.
	maxStaggered, maxBent, maxStretch = 512, 256, 768
	maxSample                         = maxStaggered + maxBent + maxStretch
	// leastLead is the lead, at all but f lanes, from which a pair counts as overturned.
	leastLead = protocol.Millisecond
)

// inquiry looks for who made cycles, and who gained by them. It reads only the signed reports
// and the certified positions, so it holds for any rule of ordering.
type inquiry struct {
	f       int
	tick    protocol.Stamp
	headers headers
	dockets []*docket // by seat, and then the leavers'
	senders tally[sender]
	random  *rand.Rand // with a fixed seed, so that two audits of one range agree
	Cycles

	// Of the current window:
	end             protocol.Stamp
	distances       [][]protocol.Stamp
	staggered, bent reservoir
	stretch         []*sighting
	shared          bool // two transactions shared a batch

	last    *sighting
	clashes clashes
}

// sender is what is known of an account since it first drew notice.
type sender struct {
	Planter
	sampled, near uint64 // in stretches, and there on the shortest cycles
}

// reservoir gives each of the frames that it is offered the same chance to be kept.
type reservoir struct {
	offered int
	kept    []*sighting
}

func (r *reservoir) offer(s *sighting, room int, random *rand.Rand) {
	if r.offered++; len(r.kept) < room {
		r.kept = append(r.kept, s)
	} else if place := random.IntN(r.offered); place < room {
		r.kept[place] = s
	}
}

func newInquiry(g *protocol.Genesis) *inquiry {
	q := &inquiry{f: g.F(), tick: g.Latest().Params.Tick, headers: make(headers, g.N()), senders: tally[sender]{}, random: rand.New(rand.NewPCG(1, 1))}
	for seat, operator := range g.Operators {
		q.dockets = append(q.dockets, newDocket(seat, operator.Name))
	}
	return q
}

// reseat gives a seat's new holder a docket of its own.
func (q *inquiry) reseat(seat int, name string) {
	q.closeWindow()
	q.dockets = append(q.dockets, q.dockets[seat])
	q.dockets[seat] = newDocket(seat, name)
}

// note takes the transactions in order of position.
func (q *inquiry) note(s *sighting) {
	if s.time >= q.end {
		q.closeWindow()
		q.end, q.distances, q.last = s.time+window, q.headers.distances(s.time), nil
	}
	q.noteDelays(s)
	if q.last != nil && s.follows(q.last) {
		s.shape = q.last.shape
	} else {
		q.clashes.find(s.stamps, q.distances)
		s.shape = q.clashes.shape(q.f)
		q.draw(s)
	}
	q.shared, q.last = q.shared || q.last != nil && q.last.batch == s.batch, s
	if s.shape == staggered {
		q.Staggered++
		q.senders.add(s.account).more.Staggered++
	}
	if known := q.senders[s.account]; known != nil {
		known.more.Sent++
	}
}

// follows reports whether every lane has a transaction just after another, as in one frame.
func (s *sighting) follows(other *sighting) bool {
	return slices.EqualFunc(s.stamps, other.stamps, func(a, b protocol.Stamp) bool { return a == min(b+1, order.Missing) })
}

func (q *inquiry) draw(s *sighting) {
	switch {
	case s.shape == staggered:
		q.staggered.offer(s, maxStaggered, q.random)
	case len(q.stretch) < maxStretch:
		q.stretch = append(q.stretch, s)
	case s.shape == bent:
		q.bent.offer(s, maxBent, q.random)
	}
}

func (q *inquiry) closeWindow() {
	for _, d := range q.dockets[:len(q.headers)] {
		d.closeWindow(q.end)
	}
	if q.shared { // whatever is on a cycle, or was overturned, shares a batch
		q.findCycles()
		q.findGains(slices.Concat(q.stretch, q.bent.kept))
	}
	q.staggered, q.bent, q.stretch, q.shared = reservoir{}, reservoir{}, nil, false
}

// findGains looks for pairs that went the way of at most f lanes. A lane gained if it was one of those, and
// its stamp of either strayed from the others'. Distance alone puts a lane in a minority, but never astray.
func (q *inquiry) findGains(sample []*sighting) {
	slices.SortFunc(sample, func(a, b *sighting) int { return int(a.position - b.position) })
	strays := make([][]int, len(sample))
	for i, s := range sample {
		q.clashes.find(s.stamps, q.distances)
		strays[i] = q.clashes.strays(len(s.stamps))
	}
	for i, winner := range sample {
		for j := i + 1; j < len(sample) && sample[j].batch == winner.batch; j++ {
			loser := sample[j]
			if !q.leads(loser, winner, leastLead) || q.planting(loser.account) { // what is planted is there to lose
				continue
			}
			q.Overturned++
			for seat, at := range winner.stamps {
				if at < loser.stamps[seat] && (slices.Contains(strays[i], seat) || slices.Contains(strays[j], seat)) {
					q.dockets[seat].gain(winner, loser)
				}
			}
		}
	}
}

// leads reports whether all but f lanes have a ahead of b by a lead. A lane whose report of b is missing,
// or came too late to count, does not dissent.
func (q *inquiry) leads(a, b *sighting, lead protocol.Stamp) bool {
	dissenters := 0
	for seat, at := range a.stamps {
		if other := b.stamps[seat]; at+lead > other && other <= b.median+overdue {
			if dissenters++; dissenters > q.f {
				return false
			}
		}
	}
	return true
}
