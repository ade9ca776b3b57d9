package desk

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// pairing is how close together the stopwatch and the clock must be read, since
// the gap between them shifts stamps.
const pairing = 50 * time.Microsecond

// paired reads the stopwatch together with something that holds the clock.
func paired[T any](stopwatch func() time.Duration, read func() T) (time.Duration, T) {
	before, value, now := stopwatch(), read(), stopwatch()
	if now-before > pairing {
		value, now = read(), stopwatch()
	}
	return now, value
}

// A gap of stall between two passes means that the core itself stalled, since
// passes are closer at any tick. The lane then waits catchUp for every door, so
// that their links can be read.
const stall, catchUp = deskapi.MaxHold * 3 / 4, deskapi.MaxHold / 2

// merge holds the doors' frames until no older one can come. It has a lock of its
// own, so that the voting goroutine never waits for a batch to be judged.
type merge struct {
	mu       sync.Mutex
	limits   Limits
	queues   []*queue
	frontier protocol.Stamp // the last given
	taken    time.Duration  // when that was
	awake    time.Duration  // when the core has caught up with its last stall
	reached  time.Duration  // the frontier, by the stopwatch
	awaited  time.Duration  // see Handed
	sent     time.Duration  // when the latest batch was
	stirred  bool           // one has come since the last Take
	cut      bool           // see Cut, whose caller alone writes it

	handed, framed chan struct{} // see Handed and Framed

	grants []grant // belongs to Take
}

// queue is one door's part of the merge. Its times are by the door's stopwatch, so one
// connection's frames keep their order however the estimate of the offset moves. Until the door is heard, they are by the desk's.
type queue struct {
	line    *Line
	entries []entry // by the time of reading
	next    int     // the first that Take has not listed
	left    bool

	heard    bool
	private  bool          // see deskapi.Batch
	doubted  bool          // complete stands still, and nothing that was read after it may be listed
	offset   time.Duration // turns the door's stopwatch into the desk's
	sent     time.Duration // of the last batch
	complete time.Duration // all that was read before it has come
	passed   time.Duration // the lane has gone this far without waiting for the door
	// refusing is until when, by the desk's stopwatch, the door counts as without a lease by its own word.
	refusing time.Duration

	window window
	tally  tally
}

// entry is a frame that waits to be merged.
type entry struct {
	number uint64 // of its Submit event
	read   time.Duration
	stamp  protocol.Stamp // by which it was judged
	draft  Draft
	frame  int32
	late   bool // the lane has passed its place
	cost   struct{ items, bytes uint32 }
}

type grant struct {
	line      *Line
	credit    deskapi.Credit
	undecided uint64
}

func (m *merge) join(q *queue, now time.Duration, line *Line, limits Limits) deskapi.Credit {
	m.mu.Lock()
	defer m.mu.Unlock()
	q.line, q.window.size, m.limits, m.queues = line, limits.FirstWindow, limits, append(m.queues, q)
	q.sent, q.complete = now, now
	return q.window.grant()
}

func (m *merge) leave(q *queue) {
	m.mu.Lock()
	defer m.mu.Unlock()
	q.left = true
}

func (m *merge) doubt(q *queue, doubted bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	q.doubted = doubted && q.heard // the first batch sets the offset, whatever was lost before
}

func (m *merge) lastFrontier() protocol.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.frontier
}

// add queues the entries of a batch that spent some credit, and renews the door's lease. It puts any new credit
// and decisions in news, and returns how many frames came too late for their places.
func (m *merge) add(q *queue, offset time.Duration, batch *deskapi.Batch, entries []entry, spent deskapi.Credit, news *deskapi.Delivery) int {
	sortEntries(entries)
	lease, late := m.enqueue(q, offset, batch, entries, spent, news)
	q.line.door.Renew(lease)
	m.noteHanded()
	if m.holdsFrames() {
		wait.Wake(m.framed)
	}
	return late
}

// Handed is ready once the doors would let Take go so much further than it last did, or a little sooner.
func (d *Desk) Handed(further time.Duration) <-chan struct{} {
	m := &d.merge
	m.mu.Lock()
	m.awaited = m.reached + further - further/32 - pairing // the steered clock may run 1% fast
	wait.Clear(m.handed)
	m.mu.Unlock()
	m.noteHanded()
	return m.handed
}

func (m *merge) noteHanded() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stirred && m.until(max(m.taken, m.sent)) >= m.awaited {
		wait.Wake(m.handed)
	}
}

// Cut reports whether the last Take stopped at Limits.Take, and left frames that were ready. Only its caller may ask.
func (d *Desk) Cut() bool { return d.merge.cut }

// Framed is ready once a door has been heard since the last Take, while frames wait for it. It is ready at once if that was Cut.
func (d *Desk) Framed() <-chan struct{} { return d.merge.framed }

func (m *merge) holdsFrames() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.queues, func(q *queue) bool { return len(q.entries) > 0 })
}

func (m *merge) enqueue(q *queue, offset time.Duration, batch *deskapi.Batch, entries []entry, spent deskapi.Credit, news *deskapi.Delivery) (lease deskapi.Lease, late int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if q.left {
		return lease, 0
	}
	if !q.heard && q.passed > 0 {
		q.passed = max(q.passed-offset, 0)
	}
	q.heard, q.private, q.sent, q.offset = true, batch.Private, batch.Sent, offset
	m.sent, m.stirred = max(m.sent, batch.Sent+offset), true
	if batch.Lapsed {
		q.refusing = batch.Sent + offset + deskapi.LeaseTerm // so that even a short lapse is seen
	}
	if !q.doubted {
		q.complete = batch.Sent - batch.Pending
	}
	lease = deskapi.Lease{Heard: max(q.complete, 0), Passed: q.passed}
	if spent.Items == 0 && len(entries) == 0 {
		return lease, 0
	}
	for i := range entries {
		spent.Items, spent.Bytes = spent.Items-uint64(entries[i].cost.items), spent.Bytes-uint64(entries[i].cost.bytes)
		if entries[i].late = entries[i].read < q.passed; entries[i].late {
			late++
		}
	}
	q.entries = mergeEntries(q.entries, entries)
	news.Credit, news.Undecided = q.window.release(spent, m.limits, len(m.queues)), q.tally.add(batch, len(q.entries) > 0)
	return lease, late
}

func sortEntries(entries []entry) {
	byAge := func(a, b entry) int { return cmp.Compare(a.read, b.read) }
	if !slices.IsSortedFunc(entries, byAge) {
		slices.SortStableFunc(entries, byAge)
	}
}

// mergeEntries adds one sorted list to another, from the back. Of two that were read together, the added one goes second.
func mergeEntries(all, added []entry) []entry {
	old := len(all)
	all = append(all, added...)
	for rest := len(added); rest > 0; {
		if at := old + rest - 1; old > 0 && all[old-1].read > added[rest-1].read {
			all[at], old = all[old-1], old-1
		} else {
			all[at], rest = added[rest-1], rest-1
		}
	}
	return all
}

// Take lists, in the order of their stamps, the frames that no other can now precede. It lists none out of its
// turn: a frame that came after the lane had stopped waiting for it is turned away, as is one that is still in doubt then.
// It returns the time up to which nothing more will be listed. One goroutine calls it, and the backend must have
// taken or refused what it lists before the next call.
func (d *Desk) Take(clock func() protocol.Stamp) protocol.Stamp {
	m := &d.merge
	wait.Clear(m.framed)
	now, stamp := paired(d.config.Now, clock)
	frontier := m.take(now, stamp)
	for _, g := range m.grants {
		g.line.noteTaken(g.credit, g.undecided)
	}
	if m.grants = empty(m.grants); m.cut {
		wait.Wake(m.framed)
	}
	return frontier - 1
}

func (m *merge) take(now time.Duration, clock protocol.Stamp) protocol.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now-m.taken >= stall {
		m.awake = now + catchUp
	}
	until := m.until(now)
	floor := min(m.frontier, clock) // the clock may have been set back at start-up
	room := cmp.Or(m.limits.Take, math.MaxInt)
	m.cut = false
	for q := m.earliest(until); q != nil; q = m.earliest(until) {
		e := &q.entries[q.next]
		if room <= 0 { // as if the door had read no further, so the rest keep their stamps
			until, m.cut = e.read+q.offset, true
			break
		}
		room -= int(e.cost.items)
		floor = max(floor, min(e.stamp, clock))
		if e.late || q.doubted && e.read > q.complete {
			e.draft.TurnAway(int(e.frame), floor)
		} else {
			e.draft.List(int(e.frame), floor)
		}
		q.next++
	}
	m.taken, m.frontier = now, max(floor, clock-protocol.SpanOf(now-until))
	m.reached, m.stirred = now-(clock-m.frontier).Duration(), false
	for _, q := range m.queues {
		news := grant{line: q.line, undecided: q.tally.take(q.entries, q.next)}
		var freed deskapi.Credit
		for _, e := range q.entries[:q.next] {
			freed.Items, freed.Bytes = freed.Items+uint64(e.cost.items), freed.Bytes+uint64(e.cost.bytes)
		}
		if q.dropListed(); until > q.complete+q.offset {
			q.passed = max(q.passed, until-q.offset)
		}
		news.credit = q.window.release(freed, m.limits, len(m.queues))
		if (news.credit.Items > 0 || news.undecided > 0) && !q.left {
			m.grants = append(m.grants, news)
		}
	}
	m.queues = slices.DeleteFunc(m.queues, func(q *queue) bool { return q.left && len(q.entries) == 0 })
	return m.frontier
}

// dropListed moves no more entries than were listed.
func (q *queue) dropListed() {
	if len(q.entries) <= 2*q.next {
		q.entries = slices.Delete(q.entries, 0, q.next)
	} else {
		clear(q.entries[:q.next])
		q.entries = q.entries[q.next:]
	}
	q.next = 0
}

// until returns the time up to which all doors let the lane advance.
func (m *merge) until(now time.Duration) time.Duration {
	until := now
	for _, q := range m.queues {
		if !q.left {
			until = min(until, q.holds(now, now >= m.awake))
		}
	}
	return until
}

// holds returns the time up to which a door lets the lane advance. A door that
// has been silent for MaxHold has probably hung, and holds the lane back by
// only MaxTrail, which its first fresh frames need.
func (q *queue) holds(now time.Duration, awake bool) time.Duration {
	if !awake {
		return q.complete + q.offset
	}
	patience := deskapi.MaxHold
	if q.sent+q.offset < now-deskapi.MaxHold {
		patience = deskapi.MaxTrail
	}
	return max(q.complete+q.offset, now-patience)
}

// earliest returns the queue with the oldest frame, if that was read by until.
func (m *merge) earliest(until time.Duration) (first *queue) {
	for _, q := range m.queues {
		if q.next < len(q.entries) {
			if read := q.entries[q.next].read + q.offset; read <= until {
				first, until = q, read
			}
		}
	}
	return first
}
