package door

import (
	"math"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// pleaBurst is how far a stream's fruitless pleas may run ahead of its allowance.
const pleaBurst = time.Second

// pleas are the urgent bundles that a stream sends past its allowance. Only the desk knows whether their accounts have
// anything to cancel. So the door checks them and hands them over, while the desk finds no more waste than the allowance.
type pleas struct {
	covered atomic.Int64 // when the allowance will have covered that waste
}

// pleads reports whether a frame that is past the allowance is checked all the same.
func (s *Stream) pleads(f *frame, submit protocol.PackedSubmit) bool {
	if !f.bundled || !advice.Urgent(submit.Bundle.Header().Expiry()) {
		return s.holdsExcess(f, submit)
	}
	if s.allowance.limit.Load() == 0 { // or else the desk's passes decide, and name the limit
		f.flags |= deskapi.Excess
	}
	return time.Duration(s.pleas.covered.Load()) <= f.read+pleaBurst
}

// noteWasted takes a deskapi.Send's Wasted.
func (s *Stream) noteWasted(now time.Duration, bytes uint32) {
	s.session.door.meters.charge(s, now, int(bytes/wastedBytes), 0)
	if rate := float64(math.Float32frombits(s.allowance.rate.Load())); rate > 0 {
		owed := max(time.Duration(s.pleas.covered.Load())-now, 0).Seconds() + float64(bytes)/advice.UnitBytes/rate
		s.pleas.covered.Store(int64(now + time.Duration(min(owed, time.Minute.Seconds())*float64(time.Second))))
	}
}
