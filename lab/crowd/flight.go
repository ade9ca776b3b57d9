package crowd

import (
	"math/bits"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

const (
	// reviewEvery is how often an overdue flight is looked at, and how long an unasked one listens for refusals.
	reviewEvery = time.Second
	// resendAfter is long, because a sooner copy would double the load on a network that is merely slow.
	resendAfter = 3 * time.Second
	// resendGap paces the copies of one client at 5,000 transactions a second.
	resendGap = 200 * time.Microsecond
	// patience is how long after its expiry a transaction's receipt is still awaited.
	patience = 10 * time.Second
)

// flight is a Batch until each of its transactions has an outcome.
type flight struct {
	Batch
	client            *Client
	items             []item
	open              int
	launched, overdue bool
	written           bool // to some connection, ever
	left, resent      time.Duration
	watchers          set // were asked for the receipts
	reached           set // were sent it in this attempt
}

// item is one transaction of a flight.
type item struct {
	flight   *flight
	twin     *item // an older open item with the same ID
	refusers set
	index    int32
	ended    bool
	// taken means that an earlier copy was probably admitted, so that the refusal of a later one says nothing.
	taken bool
}

// set holds operators' numbers.
type set [(protocol.MaxOperators + 63) / 64]uint64

func (s *set) add(operator int)      { s[operator/64] |= 1 << (operator % 64) }
func (s *set) remove(operator int)   { s[operator/64] &^= 1 << (operator % 64) }
func (s *set) has(operator int) bool { return s[operator/64]>>(operator%64)&1 != 0 }

func (s *set) count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (f *flight) targets(operator int) bool { return len(f.To) == 0 || slices.Contains(f.To, operator) }

func (f *flight) targetCount() int {
	if len(f.To) == 0 {
		return len(f.client.links)
	}
	return len(f.To)
}

func (f *flight) enter() {
	c := f.client
	for i := range f.items {
		f.items[i] = item{flight: f, index: int32(i)}
	}
	if c.left {
		f.abandon()
		return
	}
	place := len(c.flights)
	for place > 0 && !c.flights[place-1].launched && c.flights[place-1].At > f.At {
		place--
	}
	c.flights = slices.Insert(c.flights, place, f)
	c.loop.timers.Add(f.At, f.launch)
}

func (f *flight) launch() {
	c, l := f.client, f.client.loop
	if f.open == 0 {
		return
	}
	f.Sent(l.now)
	f.launched, f.left, f.resent = true, l.now, l.now
	advice := c.advice()
	for i := range f.items {
		it := &f.items[i]
		it.twin, l.awaited[f.IDs[i]] = l.awaited[f.IDs[i]], it
		// A repeat is free.
		if it.twin == nil && !l.throttle.Pass(l.now, advice, f.Txs[i], &f.IDs[i]) {
			l.end(it, client.Outcome{Err: errHeldBack})
		}
	}
	if l.report(); f.open == 0 {
		return
	}
	for _, operator := range c.site.nearest {
		if k := &c.links[operator]; k.conn == nil {
			k.hurry(busyBackoff)
		} else if !c.regrouping && f.targets(operator) {
			k.conn.offer(f)
		}
	}
	if f.open == 0 {
		return
	}
	if len(f.To) > 0 {
		f.ask(1)
	}
	if f.Unasked {
		l.timers.Add(l.now+max(reviewEvery, l.overdue), func() { f.fail(ErrUnasked) })
	} else {
		l.timers.Add(l.now+l.overdue, f.review)
	}
}

// noteAttempt records that f is being written to a connection.
func (f *flight) noteAttempt(c *conn) {
	operator := c.link.operator
	if f.resent < c.opened && (f.reached.count() < c.loop.enough(f.targetCount()) || f.resent < f.client.released) {
		f.resent = c.loop.now // no receipt was to be expected so far
	}
	if f.reached.has(operator) {
		f.noteTaken()
	}
	f.reached.add(operator)
	f.written = true
	for i := range f.items {
		f.items[i].refusers.remove(operator)
	}
}

// noteTaken marks the items that f+1 operators were sent and did not refuse.
func (f *flight) noteTaken() {
	for i := range f.items {
		it := &f.items[i]
		it.taken = it.taken || f.reached.count()-it.refusers.count() >= f.client.loop.enough(f.targetCount())
	}
}

// resend begins another attempt, on the connections that have nothing waiting.
func (f *flight) resend() {
	c, l := f.client, f.client.loop
	if c.regrouping || c.Connections() == 0 || c.resendsPaid > l.now+reviewEvery {
		return
	}
	f.noteTaken()
	f.resent, f.reached, c.resendsPaid = l.now, set{}, max(c.resendsPaid, l.now)+time.Duration(f.open)*resendGap
	for _, operator := range c.site.nearest {
		if conn := c.links[operator].conn; conn != nil && len(conn.queue) == 0 && !conn.turnedAway && f.targets(operator) {
			conn.offer(f)
		}
	}
}

// refuse ends the item once nobody is left who may yet admit it.
func (it *item) refuse(operator int) {
	f := it.flight
	if it.ended || it.taken || !f.targets(operator) {
		return
	}
	if it.refusers.add(operator); it.refusers.count() < f.client.loop.enough(f.targetCount()) {
		return
	}
	for other := range f.client.links {
		if f.client.links[other].conn != nil && f.targets(other) && !it.refusers.has(other) {
			return
		}
	}
	f.client.loop.end(it, client.Outcome{Err: errRefused})
}

// ask sees to it that count operators, if so many are connected, have been asked for the missing receipts.
func (f *flight) ask(count int) {
	var frame []byte
	for c := f.client; !f.Unasked && !c.regrouping && f.watchers.count() < count; {
		operator := c.best(f.watchers)
		if operator < 0 {
			return
		}
		if frame == nil {
			var watch protocol.Watch
			for i := range f.items {
				if !f.items[i].ended {
					watch.IDs = append(watch.IDs, f.IDs[i])
				}
			}
			frame = c.loop.encode(&watch)
		}
		f.watchers.add(operator)
		c.links[operator].conn.send(frame, nil)
	}
}

// review looks after a flight that is overdue.
func (f *flight) review() {
	c, l := f.client, f.client.loop
	if f.open == 0 {
		return
	}
	// The last f may be dead, and never say.
	most := max(f.targetCount()-l.Scene.Genesis.F(), l.enough(f.targetCount()))
	cutoff := protocol.StampOf(l.clock.Wall(l.now - patience))
	for i := range f.items {
		switch it := &f.items[i]; {
		case it.ended:
		case it.refusers.count() >= most:
			l.end(it, client.Outcome{Err: errRefused})
		case !f.written && f.IDs[i].Expiry() < protocol.StampOf(l.clock.Wall(l.now)):
			l.end(it, client.Outcome{Err: errUnsent})
		case f.IDs[i].Expiry() < cutoff && l.now-f.left > resendAfter:
			l.end(it, client.Outcome{Err: client.ErrNoReceipt})
		}
	}
	if l.report(); f.open == 0 {
		return
	}
	c.probe()
	if l.now-f.resent > resendAfter {
		f.resend()
	}
	if l.now-f.resent >= l.overdue || f.overdue {
		f.overdue = true
		if f.written {
			f.ask(l.enough(len(c.links)))
		}
	}
	l.timers.Add(l.now+reviewEvery, f.review)
}

// abandon ends a flight of a client that has left.
func (f *flight) abandon() {
	if f.open > 0 && !f.launched {
		f.Sent(max(f.At, f.client.loop.now))
	}
	f.fail(client.ErrClosed)
}

func (f *flight) fail(err error) {
	for i := range f.items {
		if it := &f.items[i]; !it.ended {
			f.client.loop.end(it, client.Outcome{Err: err})
		}
	}
	f.client.loop.report()
}

// end gives an item its outcome, which report passes on. The item keeps its twin, so that a walk can go on.
func (l *loop) end(it *item, outcome client.Outcome) {
	f := it.flight
	outcome.Index, outcome.ID = int(it.index), f.IDs[it.index]
	switch newest := l.awaited[outcome.ID]; {
	case !f.launched:
	case newest != it:
		for newest.twin != it {
			newest = newest.twin
		}
		newest.twin = it.twin
	case it.twin != nil:
		l.awaited[outcome.ID] = it.twin
	default:
		delete(l.awaited, outcome.ID)
	}
	if l.reporting != f {
		l.report()
	}
	it.ended = true
	f.open--
	l.reporting, l.outcomes = f, append(l.outcomes, outcome)
}

// report passes on the outcomes that end has gathered, which are all of one flight.
func (l *loop) report() {
	f := l.reporting
	if f == nil {
		return
	}
	f.Done(l.outcomes)
	c := f.client
	c.pending.Add(-int64(len(l.outcomes)))
	l.reporting, l.outcomes = nil, l.outcomes[:0]
	if f.open > 0 {
		return
	}
	// Its timer would hold all this for as long again as the receipts took.
	f.Batch, f.items = Batch{At: f.At}, nil
	for len(c.flights) > 0 && c.flights[0].open == 0 {
		c.flights[0], c.flights = nil, c.flights[1:]
	}
}
