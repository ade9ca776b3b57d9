package replica

import (
	"time"

	"tidewater/protocol"
)

// With a tick of over plainTick, a healthy feed may trail the clock by more than maxLag: by about four
// ticks, with an operator down on long links. Its lag then cannot show that a node lacks nothing, so the node asks.
const plainTick = 250 * time.Millisecond

// Excuse is the part of the feed's lag that a long tick accounts for. It holds while
// the archive is known to have all that was final anywhere maxLag ago.
type Excuse struct {
	Lag   time.Duration
	Until protocol.Stamp
}

// At returns the lag that is excused at a time.
func (e Excuse) At(now protocol.Stamp) time.Duration {
	if now > e.Until {
		return 0
	}
	return e.Lag
}

func (r *Replica) excusedLag() time.Duration {
	return 4 * max(r.tick().Duration()-plainTick, 0)
}

func (r *Replica) poll() {
	if r.excusedLag() > 0 && r.now.Since-r.polled >= plainTick {
		r.polled = r.now.Since
		r.machine.Poll(r.now.Since)
	}
}

func (r *Replica) excuse() Excuse {
	if r.excusedLag() == 0 {
		return Excuse{}
	}
	head := r.Archive.Head()
	if head == nil {
		return Excuse{}
	}
	at := r.machine.CurrentAt(head.Result.Height)
	if at == 0 {
		return Excuse{}
	}
	return Excuse{r.excusedLag(), r.now.trueClock() - protocol.SpanOf(r.now.Since-at) + maxLag}
}
