package door

import (
	"cmp"
	"crypto/sha256"
	"net/http"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/protocol"
)

// A door only verifies the passes that it is shown. Its desk keeps them, and charges them.

// errFalsePass has no final code, which would say that the client's call can never be ordered.
var errFalsePass = protocol.Errorf(protocol.CodeNoPass, "the pass was not signed by its issuer for this network")

// passOf returns the pass of a post, or nil.
func passOf(r *http.Request) (*protocol.Pass, error) {
	text := r.Header.Get(protocol.PassHeader)
	if text == "" {
		return nil, nil
	}
	pass, err := protocol.ParsePass(text)
	return &pass, err
}

// show makes a frame carry a pass, unless its issuer is not in force. Clients show theirs again when the issuers change.
//
// It reports whether the pass is new to the stream's address, which then pays nothing. So a flood there holds up no holder.
func (s *Stream) show(f *frame, pass *protocol.Pass) bool {
	d, issuers := s.session.door, s.session.state.Load().issuers
	if issuers == nil || !issuers.Names(pass.Issuer) {
		return false
	}
	f.pass, f.checks, f.weight = pass, 1, f.weight+1
	d.meters.charge(s, f.read, passCost, 0)
	s.allowance.exceeded.Store(0)
	return !d.sightings.note(new(fingerprintOf(pass)), uint64(s.address)+1)
}

func fingerprintOf(pass *protocol.Pass) protocol.Ref {
	return sha256.Sum256(pass.Append(make([]byte, 0, protocol.PassSize)))
}

// checkPasses gives a failure to each frame whose pass is false. A crowd shows many, so they are verified together.
func (d *Door) checkPasses(b *Batch) {
	var frames []*frame
	var fingerprints []protocol.Ref
	var places []uint32
	for i := range b.frames {
		if f := &b.frames[i]; f.pass != nil && !f.stream.dropped.Load() {
			fingerprint := fingerprintOf(f.pass)
			if place, _ := d.sightings.see(&fingerprint); !d.sightings.isGood(&fingerprint, place) {
				b.verifier.AddPass(f.pass)
				frames, fingerprints, places = append(frames, f), append(fingerprints, fingerprint), append(places, place)
			}
		}
	}
	if frames == nil {
		return
	}
	codes := make([]protocol.Code, len(frames))
	for i, good := range b.verifier.Verify() {
		if f := frames[i]; !good {
			f.failure, codes[i] = errFalsePass, errFalsePass.Code
			d.meters.charge(f.stream, b.claimed, 0, forgeryCost*len(frames))
		}
	}
	d.sightings.noteGood(fingerprints, places, codes)
}

// handPass gives the desk a frame's pass, or ends the stream that showed a false one.
func (b *Batch) handPass(f *frame) {
	if f.failure == nil {
		b.out.Passes = append(b.out.Passes, *f.pass)
	} else if !f.stream.dropped.Swap(true) {
		b.dismissals = append(b.dismissals, letter{to: f.stream.id, frame: f.failure.AppendFrame(nil), last: true})
	}
}

// queueIssuers tells a stream of the issuers, if they have changed.
func (o *outlet) queueIssuers(s *Stream) {
	if issuers := s.session.state.Load().issuers; issuers != s.told.issuers {
		s.told.issuers = issuers
		o.queue(s, cmp.Or(issuers, new(protocol.Issuers)).AppendFrame(nil))
	}
}

// chargeUncovered takes each frame that the desk has for a stream. Calls that were checked and had no pass are charged
// to their address, or to connect again for each would escape every allowance.
func (d *Door) chargeUncovered(s *Stream, l *letter) {
	const refusalSize = len(protocol.ID{}) + 1
	if last := len(l.frame) - 1; last > 0 && protocol.FrameKind(l.frame[0]) == protocol.KindRefusals && protocol.Code(l.frame[last]) == protocol.CodeNoPass && s.allowance.limit.Load() == 0 {
		d.meters.charge(s, d.config.Now(), 0, frameCost*(last/refusalSize)+itemCost*int(l.wasted/weightBytes))
	}
}

// exceeds reports whether a stream has lately sent past a limit on passes.
func (s *Stream) exceeds(now time.Duration) bool {
	last := time.Duration(s.allowance.exceeded.Load())
	return last > 0 && now-last < admit.Calm && s.session.state.Load().issuers != nil
}

// refuseUncovered refuses a frame unchecked, since its stream sends more than its passes and its share of the free part cover.
func (s *Stream) refuseUncovered(f *frame, submit protocol.PackedSubmit, limit protocol.Code) {
	d := s.session.door
	s.allowance.exceeded.Store(int64(f.read))
	s.tray.sifted.Add(uint64(f.calls))
	d.meters.charge(s, f.read, siftCost*f.checks, 0)
	s.refuse(refusalsOf(d.idsOf(submit), limit))
}
