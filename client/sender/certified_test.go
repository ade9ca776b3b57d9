package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

// lastWait is how long a turn with no proof lasts, with some slack for the sweeps.
var lastWait = defaultPatience + protocol.LanePatience.Duration() + 10*time.Second

func TestARelaysHeadsFreeNoTurnBeforeACertificate(t *testing.T) {
	s := newTill(t, Config{Relayed: true})
	s.place(1, time.Second)
	if _, wanted := s.WantsCertificate(s.now); wanted {
		t.Error("it wants a certificate before the expiry")
	}
	s.wait(2 * lastWait) // the network may have stood still all this time
	after, wanted := s.WantsCertificate(s.now)
	if _, again := s.WantsCertificate(s.now); !wanted || again || after != s.calls[0].IDs[0].Expiry()+protocol.LanePatience {
		t.Fatalf("it wants a certificate after %v: %v, and at once another: %v", after, wanted, again)
	}
	for _, certified := range []protocol.Stamp{after, after + 1} {
		s.place(1, time.Second)
		s.expect(0)
		s.Certified(&protocol.Certificate{Commit: protocol.Commit{Result: protocol.Result{Time: certified}}}, s.now)
		s.wait(protocol.LanePatience.Duration()) // a stall may have just ended
		s.place(1, time.Second)
		s.expect(0)
		s.wait(lastWait - protocol.LanePatience.Duration())
	}
	s.place(1, time.Second)
	s.expect(0, len(s.calls)-1)
}

// A node that has answered a Watch owes no heartbeats.
func TestATurnWithNoProofEndsThoughRelaysSendHeadsOnlyIfProbed(t *testing.T) {
	s := newTill(t, Config{Relayed: true})
	s.place(1, time.Second)
	s.wait(lastWait)
	s.Certified(&protocol.Certificate{Commit: protocol.Commit{Result: protocol.Result{Time: s.Clock(s.now)}}}, s.now)
	for end := s.now.Add(lastWait); s.now.Before(end); s.now = s.now.Add(SweepEvery) {
		s.Sweep(s.now)
		s.probed = set{}
		for node := range s.links {
			if s.read(node); s.probed.has(node) {
				s.Hear(node, s.head(), s.now)
			}
			s.Spoke(node, s.now)
		}
	}
	s.place(1, time.Second)
	s.expect(0, 1)
}
