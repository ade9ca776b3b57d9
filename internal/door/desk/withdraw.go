package desk

import (
	"slices"

	"tidewater/protocol"
)

// A client gives a call up once all but f operators have refused it. If one of the rest then
// listed it, it would be ordered behind later calls. So a Release also withdraws a frame that still waits.

func firstAdmitted(f *Frame) protocol.ID { return f.Items[slices.Index(f.Refused, false)].ID }

func (q *streamQueue) noteWaiting(f *Frame) {
	if q.waiting == nil {
		q.waiting = map[protocol.ID]*Frame{}
	}
	q.waiting[firstAdmitted(f)] = f
}

func (q *streamQueue) endWait(f *Frame) {
	if first := firstAdmitted(f); q.waiting[first] == f {
		delete(q.waiting, first)
	}
	if len(q.waiting) == 0 {
		q.waiting = nil
	}
}

// withdraw refuses each waiting frame of which a Release names all that is admitted, together and in order.
func (j *judge) withdraw(c *Client, released []protocol.ID) {
	q := c.queue
	for len(released) > 0 && len(q.waiting) > 0 {
		f, named, all := q.waiting[released[0]], 1, false
		if f != nil {
			named, all = namedAtStart(f, released)
		}
		if all {
			f.Recalled.Store(true)
			q.endWait(f)
			j.refuseAll(released[:named], protocol.CodeBusy)
		}
		released = released[named:]
	}
	j.sendRefusals(c)
}

// namedAtStart returns how many of f's admitted transactions ids begins with, and whether that is all of them.
func namedAtStart(f *Frame, ids []protocol.ID) (count int, all bool) {
	for i := range f.Items {
		if !f.Admitted(i) {
			continue
		}
		if count == len(ids) || ids[count] != f.Items[i].ID {
			return count, false
		}
		count++
	}
	return count, true
}
