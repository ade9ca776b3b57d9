package desk

import "tidewater/protocol"

// A client gives a call up once all but f operators have refused it. If one of the rest then listed it, it would be
// ordered behind later calls. So a Release also withdraws a frame that still waits. Its other calls are refused with it.

func (q *streamQueue) noteWaiting(f *Frame) {
	if q.waiting == nil {
		q.waiting = map[protocol.ID]*Frame{}
	}
	for i := range f.Items {
		if f.Admitted(i) {
			q.waiting[f.Items[i].ID] = f
		}
	}
}

func (q *streamQueue) endWait(f *Frame) {
	for i := range f.Items {
		if id := f.Items[i].ID; q.waiting[id] == f {
			delete(q.waiting, id)
		}
	}
	if len(q.waiting) == 0 {
		q.waiting = nil
	}
}

// withdraw refuses each waiting frame of which a Release names a call. Lift those afterwards.
func (j *judge) withdraw(c *Client, released []protocol.ID) {
	q := c.queue
	for i := 0; i < len(released) && len(q.waiting) > 0; i++ {
		if f := q.waiting[released[i]]; f != nil {
			// An earlier copy may wait too, and may have more at its start.
			last := f.Items[len(f.Items)-1].ID
			q.Refuse(func(other *Frame) bool { return other.Items[len(other.Items)-1].ID == last }, j.refuseWaiting)
			j.desk.relayed.wanted.Store(true)
		}
	}
	j.sendRefusals(c)
}
