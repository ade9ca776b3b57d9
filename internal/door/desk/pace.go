package desk

import (
	"container/heap"
	"sync/atomic"
	"time"
)

// A lane has limited room until the next block is final. Lifting a mark can
// free seconds of frames at once, which could fill the lane and make it refuse
// everything. So the desk passes them on as the lane has room, oldest first.
// Only frames that were already delayed behind a refusal wait for room. Any
// other frame is listed or refused at once.

// room is how many more transactions the backend can take. It needs no lock.
type room struct {
	free     atomic.Int64 // as of the last Take
	underway atomic.Int64 // passed on, and not yet taken
}

func (r *room) left() int {
	underway := r.underway.Load() // first, or taken could fall between the two and count for neither
	return int(r.free.Load() - underway)
}

func (r *room) taken(count int) {
	r.free.Add(-int64(count))
	r.dropped(count)
}

func (r *room) dropped(count int) { r.underway.Add(-int64(count)) }

// SetRoom says how many more transactions the lane can list. It is unlimited until the goroutine that calls Take has set it.
func (d *Desk) SetRoom(free int) { d.merge.room.free.Store(int64(free)) }

// due is a heap of the clients whose oldest frame waits only for room.
type due []dueClient

type dueClient struct {
	*Client
	since time.Duration
}

func (h *due) Len() int           { return len(*h) }
func (h *due) Less(a, b int) bool { return (*h)[a].since < (*h)[b].since }
func (h *due) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *due) Push(c any)         { *h = append(*h, c.(dueClient)) }

func (h *due) Pop() any { return popLast((*[]dueClient)(h)) }

// hasRoom reports whether a frame whose turn has come may go on at once. It may pass none that waits for room.
func (j *judge) hasRoom() bool { return len(j.line.due) == 0 && j.desk.merge.room.left() > 0 }

// handOn gives a frame to the backend.
func (j *judge) handOn(frame Frame, e entry) {
	for i := range frame.Items {
		if frame.Admitted(i) {
			e.admitted++
		}
	}
	j.desk.merge.room.underway.Add(int64(e.admitted))
	e.frame = int32(len(j.frames))
	j.frames, j.entries = append(j.frames, frame), append(j.entries, e)
}

// noteDue puts c among those that wait for room, if its oldest frame is in turn.
func (j *judge) noteDue(c *Client) {
	since, inTurn := c.queue.Next()
	if inTurn && !c.queue.due {
		c.queue.due = true
		heap.Push(&j.line.due, dueClient{c, since})
	}
}

// pace passes on the frames that are in turn, oldest first, as far as the line's share of the room goes.
// The door has handed over all that it read before complete.
func (j *judge) pace(complete time.Duration) {
	l, room := j.line, &j.desk.merge.room
	left := max(room.left(), 0)
	spared := left / max(len(j.desk.lines), 1) * max(len(j.desk.lines)-1, 0)
	for len(l.due) > 0 && room.left() > spared {
		next := heap.Pop(&l.due).(dueClient)
		q := next.queue
		q.read, q.due = max(q.read, complete), false
		// Since it became due, its frame may have gone, or a refusal have come before it.
		since, inTurn := q.Next()
		if inTurn && since == next.since {
			j.pass(q.Take())
		}
		j.noteDue(next.Client)
	}
	l.pacing.Store(len(l.due) > 0)
}
