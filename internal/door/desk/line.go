package desk

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
)

// Line is the desk's session with one door.
type Line struct {
	desk     *Desk
	door     deskapi.Door
	judge    judge      // belongs to Hand
	http     Source     // of all its HTTP submissions
	queue    queue      // under the merge's lock
	flushing sync.Mutex // see flushInTurn
	verdicts verdicts

	offset offset       // belongs to Hand
	delay  atomic.Int64 // half of the last round trip

	// These are under the desk's lock.
	closed    bool
	clients   map[deskapi.Stream]*Client
	attentive []*Client // all that await something, and some that did
}

// Attach begins a session with a door.
func (d *Desk) Attach(door deskapi.Door) *Line {
	l := &Line{desk: d, door: door, clients: map[deskapi.Stream]*Client{}}
	l.judge.desk, l.judge.line = d, l
	credit := d.merge.join(&l.queue, d.config.Now(), l, d.config.Limits)
	d.mu.Lock()
	d.lines = append(d.lines, l)
	d.mu.Unlock()
	door.Deliver(&deskapi.Delivery{Credit: credit, Undecided: 1})
	d.announce(false)
	return l
}

// SetDelay gives half of the last round trip to the door, before the batches that came with it.
func (l *Line) SetDelay(delay time.Duration) { l.delay.Store(int64(delay)) }

// Doubt says whether the door's stopwatch may have stopped, which would make
// its frames seem older than they are. Call it before passing the affected
// batches. The lane then waits as for a silent door, and turns the frames away
// if the doubt lasts longer.
func (l *Line) Doubt(doubted bool) { l.desk.merge.doubt(&l.queue, doubted) }

// Close ends the session. What the door has handed over is still listed, unless it is in doubt.
func (l *Line) Close() {
	d := l.desk
	d.merge.leave(&l.queue)
	d.mu.Lock()
	defer d.mu.Unlock()
	l.closed = true
	d.lines = slices.DeleteFunc(d.lines, func(other *Line) bool { return other == l })
	for _, c := range l.clients {
		c.forget()
	}
}

// Hand implements deskapi.Desk.
func (l *Line) Hand(batch *deskapi.Batch) {
	d, j := l.desk, &l.judge
	d.passes.Learn(batch.Passes...)
	if batch.Full {
		d.opening.noteFull(d.config.Now())
	}
	if len(batch.Events) == 0 {
		d.merge.add(&l.queue, l.measure(d.config.Now(), batch), batch, nil, deskapi.Credit{}, &j.out.Delivery)
		return
	}
	now, state := paired(d.config.Now, d.state)
	j.begin(now, state, batch)
	rest := *batch
	for events := range slices.Chunk(batch.Events, cmp.Or(d.config.Limits.Judge, len(batch.Events))) {
		part, first := cutPart(&rest, events), len(j.entries)
		j.judge(&part)
		j.draft(first)
	}
	j.out.flush() // before Take can tell the door that these frames are decided
	late := d.merge.add(&l.queue, j.offset, batch, j.entries, j.spent, &j.out.Delivery)
	if j.out.Undecided > 0 {
		l.tell()
	}
	d.metrics.late.Add(float64(late))
	j.out.flush()
	j.entries = empty(j.entries)
}

// cutPart takes a batch's next events off it, with their items and IDs.
func cutPart(rest *deskapi.Batch, events []deskapi.Event) deskapi.Batch {
	var items, ids uint32
	for i := range events {
		switch e := &events[i]; e.Kind {
		case deskapi.Submit:
			items += e.Count
		case deskapi.Watch, deskapi.Decline, deskapi.Release:
			ids += e.Count
		case deskapi.Follow, deskapi.Drained, deskapi.Closed:
		}
	}
	part := *rest
	part.Events, part.Items, part.IDs = events, rest.Items[:items], rest.IDs[:ids]
	rest.Items, rest.IDs = rest.Items[items:], rest.IDs[ids:]
	return part
}

// measure takes a batch that came at now, and returns the door's offset.
func (l *Line) measure(now time.Duration, batch *deskapi.Batch) time.Duration {
	l.offset.observe(batch.Sent, now-batch.Sent, time.Duration(l.delay.Load()))
	return l.offset.value
}

// client returns the stream's state, which it makes if need be. It needs the desk's lock.
func (l *Line) client(event *deskapi.Event) *Client {
	c := l.clients[event.Stream]
	if c == nil {
		c = &Client{line: l, stream: event.Stream, address: event.Address, never: event.Flags&deskapi.Never != 0, gone: l.closed}
		c.source.Address, c.connection.Source.Address, c.connection.Stream = event.Address, event.Address, event.Stream
		if event.Flags&deskapi.Confirm == 0 { // an HTTP call is over before it could be granted anything
			c.connection.Door = l
		}
		if !l.closed {
			l.clients[event.Stream] = c
		}
	}
	return c
}

// waiting lists the streams that await a receipt or follow the feed.
func (l *Line) waiting() (streams []deskapi.Stream) {
	l.desk.mu.Lock()
	defer l.desk.mu.Unlock()
	l.attentive = slices.DeleteFunc(l.attentive, func(c *Client) bool {
		c.attentive = !c.gone && (c.watches > 0 || c.following || c.mailBytes > 0)
		if c.attentive && len(streams) < deskapi.MaxWaiting {
			streams = append(streams, c.stream)
		}
		return !c.attentive
	})
	return streams
}
