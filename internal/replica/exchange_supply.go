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
	// The window is the link's room, plus what the peer has confirmed in about a round trip and windowSlack.
	windowSlack = 100 * time.Millisecond
	// The room is what the link has shown that it carries in roomTime, within these bounds.
	leastRoom, mostRoom = 32 << 10, 512 << 10
	roomTime            = 125 * time.Millisecond
	// A supply that is not confirmed in confirmWithin is taken for lost.
	confirmWithin = 10 * time.Second
	// A link that is too slow for the bodies of a flood must not keep segments waiting for their stubs.
	bulkPatience = fetch.Remembered / 2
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
	needBulk // bodies, or stubs if those are not held or have waited for bulkPatience on a slow link
)

// parcel is a run in the form in which it is to be supplied.
type parcel struct {
	run  *pool.Run
	form pool.Form
}

// travelsWhole reports whether a run's bodies are all held, and fit a parcel. A client's frame does, but a liar can list far more as one run.
func travelsWhole(run *pool.Run) bool { return run.Whole() && run.BodyBytes() <= maxParcel }

// shipment is one supply.
type shipment struct {
	parcels []parcel
	bytes   int
	sent    time.Duration
}

func (s *shipment) add(p parcel) {
	s.parcels, s.bytes = append(s.parcels, p), s.bytes+p.run.MentionBytes(p.form)
}

// lot is what is left of a request in bulk. Its asker repeats none of it for fetch.Remembered, so it needs no table.
type lot struct {
	names []pool.Name
	asked time.Duration
}

// outlet is the answers and supplies to one peer.
type outlet struct {
	answers      answers
	unclear      bool // the peer has asked for a short name that clashes here
	refs, bodies fifo.Queue[parcel]
	lots         fifo.Queue[lot]
	inLots       int // names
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

// bulkRoom widens the window while the peer asks in bulk. Its segments wait for those runs in any case,
// and the window alone would take ten round trips to open.
func (o *outlet) bulkRoom() int { return min(o.lots.Len(), 1) * (bodyRooms - 1) * o.room() }

func (xc *exchange) linkRoom(peer int) int { return xc.outlets[peer].room() }

// measure estimates the link's speed when the oldest supply is confirmed. The
// supply took no longer than the time since it was sent, nor than the time
// since the last confirmation. So a busy peer, which confirms late but in
// bunches, is not mistaken for a slow link.
func (o *outlet) measure(now, roundTrip time.Duration) {
	oldest := o.unconfirmed.First()
	took := max(min(now-oldest.sent-roundTrip, now-o.measuredAt), time.Millisecond)
	o.proven, o.measuredAt = min(max(int(time.Duration(oldest.bytes)*roomTime/took), o.room()/2), 4*o.room()), now
}

// windowLeft returns how many more bytes a peer may be sent now.
func (xc *exchange) windowLeft(to int) int {
	o := &xc.outlets[to]
	o.confirmed *= math.Exp(-float64(xc.now.Since-o.confirmedAt) / float64(xc.RoundTrip(to)+windowSlack))
	o.confirmedAt = xc.now.Since
	return o.room() + int(o.confirmed) - o.bytes
}

func (xc *exchange) serveRuns(to int, wanted []pool.Name, need need) {
	o := &xc.outlets[to]
	if need == needBulk {
		if len(wanted) > 0 && o.inLots+len(wanted) <= maxOrdered && xc.chargeAnswer(to, lookupCost*len(wanted)) {
			o.lots.Push(lot{wanted, xc.now.Since})
			o.inLots += len(wanted)
			xc.supply(to)
		}
		return
	}
	var answer shipment
	for part := range slices.Chunk(wanted, lookupSpan) {
		if !xc.chargeAnswer(to, lookupCost*len(part)) {
			break
		}
		xc.pool.WarmBodies(part)
		for _, name := range part {
			run := xc.findWanted(to, name)
			if run == nil {
				continue
			}
			switch xc.listing.asked(run, to); {
			case o.renew(parcel{run, pool.Bodies}, xc.now.Since), need != needBodies && o.renew(parcel{run, run.Spelling()}, xc.now.Since):
			case need != needRefs && travelsWhole(run):
				answer.add(parcel{run, pool.Bodies})
			case need != needBodies:
				answer.add(parcel{run, run.Spelling()})
			case run.Whole() && xc.chargeAnswer(to, lookupCost*run.Len()):
				for _, tx := range run.Txs {
					answer.add(parcel{xc.pool.Single(tx), pool.Bodies})
				}
			}
		}
	}
	if answer.bytes <= shortSupply {
		xc.ship(to, answer)
		return
	}
	if o.asked == nil {
		o.asked = map[parcel]time.Duration{}
	}
	scant := need == preferBodies && (o.bodies.First() != nil || answer.bytes > xc.windowLeft(to))
	for _, p := range answer.parcels {
		queue := &o.bodies
		if scant || p.form != pool.Bodies {
			p.form, queue = p.run.Spelling(), &o.refs
		}
		if !o.renew(p, xc.now.Since) && len(o.asked) < maxOrdered {
			o.asked[p] = xc.now.Since
			queue.Push(p)
		}
	}
	xc.supply(to)
}

// renew reports whether a parcel is queued or unconfirmed, and notes that it is still wanted.
func (o *outlet) renew(p parcel, now time.Duration) bool {
	_, coming := o.asked[p]
	if coming {
		o.asked[p] = now
	}
	return coming
}

func (xc *exchange) supplyAll() {
	for to := range xc.Genesis.N() {
		xc.clarify(to)
		xc.supply(to)
	}
}

// supply sends a peer what its window has room for. Stubs go first, since segments wait for them.
func (xc *exchange) supply(to int) {
	o := &xc.outlets[to]
	for o.unconfirmed.First() != nil && xc.now.Since-o.unconfirmed.First().sent > confirmWithin {
		o.forgetOldest()
	}
	for o.refs.Len()+o.bodies.Len()+o.lots.Len() > 0 && xc.served[to].Left(xc.now.Since) {
		next, size := shipment{sent: xc.now.Since}, max(o.room()/4, shortSupply)
		switch {
		case xc.windowLeft(to)+o.bulkRoom() <= 0:
			return
		case o.refs.Len() > 0:
			o.load(&next, &o.refs, size)
		case o.bodies.Len() > 0:
			o.load(&next, &o.bodies, size)
		default:
			xc.loadLots(to, &next, size)
		}
		if xc.ship(to, next); next.bytes <= shortSupply {
			o.forget(next)
		} else {
			o.unconfirmed.Push(next)
			o.bytes += next.bytes
		}
	}
}

// load fills a shipment from a queue, until it is over a size.
func (o *outlet) load(s *shipment, queue *fifo.Queue[parcel], size int) {
	for queue.Len() > 0 && s.bytes <= size {
		if p := queue.Pop(); s.sent-o.asked[p] <= fetch.Remembered {
			s.add(p)
		} else {
			delete(o.asked, p)
		}
	}
}

// loadLots is load for what was asked in bulk.
func (xc *exchange) loadLots(to int, s *shipment, size int) {
	o := &xc.outlets[to]
	for step := 0; o.lots.Len() > 0 && s.bytes <= size; step++ {
		l := o.lots.First()
		if s.sent-l.asked > fetch.Remembered {
			o.inLots -= len(o.lots.Pop().names)
			continue
		}
		if step%lookupSpan == 0 {
			xc.pool.WarmBodies(l.names)
		}
		if run := xc.findWanted(to, l.names[0]); run != nil {
			p := parcel{run, run.Spelling()}
			if xc.listing.asked(run, to); (s.sent-l.asked < bulkPatience || o.room() == mostRoom) && travelsWhole(run) {
				p.form = pool.Bodies
			}
			s.add(p)
		}
		if l.names, o.inLots = l.names[1:], o.inLots-1; len(l.names) == 0 {
			o.lots.Pop()
		}
	}
}

// confirm tells a peer that a supply of so many bytes has been read, if that is long. It is safe from any goroutine.
func (xc *exchange) confirm(to, bytes int) {
	if bytes > shortSupply {
		xc.Env.Send(to, peer.Lane, []byte{tagConfirm})
	}
}

// confirmed takes a peer's word that it has read the oldest long supply.
func (xc *exchange) confirmed(by int) {
	if o := &xc.outlets[by]; o.unconfirmed.First() != nil {
		o.measure(xc.now.Since, xc.RoundTrip(by))
		xc.windowLeft(by) // brings the sum up to date
		o.confirmed += float64(o.forgetOldest())
		xc.supply(by)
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

func (xc *exchange) ship(to int, s shipment) {
	if len(s.parcels) == 0 {
		return
	}
	xc.served[to].Fine(serveRate, xc.now.Since, s.bytes)
	xc.Env.Go(Serve, func() Event {
		message := append(make([]byte, 0, 1+s.bytes), TagSupply)
		for _, p := range s.parcels {
			message = p.run.Append(message, p.form)
		}
		xc.Env.Send(to, peer.Lane, message)
		return nil
	})
}
