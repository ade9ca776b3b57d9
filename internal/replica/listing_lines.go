package replica

import (
	"slices"
	"sort"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// lines is the order in which runs are relayed. It takes peers' entries and frontiers, and uses only a run's Listers and Uncounted.
//
// lines keeps relays in the other lanes' order: if every lane that lists a
// cancel has its order first, so does the own lane. A liar that lists only the
// cancel can still bring it forward, because waiting for every lister would let
// a liar delay any relay.
type lines struct {
	byLane [protocol.MaxOperators]line // in that lane's order
	// owed has the runs that f+1 lanes list, in the order in which they reached
	// f+1, so an order precedes its cancel. It lets them pass the lonely runs
	// that a flood can put at the head of every line.
	owed line
	// uncounted has each lane's listings that do not count towards that yet, since an earlier segment is missing.
	uncounted [protocol.MaxOperators]line
	stirred   bool // a line may be able to move
}

// line is a queue of entries. It shares them with their segments, so that to join it costs nothing for each.
type line struct {
	parts  []sightings // none is empty
	length int
}

// sightings are entries of one segment.
type sightings struct {
	lane    int
	heard   protocol.Stamp
	entries []lane.Entry
}

// joiner is one segment on its way into the lines.
type joiner struct {
	sightings
	f        int
	frontier protocol.Stamp // up to which no segment of the lane is missing
	early    bool           // its listings cannot count yet
	counted  []lane.Entry   // those that wait to count if it is early, and otherwise those that make a run owed
}

// begin must be followed by add for each entry that gives its run a new lister, and then by end.
func (q *lines) begin(seen sightings, frontier protocol.Stamp, f int) joiner {
	early := seen.entries[len(seen.entries)-1].Stamp > frontier || q.uncounted[seen.lane].length > 0
	return joiner{sightings: seen, f: f, frontier: frontier, early: early}
}

func (s *joiner) add(e lane.Entry) {
	switch counted := countedListers(e); {
	case counted > s.f+1:
	case s.early:
		e.Run.Uncounted++
		s.counted = append(s.counted, e)
	case counted == s.f+1:
		s.counted = append(s.counted, e)
	}
}

func countedListers(e lane.Entry) int { return e.Run.Listers.Len() - int(e.Run.Uncounted) }

func (q *lines) end(s joiner) {
	q.byLane[s.lane].insert(s.sightings)
	q.byLane[s.lane].cut()
	if s.entries, q.stirred = s.counted, true; s.early {
		q.uncounted[s.lane].insert(s.sightings)
	} else {
		q.owed.push(s.sightings)
	}
	q.countUpTo(s.lane, s.frontier, s.f)
}

// countUpTo counts a lane's listings up to a frontier, and any past maxRelays. A run is owed once f+1 count.
func (q *lines) countUpTo(lane int, frontier protocol.Stamp, f int) {
	for waiting := &q.uncounted[lane]; waiting.length > 0; {
		first := waiting.parts[0]
		owed, count := sightings{lane: lane, heard: first.heard}, 0
		for _, e := range first.entries {
			if e.Stamp > frontier && waiting.length-count <= maxRelays {
				break
			}
			if warmAfter(first.entries, count); e.Run.Uncounted == 0 {
				panic("replica: a listing is counted twice")
			}
			if e.Run.Uncounted, count = e.Run.Uncounted-1, count+1; countedListers(e) == f+1 {
				owed.entries, q.stirred = append(owed.entries, e), true
			}
		}
		if count == 0 {
			break
		}
		waiting.drop(count)
		q.owed.push(owed)
	}
	q.owed.cut()
}

// forget empties the lines.
func (q *lines) forget() {
	for lane := range q.uncounted {
		q.countUpTo(lane, protocol.MaxStamp, 0)
	}
	*q = lines{}
}

func (l *line) push(part sightings) { l.insertAt(len(l.parts), part) }

// insert goes by stamps, since segments may be stored out of order.
func (l *line) insert(part sightings) {
	if len(part.entries) > 0 {
		l.insertAt(sort.Search(len(l.parts), func(i int) bool { return l.parts[i].entries[0].Stamp > part.entries[0].Stamp }), part)
	}
}

func (l *line) insertAt(at int, part sightings) {
	if len(part.entries) > 0 {
		l.parts, l.length = slices.Insert(l.parts, at, part), l.length+len(part.entries)
	}
}

// drop takes the first entries out.
func (l *line) drop(count int) {
	for l.length -= count; count > 0; {
		first := &l.parts[0]
		if count < len(first.entries) {
			first.entries = first.entries[count:]
			return
		}
		count -= len(first.entries)
		*first, l.parts = sightings{}, l.parts[1:]
	}
}

// cut keeps the newest maxRelays. The oldest are the likeliest to have been ordered or swept.
func (l *line) cut() { l.drop(max(l.length-maxRelays, 0)) }
