package sender

import (
	"iter"
	"time"

	"tidewater/protocol"
)

// Relays can forge Heads through a stall, after which a call may still be ordered. So a turn that gets no proof from them
// begins its last wait only at a certificate. That alone is not enough, since the feed's time leaps after a stall.

// certificateEvery is the least time between two lookups of a certificate.
const certificateEvery = 5 * time.Second

// uncertified yields the turns that need a certificate, each with the time that it must pass.
func (s *Sender) uncertified(now time.Time) iter.Seq2[*turn, protocol.Stamp] {
	return func(yield func(*turn, protocol.Stamp) bool) {
		clock := s.Clock(now)
		for _, l := range s.lines.byAccount {
			if t := l.turn; t != nil && t.certified.IsZero() {
				if after := t.id.Expiry() + protocol.LanePatience; after < clock && !yield(t, after) {
					return
				}
			}
		}
	}
}

// WantsCertificate reports whether to look up a certificate whose time is past after, for Certified. Call it after Sweep.
func (s *Sender) WantsCertificate(now time.Time) (after protocol.Stamp, wanted bool) {
	if !s.config.Relayed || s.config.Unordered || now.Sub(s.lines.certificateWanted) < certificateEvery {
		return 0, false
	}
	s.lines.certificateWanted, after = now, protocol.MaxStamp
	for _, needed := range s.uncertified(now) {
		after, wanted = min(after, needed), true
	}
	return after, wanted
}

// Certified takes a verified certificate.
func (s *Sender) Certified(certificate *protocol.Certificate, now time.Time) {
	for t, after := range s.uncertified(now) {
		if certificate.Result.Time > after {
			t.certified = now
		}
	}
}
