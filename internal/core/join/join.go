// Package join decides when an operator that is behind takes a checkpoint in place of the blocks that it has missed.
//
// It is a state machine with no clock and no I/O: Facts go in, and the host does what the Phase says.
//
//	Following <-> Searching <-> Fetching -> Settling -> Restoring -> Following
//
// A step may skip phases, and all but Restoring fall back to Searching.
// Three rules shape it:
//
//  1. A vote is a promise to keep. No checkpoint is restored while the ledger can
//     work on a block that this operator may have signed a commit for.
//  2. Ordering waits only for a checkpoint that is on its way. Offers may be false,
//     and the network may need this operator's vote to make the next one.
//  3. No peer can keep an operator in a phase that holds up ordering.
package join

import (
	"cmp"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

const (
	// An operator looks for a checkpoint if a final block has been stuck for stuckAfter, or is lateAfter old.
	stuckAfter = 1500 * time.Millisecond
	lateAfter  = 6 * time.Second
	// haltPatience is how long ordering waits for a checkpoint while nothing becomes final. Both ways then go on side by side.
	haltPatience = 2 * stuckAfter
	// Peers that have a later checkpoint offer it within offersWithin.
	offersWithin = time.Second
	// The head moves at least every headPause while the network goes on.
	headPause = 400 * time.Millisecond
	// The blocks after a checkpoint can read segments, and output frames, from up to about landingSlack before its time.
	landingSlack = protocol.Second / 2
	// A second with busyCalls takes longer to fetch and order than to pass over.
	busyCalls = 1 << 14
)

// Phase says what the host does.
type Phase uint8

// The phases.
const (
	// Following orders every block.
	Following Phase = iota
	// Searching does so too, and meanwhile fetches the best checkpoint on offer.
	Searching
	// Fetching orders only the blocks up to Facts.Pledged, since a checkpoint is on its way.
	Fetching
	// Settling has the checkpoint. It finishes those blocks, and has the peers prove them.
	Settling
	// Restoring archives them, and rebuilds the ledger. It ends with Landed or Failed.
	Restoring
)

func (p Phase) String() string {
	return [...]string{"following", "searching", "fetching", "settling", "restoring"}[p]
}

// Searches reports whether a checkpoint is sought or fetched.
func (p Phase) Searches() bool { return p != Following && p != Restoring }

// Waits reports whether ordering waits for a checkpoint.
func (p Phase) Waits() bool { return p >= Fetching }

// Facts are all that a step depends on.
type Facts struct {
	Now time.Duration
	// Clock is the lane's, and Trail how far slow doors hold it back.
	Clock, Trail protocol.Stamp
	Tick         time.Duration
	InStep       bool

	// Head is the highest result that is known to be final, and Published the last that the ledger has put out.
	Head, Published protocol.Result
	// Sealed is the height of the last block that the ledger has finished. This operator has signed no commit above Pledged.
	Sealed, Pledged uint64
	// Working says that the ledger has a block in hand. Otherwise it has done all that the phase and its data allow.
	Working bool

	// Waited is how long the oldest unpublished block has been final, and Stuck how long the ledger has
	// waited for peers, less the time that it has worked. Starved says that it waits for them now.
	Waited, Stuck time.Duration
	Starved       bool
	// Behind says that agreement cannot fetch the blocks, and Overfull that too many calls await a certificate.
	Behind, Overfull bool
	// Hollow says that the ledger began from nothing, since the disk lacks part of its last checkpoint's window.
	Hollow bool

	Offer Offer
}

// Offer is the checkpoint that is being fetched. Its Height is zero if there is none.
type Offer struct {
	Height uint64
	Time   protocol.Stamp
	// Vouched says that f+1 peers offer it, and Own that it is the one on this operator's disk.
	Vouched, Own bool
	// Progress is when a part of it, or a proof, last came.
	Progress time.Duration
	// Whole says that it is here with its window, and Proved that no proof of a pledged block is still awaited.
	Whole, Proved bool
}

// Config is what a Machine is made from.
type Config struct {
	// RetainFor is how long peers are sure to keep what a block needs.
	RetainFor time.Duration
	// BusyCalls, unless zero, replaces the rate of calls from which a join is quicker than ordering a few seconds of them.
	BusyCalls int
}

// Machine is one operator's join. The zero Machine is Following.
type Machine struct {
	Config
	phase Phase
	search

	// head is the watermark that was last known to be final, since headMoved.
	head      protocol.Stamp
	headMoved time.Duration

	landed   bool // on a peer's checkpoint, and it has not been in step since
	landedAt time.Duration
}

// search is the state of all phases but Following.
type search struct {
	reason  string
	from    uint64 // the height that was published as it began
	began   time.Duration
	beganAt protocol.Stamp // the same, by the true clock

	awaitsNext bool
	landing    protocol.Stamp // the time of the checkpoint that it expects to take, or zero
}

// Step moves to the phase that the facts call for. Call it every 10 to 100 ms, once the ledger has been given all that it can take.
func (m *Machine) Step(f Facts) {
	if f.Head.Time > m.head {
		m.head, m.headMoved = f.Head.Time, f.Now
	}
	m.landed = m.landed && !f.InStep
	switch reason := m.why(f); {
	case m.phase == Restoring:
	case m.phase == Following && reason != "":
		m.phase, m.search = Searching, search{reason: reason, from: f.Published.Height, began: f.Now, beganAt: f.Clock + f.Trail}
	case m.phase == Following, m.phase == Searching && reason == "" && f.Published.Height > m.from:
		m.phase, m.search = Following, search{}
	default:
		m.phase = m.towards(f)
		m.aim(f)
	}
}

// towards returns the phase in which to go on with a search.
func (m *Machine) towards(f Facts) Phase {
	o := f.Offer
	coming := f.Now-o.Progress < stuckAfter
	switch {
	case o.Height <= f.Published.Height, o.Height <= f.Pledged && f.Working: // its own log may lead there
		return Searching
	case o.Whole && o.Proved && !f.Working:
		return Restoring
	case o.Whole && (f.Working || coming):
		return Settling
	case (o.Vouched || o.Own) && o.Height > f.Sealed && coming && f.Now-max(m.headMoved, m.began) < haltPatience:
		return Fetching
	}
	return Searching
}

// why says why a checkpoint is the quicker way to the head, or nothing if ordering is.
func (m *Machine) why(f Facts) string {
	stuck, kept := stuckAfter, lateAfter
	if m.landed { // the first block needs every lane's segments and frames since the checkpoint
		stuck *= 2
	} else if f.Starved {
		kept = m.RetainFor
	}
	switch {
	case f.Hollow:
		return "its disk lacks part of the feed that its last checkpoint needs"
	case f.Behind:
		return "the peers no longer hold the blocks"
	case f.Head.Height > f.Sealed+uint64(kept/f.Tick):
		return "it has missed more blocks than the peers keep the segments of"
	case !m.landed && m.Busy(f.Published, f.Head, ledger.CheckpointInterval): // just after a landing, restoring may be what takes the time
		return "a checkpoint costs less than the blocks that it has missed"
	case f.Waited > lateAfter:
		return "ordering cannot keep up"
	case min(f.Waited, f.Stuck) > stuck:
		return "the peers no longer supply what a block needs"
	case f.Overfull:
		return "it has missed the certificates of more than its memory can hold"
	}
	return ""
}

// Busy reports whether two results are over a span apart, with enough calls in each second to be worth passing over.
func (m *Machine) Busy(from, to protocol.Result, span protocol.Stamp) bool {
	apart := to.Time - from.Time
	return apart > span && float64(to.Size-from.Size) > float64(cmp.Or(m.BusyCalls, busyCalls))*apart.Duration().Seconds()
}

// aim picks the checkpoint to land on. If the one on offer was final before the search began, the next costs far less
// than the calls that the doors have missed since. But that must be on its way: a network that stops may need this operator.
func (m *Machine) aim(f Facts) {
	next := nextOnOffer(f.Offer.Time, f.Head.Time)
	coming := !m.Halted(f.Now) && f.Clock-next < protocol.MaxLag
	stale := m.beganAt-f.Offer.Time > min(max(f.Clock-f.Head.Time, landingSlack), protocol.Second)
	m.awaitsNext = m.phase == Fetching && !f.Offer.Own && coming && stale && m.Busy(f.Published, f.Head, 0)
	switch {
	case m.awaitsNext:
		m.landing = next
	case m.phase.Waits():
		m.landing = f.Offer.Time
	default:
		m.landing = 0
	}
}

// nextOnOffer returns the time of the checkpoint that peers should offer after one. A change of view, which
// every restart brings, can leave the next without a certificate. If that is overdue, the one after it is awaited.
func nextOnOffer(checkpoint, head protocol.Stamp) protocol.Stamp {
	next := (checkpoint/ledger.CheckpointInterval + 1) * ledger.CheckpointInterval
	if head-next > protocol.SpanOf(offersWithin) {
		next += ledger.CheckpointInterval
	}
	return next
}

// Landed ends Restoring: the ledger goes on from the checkpoint. After its own, the operator may need a peer's at once.
func (m *Machine) Landed(now time.Duration, own bool) {
	if m.phase, m.search = Following, (search{}); !own {
		m.landed, m.landedAt = true, now
	}
}

// Failed ends Restoring with the ledger as it was.
func (m *Machine) Failed() { m.phase, m.awaitsNext, m.landing = Searching, false, 0 }

// Phase returns the present phase.
func (m *Machine) Phase() Phase { return m.phase }

// Reason says why the search began.
func (m *Machine) Reason() string { return m.reason }

// Began returns when the search did.
func (m *Machine) Began() time.Duration { return m.began }

// LandedAt returns when it last took a peer's checkpoint, or zero.
func (m *Machine) LandedAt() time.Duration { return m.landedAt }

// AwaitsNext reports whether the checkpoint after the one on offer is to be taken.
func (m *Machine) AwaitsNext() bool { return m.awaitsNext }

// NeedlessUntil returns the time until which segments and clients' frames are of no use, or zero.
func (m *Machine) NeedlessUntil() protocol.Stamp { return max(m.landing-landingSlack, 0) }

// Halted reports whether nothing has become final of late, so that the network may be waiting for this operator.
func (m *Machine) Halted(now time.Duration) bool { return now-m.headMoved >= headPause }

// Stuck reports whether it cannot order what is final, and the peers have had the time to offer a checkpoint. It may need the network to make another.
func (m *Machine) Stuck(now time.Duration) bool {
	return m.phase == Searching && now-m.began >= offersWithin
}

// MayJump reports whether a checkpoint is on its way, or the peers have yet to have the time to offer one that is wanted.
func (m *Machine) MayJump(f Facts) bool {
	return m.phase.Waits() || m.why(f) != "" && !m.Stuck(f.Now)
}
