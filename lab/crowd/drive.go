package crowd

import (
	"slices"
	"time"

	"github.com/gobwas/ws"

	"tidewater/client/sender"
)

// A connection takes no more from its sender while fullBytes wait for its socket.
const fullBytes = 256 << 10

// settle writes the sender's frames and delivers its outcomes. Call it after
// each use of the sender.
func (c *Client) settle() {
	l := c.loop
	for i := 0; i < len(l.woken); i++ { // a write may wake more
		if conn := l.woken[i].conn; conn != nil && !conn.pausing {
			conn.pump()
		}
	}
	l.woken = l.woken[:0]
	ended := c.listener.Ended()
	ended.Deliver()
}

// pump makes one write's worth of frames, and plans the next.
func (c *conn) pump() {
	l, k := c.loop, c.link
	pause := nap
	if c.backlogBytes < fullBytes {
		w := &l.load
		k.client.sender.Take(k.operator, w, l.wall())
		frames := c.shown.Precede(w, l.Scene.PassOf)
		for _, show := range frames[:len(frames)-len(w.Frames)] {
			c.send(l.wrap(ws.OpBinary, show), nil)
		}
		if k.client.shared && len(w.Frames) > 1 {
			together := l.joinOnce(w)
			c.send(together.bytes, together.handed)
		} else {
			for i, frame := range w.Frames {
				c.send(l.wrapOnce(frame), w.Written[i])
			}
		}
		if w.Doubtful != nil {
			k.client.sender.Weed(w.Doubtful)
		}
		if !w.More {
			c.resumes = 0
			return
		}
		pause = max(pause, w.Pause)
	}
	// A loop that is late makes up for it, since a real client would have had a processor of its own.
	if c.resumes == 0 || pause == nap {
		c.resumes = l.now
	}
	c.pausing, c.resumes = true, c.resumes+pause
	l.timers.Add(c.resumes, c.resume)
}

// joined is one write of several frames. All operators but the one that is asked for receipts get the same.
type joined struct {
	frames [][]byte
	bytes  []byte
	handed func(operator int)
}

func (j *joined) holds(frames [][]byte) bool {
	return slices.EqualFunc(j.frames, frames, func(a, b []byte) bool { return &a[0] == &b[0] })
}

// joinOnce is wrapOnce for all of a load's frames.
func (l *loop) joinOnce(w *sender.Load) *joined {
	j := &l.joined[0]
	if !j.holds(w.Frames) {
		l.joined[0], l.joined[1] = l.joined[1], l.joined[0]
	}
	if j.holds(w.Frames) {
		return j
	}
	size, written := 0, slices.Clone(w.Written)
	for _, frame := range w.Frames {
		size += ws.MaxHeaderSize + len(frame)
	}
	j.frames, j.bytes = append(j.frames[:0], w.Frames...), make([]byte, 0, size)
	for _, frame := range w.Frames {
		j.bytes = l.appendWrapped(j.bytes, ws.OpBinary, frame)
	}
	j.handed = func(operator int) {
		for _, handed := range written {
			if handed != nil {
				handed(operator)
			}
		}
	}
	return j
}

func (c *conn) resume() {
	c.pausing = false
	if !c.closed {
		c.pump()
		c.link.client.settle()
	}
}

// wrapOnce is wrap for a frame that is likely to be the same slice as one of the last two.
func (l *loop) wrapOnce(frame []byte) []byte {
	if l.wrapped[0].of != &frame[0] {
		l.wrapped[0], l.wrapped[1] = l.wrapped[1], l.wrapped[0]
	}
	if l.wrapped[0].of != &frame[0] {
		l.wrapped[0] = wrapped{&frame[0], l.wrap(ws.OpBinary, frame)}
	}
	return l.wrapped[0].bytes
}

// wrapped is the WebSocket frame of the message that starts at of.
type wrapped struct {
	of    *byte
	bytes []byte
}

// sweep is a client's next call to its sender's Sweep.
type sweep struct {
	due    time.Duration
	client *Client
}

// A client is swept at one of two paces. While it has asked for no receipt, a sweep has only to end what it has sent.
const (
	eager = iota
	idle
)

var sweepEvery = [...]time.Duration{eager: sender.SweepEvery, idle: 25 * sender.SweepEvery}

// sweepLater plans a sweep, unless one at its pace is planned.
func (c *Client) sweepLater() {
	pace := eager
	if c.asked == 0 {
		pace = idle
	}
	if l := c.loop; !c.sweeping[pace] {
		c.sweeping[pace], l.sweeps[pace] = true, append(l.sweeps[pace], sweep{l.now + sweepEvery[pace], c})
	}
}

func (l *loop) runSweeps() {
	for pace := range l.sweeps {
		for due := &l.sweeps[pace]; len(*due) > 0 && (*due)[0].due <= l.now; {
			c := (*due)[0].client
			c.sweeping[pace], *due = false, (*due)[1:]
			if c.sender.Sweep(l.wall()) {
				c.sweepLater()
			}
			c.settle()
		}
	}
}

// transport is a Client as its sender's Transport.
type transport struct{ *Client }

func (t transport) Wake(operator int)   { t.loop.woken = append(t.loop.woken, &t.links[operator]) }
func (t transport) Redial(operator int) { t.links[operator].hurry() }
func (t transport) Cut(operator int)    { t.loop.timers.Add(t.loop.now, t.links[operator].conn.drop) }

func (t transport) HasOtherDoor(int) bool { return t.loop.Scene.Workload.Doors > 1 }

// Deserted has nothing to do, since the scene has every door's address.
func (transport) Deserted(time.Time) {}

func (t transport) Expect(operator int, deadline time.Time) {
	l, c := t.loop, t.links[operator].conn
	c.deadlines++
	if deadline.IsZero() {
		return
	}
	this, due := c.deadlines, l.now+deadline.Sub(l.wall())
	l.timers.Add(due, func() {
		// A loop that is late was as late with the question, and has yet to read the answer.
		l.timers.Add(l.now+(l.now-due), func() {
			if c.deadlines == this {
				c.close(sender.Silent)
			}
		})
	})
}
