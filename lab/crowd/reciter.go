package crowd

import (
	"time"

	"github.com/gobwas/ws"

	"tidewater/client/sender"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// A Reciter probes when a busy sender would: after probeFrames frames with no answer, in a silence of probeAfter.
const (
	probeFrames = 16
	probeAfter  = protocol.Heartbeat + 100*time.Millisecond
)

var probeFrame = new(protocol.Watch).AppendFrame(nil)

// Reciter is a client of operator 0 that writes bundles which were signed beforehand, each once and whatever it
// hears. It has no sender, and so costs little more than its writes.
type Reciter struct {
	client *Client
	hear   func(frame protocol.Frame, now time.Duration)

	allowance  advice.Bucket
	unanswered int
	spoke      time.Duration
	probing    bool
}

// Delivery is what became of a recited frame. It belongs to the Reciter's loop until the Crowd is closed.
type Delivery struct {
	// Late is how long after the map said that it would arrive the loop came to write it.
	Late time.Duration
	// Handed is when the socket had all of it, or 0 if it never did.
	Handed time.Duration
	// Unallowed says that a sender would have held it back, to keep to its allowance.
	Unallowed bool
}

// AddReciter is Add for a Reciter. Its loop passes each verified frame to hear, once that has crossed the map.
func (c *Crowd) AddReciter(number, site int, work float64, hear func(protocol.Frame, time.Duration)) *Reciter {
	r := &Reciter{client: c.newClient(number, site, work), hear: hear}
	r.client.listener = recital{r}
	c.enrol(r.client)
	return r
}

// Recite sends a SubmitBundle frame as if it left at a time, which should be yet to come. Frames keep the order of
// the calls. It is safe for concurrent use.
func (r *Reciter) Recite(at time.Duration, frame []byte, d *Delivery) {
	l, k := r.client.loop, &r.client.links[0]
	l.post(func() {
		if c := k.conn; c != nil {
			due := max(c.lastOut, k.arrival(at, len(frame)))
			c.lastOut = due
			l.timers.Add(due, func() {
				d.Late = l.now - due
				r.write(c, frame, d)
			})
		}
	})
}

func (r *Reciter) write(c *conn, frame []byte, d *Delivery) {
	l := c.loop
	if r.allowance.Rate() > 0 {
		weight := advice.WeighBundle(protocol.Bundle(frame[protocol.SubmitBundleOverhead:]).Header())
		d.Unallowed = !r.allowance.Take(l.now, float64(weight), advice.CallBurst)
	}
	l.recited = l.appendWrapped(l.recited[:0], ws.OpBinary, frame)
	if r.unanswered++; !r.probing && r.unanswered >= probeFrames && l.now-r.spoke > probeAfter {
		r.probing, l.recited = true, l.appendWrapped(l.recited, ws.OpBinary, probeFrame)
	}
	c.write(l.recited, func(int) { d.Handed = l.now | 1 })
}

// recital is a Reciter as its Client's listener.
type recital struct{ *Reciter }

func (r recital) Hear(_ int, frame protocol.Frame, _ time.Time) {
	now := r.client.loop.now
	if allowance, ok := frame.(*protocol.Allowance); ok {
		r.allowance.SetRate(now, float64(allowance.Rate))
	}
	r.hear(frame, now)
}

func (r recital) Spoke(int, time.Time) {
	r.spoke, r.probing, r.unanswered = r.client.loop.now, false, 0
}

func (r recital) Up(operator int, _ sender.Greeting, now time.Time) { r.Spoke(operator, now) }

func (recital) Down(int, sender.Cause, time.Time) {}
func (recital) Abandon(error)                     {}
func (recital) Ended() (none sender.Reports)      { return none }
