package replica

import (
	"slices"
	"sort"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// lines is the order in which runs are relayed. It takes sightings and frontiers, and reads only a run's Listers.
//
// If every lane that has a cancel has its order before it, then so does the own lane. A liar that
// lists the cancel alone still brings it forward: to wait for every lister would let it delay any relay.
type lines struct {
	byLane [protocol.MaxOperators]line // in that lane's order
	// owed has the runs that f+1 lanes list, as they came to that, which an order does before
	// its cancel. It takes them past the lonely runs that a flood can put at the head of every line.
	owed line
	// uncounted has each lane's listings that do not count towards that yet, since an earlier segment is missing.
	uncounted [protocol.MaxOperators]line
	early     map[*pool.Run]int // how many of those each run has
	stirred   bool              // a line may be able to move
}

type line []inLine

type inLine struct {
	sighting
	heard protocol.Stamp
}

// joiner is one segment on its way into the lines.
type joiner struct {
	lane, f  int
	frontier protocol.Stamp // up to which no segment of the lane is missing
	// What the lane had in byLane and uncounted before.
	inLine, uncounted int
}

// begin must be followed by add for each of a segment's listings, and then by end.
func (q *lines) begin(lane int, frontier protocol.Stamp, f int) joiner {
	return joiner{lane, f, frontier, len(q.byLane[lane]), len(q.uncounted[lane])}
}

// add takes a listing of a run that had so many Listers before it.
func (q *lines) add(s joiner, next inLine, before int) {
	q.byLane[s.lane], q.stirred = append(q.byLane[s.lane], next), true
	switch run := next.run; {
	case run.Listers.Len() == before || before-q.early[run] > s.f:
	case next.stamp > s.frontier || len(q.uncounted[s.lane]) > 0:
		if q.early == nil {
			q.early = map[*pool.Run]int{}
		}
		q.early[run]++
		q.uncounted[s.lane] = append(q.uncounted[s.lane], next)
	default:
		q.count(next, s.f)
	}
}

func (q *lines) end(s joiner) {
	q.byLane[s.lane].restoreOrder(s.inLine)
	q.byLane[s.lane].cut()
	q.uncounted[s.lane].restoreOrder(s.uncounted)
	q.countUpTo(s.lane, s.frontier, s.f)
}

// countUpTo counts a lane's listings up to a frontier, and any past maxRelays.
func (q *lines) countUpTo(lane int, frontier protocol.Stamp, f int) {
	for waiting := &q.uncounted[lane]; len(*waiting) > 0 && ((*waiting)[0].stamp <= frontier || len(*waiting) > maxRelays); waiting.drop(1) {
		next := (*waiting)[0]
		switch q.early[next.run] {
		case 0:
			panic("replica: a listing is counted twice")
		case 1:
			delete(q.early, next.run)
		default:
			q.early[next.run]--
		}
		q.count(next, f)
	}
	q.owed.cut()
}

// count makes a run owed if this listing is the (f+1)-th to count.
func (q *lines) count(next inLine, f int) {
	if next.run.Listers.Len()-q.early[next.run] == f+1 {
		q.owed, q.stirred = append(q.owed, next), true
	}
}

func (l *line) drop(count int) {
	clear((*l)[:count])
	*l = (*l)[count:]
}

// cut keeps the newest maxRelays. The oldest are the likeliest to have been ordered or swept.
func (l *line) cut() { l.drop(max(len(*l)-maxRelays, 0)) }

// restoreOrder moves what one segment has added, from old on, to its place. Segments may be stored out of order.
func (l *line) restoreOrder(old int) {
	all := *l
	if len(all) == old {
		return
	}
	if at := sort.Search(old, func(i int) bool { return all[i].stamp > all[old].stamp }); at < old {
		*l = slices.Insert(all[:old], at, slices.Clone(all[old:])...)
	}
}
