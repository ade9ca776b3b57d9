package door

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// allowance is what one stream may send while it is limited.
type allowance struct {
	rate  atomic.Uint32 // the bits of a float32, which is zero for no limit
	limit atomic.Uint32 // deskapi.Grant.Limit
	// exceeded is when the door last refused a frame for that limit, or zero. The desk hears nothing of those, and so would
	// lift the limit on a flood. The door then keeps it, and notes that it has outlived its grant.
	exceeded atomic.Int64
	outlived atomic.Bool
	// The rest belongs to the stream's loop.
	meter *admit.Meter // nil while there is no limit
	// applied is the rate that the last frame was held to. It gives way to next at keptUntil, unless that is zero.
	applied, next float32
	keptUntil     time.Duration
}

// granted has the streams in the desk's last list of grants.
type granted struct {
	mu      sync.Mutex
	streams []deskapi.Stream
}

// grant passes a list of grants on to the streams, and lifts those that it leaves out.
func (s *session) grant(grants []deskapi.Grant) {
	g := &s.granted
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(grants)+len(g.streams) == 0 {
		return
	}
	last, listed := g.streams, make(map[deskapi.Stream]bool, len(grants))
	letters := make([]letter, len(grants))
	g.streams = make([]deskapi.Stream, len(grants))
	for i, grant := range grants {
		letters[i], g.streams[i], listed[grant.Stream] = letter{to: grant.Stream, grant: &grant}, grant.Stream, true
	}
	for _, stream := range last {
		if !listed[stream] {
			letters = append(letters, letter{to: stream, grant: &deskapi.Grant{}})
		}
	}
	s.door.post(len(letters), func(i int) letter { return letters[i] })
}

// queueGrant tells a stream of its allowance as that begins to hold.
func (o *outlet) queueGrant(s *Stream, grant *deskapi.Grant) {
	keep := grant.Rate == 0 && s.exceeds(o.door.config.Now())
	if s.allowance.outlived.Store(keep); keep {
		return
	}
	s.allowance.rate.Store(math.Float32bits(grant.Rate))
	s.allowance.limit.Store(uint32(grant.Limit))
	o.queue(s, (&protocol.Allowance{Rate: grant.Rate}).AppendFrame(nil))
	o.queueChangedAdvice(s, s.session.state.Load())
}

// withinAllowance reports whether a frame is, and if so charges for it. A stream that forwards has many traders, so
// each has room of its own there for the cancels of what it has sent. No other stream can spend that with a forgery.
func (s *Stream) withinAllowance(f *frame, submit protocol.PackedSubmit) bool {
	within, reprieves := s.metered(f, submit), s.session.door.reprieves
	switch {
	case !f.bundled || !submit.Forward:
	case within:
		reprieves.Earn(uint64(s.id), s.allowance.meter == nil, protocol.Unit(submit.Bundle))
	case s.allowance.limit.Load() == 0:
		return reprieves.Spend(uint64(s.id), submit.Bundle, f.name(submit))
	}
	return within
}

func (s *Stream) metered(f *frame, submit protocol.PackedSubmit) bool {
	a := &s.allowance
	rate := s.rateAsSent(f.read)
	switch {
	case a.outlived.Load() && !s.exceeds(f.read):
		s.tell(letter{grant: &deskapi.Grant{}})
		return true
	case rate == 0:
		a.meter = nil
		return true
	case a.meter == nil:
		a.meter = admit.NewMeter(f.read)
	}
	var backlog time.Duration
	if !s.session.state.Load().peersAdmit {
		backlog = s.conn.Behind() + s.session.door.batches.wait(s, f.read)
	}
	if a.meter.SetBacklog(backlog); f.bundled {
		return a.meter.TakeBundle(f.read, rate, submit.Bundle.Header(), f.name(submit))
	}
	return a.meter.Take(f.read, rate, weightOf(f, submit), func() float64 { return s.lot(f, submit) })
}

// rateAsSent returns the allowance to hold a frame to. What a late door has left in a socket was sent before the client could hear
// of a cut, and prompt doors have admitted it. So a cut waits until that has been read, or for MaxHold after the one before it.
func (s *Stream) rateAsSent(read time.Duration) float32 {
	a := &s.allowance
	rate := math.Float32frombits(a.rate.Load())
	if a.keptUntil != 0 && read >= a.keptUntil {
		a.applied, a.keptUntil = a.next, 0
	}
	switch cut := rate != 0 && (a.applied == 0 || rate < a.applied); {
	case !cut || s.conn.Behind() == 0 || a.limit.Load() != 0 || !s.session.state.Load().peersAdmit:
		a.applied, a.keptUntil = rate, 0
	case a.keptUntil != 0:
	case s.session.door.batches.wait(s, read) > deskapi.MaxTrail:
		a.next, a.keptUntil = rate, read+deskapi.MaxHold
	default:
		a.applied = rate
	}
	return a.applied
}

func weightOf(f *frame, submit protocol.PackedSubmit) float32 {
	if f.bundled {
		return advice.WeighBundle(submit.Bundle.Header())
	}
	return max(float32(submit.Count), float32(len(submit.Txs))/advice.UnitBytes)
}

// holdsExcess reports whether a frame that is past the allowance is checked all the same, and if so marks it.
func (s *Stream) holdsExcess(f *frame, submit protocol.PackedSubmit) bool {
	if !f.bundled || s.allowance.limit.Load() != 0 || !s.allowance.meter.Holds(submit.Bundle.Header()) {
		return false
	}
	f.flags |= deskapi.Excess
	return true
}

// lot returns a frame's admit.Lot.
func (s *Stream) lot(f *frame, submit protocol.PackedSubmit) float64 {
	if f.bundled {
		return admit.Lot(f.name(submit))
	}
	first, _, _ := protocol.CutTx(submit.Txs)
	return admit.Lot(new(first.ID(s.session.door.network)))
}

// hasTime reports whether the door can check a frame in time. Urgent bundles are refused last, and a chain all at once.
func (s *Stream) hasTime(f *frame, submit protocol.PackedSubmit) bool {
	kept := s.session.door.batches.keeps(s, f.read)
	switch {
	case kept == 0 || kept == 1 || f.bundled && advice.Urgent(submit.Bundle.Header().Expiry()):
		return kept > 0
	case f.bundled:
		if _, linked := submit.Bundle.Header().After(); linked {
			return kept > leastKept
		}
	}
	return s.lot(f, submit) < kept
}

// refuseExcess declines a frame that is past the stream's allowance. The stream pays for its bulk.
func (s *Stream) refuseExcess(f *frame, submit protocol.PackedSubmit) {
	if bulk := deskapi.Bulk(f.calls, len(submit.Txs)); bulk > 0 {
		s.session.door.meters.charge(s, f.read, bulk/wastedBytes, 0)
	}
	limit, amount := protocol.Code(s.allowance.limit.Load()), float32(f.calls)
	if limit.OfPasses() {
		amount = weightOf(f, submit)
	}
	if rate := math.Float32frombits(s.allowance.rate.Load()); rate > 0 {
		s.session.door.meters.chargeExcess(s, f.read, excessCost+siftCost*f.checks, float64(amount/rate))
	}
	if limit.OfPasses() {
		s.refuseUncovered(f, submit, limit)
		return
	}
	s.decline(f, submit, &s.tray.sifted)
}
