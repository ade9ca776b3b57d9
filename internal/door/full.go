package door

import (
	"sync/atomic"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// fullness is what takers must know of a door that has no time or credit. It cannot then tell a maker's cancel from
// a flood. So once it has turned a cancel away, they wait while it turns anything away: the cancel would fare no better.
type fullness struct {
	untold atomic.Bool  // see deskapi.Batch.Full
	until  atomic.Int64 // by when the last cancel that was turned away will have come again, or another in its place
}

// turnAway sheds a frame for which the door has no time or credit. It checks one signature of a cancel, so that no forgery
// holds takers. That costs at most one check in a Hiccup, and one for each connection that it ends.
func (s *Stream) turnAway(f *frame, submit protocol.PackedSubmit, count *atomic.Uint64) {
	d, full := s.session.door, &s.session.lease.fullness
	until := f.read + advice.ResendWithin + advice.ReplaceWithin
	if f.bundled && advice.Urgent(submit.Bundle.Header().Expiry()) && until-time.Duration(full.until.Load()) >= advice.Hiccup {
		if !submit.Bundle.VerifyLast(d.network, *f.name(submit)) {
			d.meters.charge(s, f.read, 0, forgeryCost*f.checks)
			s.refuse([]protocol.Refusal{{ID: *f.name(submit), Code: protocol.CodeBadSignature}})
			s.dismiss(errForgery)
			return
		}
		full.until.Store(int64(until))
	}
	if f.read < time.Duration(full.until.Load()) {
		full.untold.Store(true)
	}
	s.shed(f, submit, count)
}
