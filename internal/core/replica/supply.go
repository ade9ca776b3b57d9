package replica

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
	"tidewater/internal/net/fetch"
	"tidewater/internal/net/peer"
)

// Supplies share a link with segments, and a peer asks again for whatever is late. Sent as they
// are asked for, they would fill a slow link with repeats, and keep out a lane that the watermark needs.
// So a peer confirms each long supply, the unconfirmed keep within a window, and nothing goes twice at once.

const (
	// A supply is long past shortSupply bytes, and is ended once it is long and fills a quarter of the link's room.
	shortSupply = 16 << 10
	// The window is the link's room, plus what the peer has confirmed in about a round trip and windowSlack.
	windowSlack = 100 * time.Millisecond
	// The room is what the link has shown that it carries in roomTime, within these bounds.
	leastRoom, mostRoom = 32 << 10, 512 << 10
	roomTime            = 125 * time.Millisecond
	// A supply that is not confirmed in confirmWithin is taken for lost.
	confirmWithin = 10 * time.Second
	// maxOrdered bounds the runs that wait for one peer's window.
	maxOrdered = 2 * fetch.MaxWants

	// lookupCost is charged for each run that is asked for, held or not. They are looked up lookupSpan at a time.
	lookupCost = 128
	lookupSpan = 64
)

// need is what a want asks for.
type need uint8

const (
	needRefs     need = iota
	preferBodies      // but stubs will do, if the bodies would have to wait
	needBodies
)

// parcel is a run in the form in which it is to be supplied.
type parcel struct {
	run  *pool.Run
	form pool.Form
}

// shipment is one supply.
type shipment struct {
	parcels []parcel
	bytes   int
	sent    time.Duration
}

func (s *shipment) add(p parcel) {
	s.parcels, s.bytes = append(s.parcels, p), s.bytes+p.run.MentionBytes(p.form)
}

// outlet is the answers and supplies to one peer.
type outlet struct {
	answers      answers
	refs, bodies fifo.Queue[parcel]
	// asked has when the peer last asked for each parcel that is queued or unconfirmed.
	asked       map[parcel]time.Duration
	unconfirmed fifo.Queue[shipment]
	bytes       int // in unconfirmed
	// confirmed is a sum of bytes that decays, as of confirmedAt.
	confirmed   float64
	confirmedAt time.Duration
	// proven is the room, but for its bounds, as of measuredAt.
	proven     int
	measuredAt time.Duration
}

func (o *outlet) room() int { return min(max(o.proven, leastRoom), mostRoom) }

// measure takes the confirmation of the oldest supply. The link spent no longer on it than it has been out,
// nor than since the last was confirmed. So busy operators, who confirm late but in bunches, do not pass for a slow link.
func (o *outlet) measure(now, roundTrip time.Duration) {
	oldest := o.unconfirmed.First()
	took := max(min(now-oldest.sent-roundTrip, now-o.measuredAt), time.Millisecond)
	o.proven, o.measuredAt = min(max(int(time.Duration(oldest.bytes)*roomTime/took), o.room()/2), 4*o.room()), now
}

// windowLeft returns how many more bytes a peer may be sent now.
func (r *Replica) windowLeft(to int) int {
	o := &r.outlets[to]
	o.confirmed *= math.Exp(-float64(r.now.Since-o.confirmedAt) / float64(r.RoundTrip(to)+windowSlack))
	o.confirmedAt = r.now.Since
	return o.room() + int(o.confirmed) - o.bytes
}

func (r *Replica) serveRuns(to int, wanted []pool.Name, need need) {
	o := &r.outlets[to]
	var answer shipment
	for part := range slices.Chunk(wanted, lookupSpan) {
		if !r.served[to].Take(serveRate, r.now.Since, lookupCost*len(part)) {
			break
		}
		r.pool.WarmBodies(part)
		for _, name := range part {
			run := r.pool.Find(name)
			if run == nil {
				continue
			}
			switch r.asked(run, to); {
			case o.renew(parcel{run, pool.Bodies}, r.now.Since), need != needBodies && o.renew(parcel{run, run.Spelling()}, r.now.Since):
			case need != needRefs && run.Whole():
				answer.add(parcel{run, pool.Bodies})
			case need != needBodies:
				answer.add(parcel{run, run.Spelling()})
			}
		}
	}
	if answer.bytes <= shortSupply {
		r.ship(to, answer)
		return
	}
	if o.asked == nil {
		o.asked = map[parcel]time.Duration{}
	}
	scant := need == preferBodies && (o.bodies.First() != nil || answer.bytes > r.windowLeft(to))
	for _, p := range answer.parcels {
		queue := &o.bodies
		if scant || p.form != pool.Bodies {
			p.form, queue = p.run.Spelling(), &o.refs
		}
		if !o.renew(p, r.now.Since) && len(o.asked) < maxOrdered {
			o.asked[p] = r.now.Since
			queue.Push(p)
		}
	}
	r.supply(to)
}

// renew reports whether a parcel is queued or unconfirmed, and notes that it is still wanted.
func (o *outlet) renew(p parcel, now time.Duration) bool {
	_, coming := o.asked[p]
	if coming {
		o.asked[p] = now
	}
	return coming
}

// supply sends a peer what its window has room for. Stubs go first, since segments wait for them.
func (r *Replica) supply(to int) {
	o := &r.outlets[to]
	for o.unconfirmed.First() != nil && r.now.Since-o.unconfirmed.First().sent > confirmWithin {
		o.forgetOldest()
	}
	for _, queue := range []*fifo.Queue[parcel]{&o.refs, &o.bodies} {
		for queue.First() != nil && r.windowLeft(to) > 0 && r.served[to].Left(r.now.Since) {
			next := shipment{sent: r.now.Since}
			for queue.First() != nil && next.bytes <= max(o.room()/4, shortSupply) {
				if p := queue.Pop(); r.now.Since-o.asked[p] <= fetch.Remembered {
					next.add(p)
				} else {
					delete(o.asked, p)
				}
			}
			if r.ship(to, next); next.bytes <= shortSupply {
				o.forget(next)
			} else {
				o.unconfirmed.Push(next)
				o.bytes += next.bytes
			}
		}
	}
}

// confirm tells a peer that a supply of so many bytes has been read, if that is long. It is safe from any goroutine.
func (r *Replica) confirm(to, bytes int) {
	if bytes > shortSupply {
		r.Env.Send(to, peer.Lane, []byte{tagConfirm})
	}
}

// confirmed takes a peer's word that it has read the oldest long supply.
func (r *Replica) confirmed(by int) {
	if o := &r.outlets[by]; o.unconfirmed.First() != nil {
		o.measure(r.now.Since, r.RoundTrip(by))
		r.windowLeft(by) // brings the sum up to date
		o.confirmed += float64(o.forgetOldest())
		r.supply(by)
	}
}

func (o *outlet) forgetOldest() (bytes int) {
	oldest := o.unconfirmed.Pop()
	o.forget(oldest)
	o.bytes -= oldest.bytes
	return oldest.bytes
}

func (o *outlet) forget(s shipment) {
	for _, p := range s.parcels {
		delete(o.asked, p)
	}
}

func (r *Replica) ship(to int, s shipment) {
	if len(s.parcels) == 0 {
		return
	}
	r.served[to].Fine(serveRate, r.now.Since, s.bytes)
	r.Env.Go(Serve, func() Event {
		message := append(make([]byte, 0, 1+s.bytes), TagSupply)
		for _, p := range s.parcels {
			message = p.run.Append(message, p.form)
		}
		r.Env.Send(to, peer.Lane, message)
		return nil
	})
}
