package replica

import (
	"slices"
	"time"

	"tidewater/protocol"
)

// Leg is a point that every call passes on its way to a receipt.
type Leg int

// The legs, in order.
const (
	LegTaken     Leg = iota // the doors have handed it over
	LegSigned               // the own lane has reported it
	LegHeard                // the links have read n-f lanes that far
	LegHeld                 // those are stored, with all that they name
	LegProposed             // the leader's block has come
	LegPrepared             // this operator has voted for it
	LegCertified            // so has a quorum
	LegOrdered              // the ledger has ordered it
	LegSealed               // its bodies are stored, and its result is known
	LegFinal                // a quorum has signed that
	LegPublished            // it is on its way to the archive

	Legs = 11 // how many there are
)

func (l Leg) String() string {
	return [Legs]string{"taken", "signed", "heard", "held", "proposed", "prepared", "certified", "ordered", "sealed", "final", "published"}[l]
}

// maxLegLag is the most that a lag counts for, so that one outage does not drown a day's figures.
const maxLegLag = 10 * protocol.Second

// The legs are noted up to legsInTick times a tick. That makes each lag too long by at most a twentieth of one.
const legsInTick = 10

// Lags are summed over time, in square seconds. So each grows in a second by the mean lag.
type Lags struct {
	// Legs has how far each trails the clock.
	Legs [Legs]float64
	// Lanes has how far each holds back the watermark that the others could reach.
	Lanes [protocol.MaxOperators]float64
}

// legs measures the Lags.
type legs struct {
	Lags
	reached [Legs]protocol.Stamp
	at      time.Duration // when they were last noted
	last    int           // the lane that sets the watermark
	behind  protocol.Stamp
}

// noteLegs ends each pass.
func (r *Replica) noteLegs() {
	l, n, f := &r.legs, r.Genesis.N(), r.Genesis.F()
	elapsed := r.now.Since - l.at
	if elapsed < r.tick().Duration()/legsInTick {
		return
	}
	middle := r.now.trueClock() - protocol.SpanOf(elapsed/2)
	add := func(sum *float64, lag protocol.Stamp) {
		*sum += min(max(lag, 0), maxLegLag).Duration().Seconds() * elapsed.Seconds()
	}
	for leg, reached := range l.reached {
		add(&l.Legs[leg], middle-reached)
	}
	add(&l.Lanes[l.last], l.behind)

	var held, heard [protocol.MaxOperators]protocol.Stamp
	for lane := range n {
		held[lane] = r.lanes.Frontier(lane)
		heard[lane] = max(held[lane], r.exchange.heard(lane))
	}
	ranked := held
	slices.Sort(ranked[:n])
	slices.Sort(heard[:n])
	l.at, l.last, l.behind = r.now.Since, slices.Index(held[:n], ranked[f]), ranked[min(f+1, n-1)]-ranked[f]

	proposed, prepared, certified := r.machine.Watermarks()
	ordered, sealed := r.execution.watermarks()
	l.reached = [Legs]protocol.Stamp{r.now.Clock, held[r.Self], heard[f], ranked[f], proposed, prepared, certified,
		ordered, sealed, r.head.Time, r.execution.result().Time}
}
