package pass

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"tidewater/protocol"
)

// A node cannot tell whether the others are sent the same calls as it is. So each takes only its nth of the free part,
// and no flood can add up to more. Costs and loads here are in seconds of that nth.
//
// It is shared equally among the classes that want it, within a class among addresses, and within an address
// among connections. Frames draw the same lots at every node, so that a call which is sent to all is taken by all.
// A flood can therefore find the winners at one node and send only those to the rest, so what each has won is counted too.

// class keeps apart what a flood of fresh keys cannot pass for.
type class int

const (
	stranger class = iota
	relay          // on the word of f or fewer lanes
	hurriedStranger
	former // an account whose pass has expired, or is spent
	hurriedFormer
	classes
)

const (
	// urgentCalls is the most calls in an urgent bundle that is hurried.
	urgentCalls = 16
	// The lots give out only so much, which leaves room for chance.
	drawnPart = 0.85
	// Paid cancels may take so much of that. Places can be hoarded, so the classes keep the rest.
	paidPart = drawnPart / 2
	// Each class may run further ahead than the one before, so a flood's first moments leave room for cancels.
	freeBurst, classBurst = time.Second, time.Second / 5
	addressSlots          = 1 << 12
	// What wins by lot may pass a share by so much. All shares together then still leave the meter time to recover.
	luck = 1.1
)

func classOf(relayed, known, hurried bool) class {
	switch {
	case known && hurried:
		return hurriedFormer
	case known:
		return former
	case relayed:
		return relay
	case hurried:
		return hurriedStranger
	}
	return stranger
}

// Source is one connection, or one lane. It belongs to the Book once it has been in an Offer.
type Source struct {
	// Address stands for where it comes from.
	Address uint32
	loads   *[classes]struct{ offered, won load } // nil until it needs the free part
}

type free struct {
	quota     protocol.Quota
	operators int
	salt      uint64
	meter     meter
	paid      load // see takePaid
	spurned   load // see Book.Spurned
	spurnedAt time.Duration
	// A unit adds its part of its source's load to a count, which so comes to the number of sources.
	offered, addresses [classes]load
	sources            [classes][addressSlots]load
	won                [classes]load
	wonAt              [classes][addressSlots]load
}

// A follower divides its free part by one more than the refusals from upstream, which fade over spurnedFades seconds.
const spurnedFades = 10

// Spurned tells a follower's Book that the operators have refused a unit which it took. To them all its clients are one
// source, and they refuse at random. So it takes less, and can then spare its light clients.
func (b *Book) Spurned() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f := b.free; f != nil && (b.now-f.spurnedAt).Abs() >= protocol.Heartbeat { // refusals come in bunches
		f.spurnedAt = b.now
		f.spurned.add(b.now/spurnedFades, 1)
	}
}

// SetSalt keys the lots. Operators agree on it, and clients do not know it.
func (b *Book) SetSalt(salt uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.free != nil {
		b.free.salt = salt
	}
}

// take reports whether a unit has won and been paid for. It adds to the verdict.
func (f *free) take(now time.Duration, o Offer, c class, v *Verdict) (won bool) {
	cost := f.costOf(o.Body)
	if o.From.loads == nil {
		o.From.loads = new([classes]struct{ offered, won load })
	}
	from, slot := &o.From.loads[c], o.From.Address%addressSlots
	ahead := freeBurst + time.Duration(c)*classBurst
	seconds := min(cost, ahead).Seconds()
	own := from.offered.add(now, seconds)
	sources := max(f.sources[c][slot].add(now, seconds/own), 1)
	addresses := max(f.addresses[c].add(now, seconds/own/sources), 1)
	offered := f.offered[c].add(now, seconds)
	ofClass := f.classShare(now)
	ofAddress, share := ofClass, ofClass
	if offered > ofClass {
		ofAddress, share = ofClass/addresses, ofClass/addresses/sources
	}
	if won = own <= share; !won {
		within := func(l *load, share float64) bool { return l.add(now, 0) <= luck*share }
		// The lot changes with each second before the expiry, so a cancel that is sent again draws again.
		won = within(&f.won[c], ofClass) && within(&f.wonAt[c][slot], ofAddress) && within(&from.won, share) &&
			f.lot(&o.Ref, (o.expiry().Duration()-now)/time.Second) < share/own
		ahead = freeBurst // or its long bundles would shut out the classes before it
	}
	if won = won && f.meter.affords(now, cost, ahead); won {
		f.meter.taken += cost
		for _, l := range []*load{&f.won[c], &f.wonAt[c][slot], &from.won} {
			l.add(now, seconds)
		}
	}
	v.Cost, v.Load, v.Share = cost.Seconds(), own, share
	return won
}

// takePaid is take for an Offer that is Paid. It draws no lot and may run furthest ahead, so only its like can keep it out.
func (f *free) takePaid(now time.Duration, body protocol.Unit) bool {
	cost := f.costOf(body)
	if f.paid.add(now, 0)+cost.Seconds() > paidPart || !f.meter.affords(now, cost, freeBurst+time.Duration(classes)*classBurst) {
		return false
	}
	f.meter.taken += cost
	f.paid.add(now, cost.Seconds())
	return true
}

func (f *free) costOf(body protocol.Unit) time.Duration {
	return time.Duration(f.operators) * f.quota.Cost(float64(body.Calls()), float64(len(body)))
}

// classShare returns the most that one class may have. What one leaves goes to the others.
func (f *free) classShare(now time.Duration) float64 {
	var offered [classes]float64
	for c := range offered {
		offered[c] = f.offered[c].add(now, 0)
	}
	slices.Sort(offered[:])
	left := (drawnPart - f.paid.add(now, 0)) / (1 + f.spurned.add(now/spurnedFades, 0))
	for i, wanted := range offered[:classes-1] {
		if each := left / float64(len(offered)-i); wanted > each {
			return each
		}
		left -= wanted
	}
	return left
}

// lot returns a number in [0, 1).
func (f *free) lot(ref *protocol.Ref, round time.Duration) float64 {
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 48), f.salt), uint64(round))
	sum := sha256.Sum256(append(input, ref[:]...))
	return float64(binary.BigEndian.Uint64(sum[:])>>11) / (1 << 53)
}
