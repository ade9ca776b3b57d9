package crowd

import (
	"bytes"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"tidewater/protocol"
)

func TestAReciterWritesAllInOrderAndOwnsUpToPassingItsAllowance(t *testing.T) {
	s := newStage(t, true, ws.Upgrader{})
	heard := make(chan protocol.Frame, 1)
	r := s.crowd.AddReciter(0, 0, 1, func(frame protocol.Frame, _ time.Duration) { heard <- frame })
	check(t, s.crowd.Connect(s.Context()))
	door, deliveries := take(s, s.streams[0]), make([]Delivery, 2*probeFrames)
	recite := func(deliveries []Delivery, at time.Duration) (probes int) {
		var bundles []protocol.Bundle
		for i := range deliveries {
			calls := []protocol.UnsignedCall{{Key: s.scene.Key(0), Nonce: uint64(i)}}
			bundle, err := protocol.SignBundle(s.scene.Genesis.Network(), protocol.StampOf(s.scene.Clock.Wall(at)), protocol.ID{}, calls)
			check(t, err)
			bundles = append(bundles, bundle)
			r.Recite(at, (&protocol.SubmitBundle{Bundle: bundle}).AppendFrame(nil), &deliveries[i])
		}
		for i := 0; i < len(bundles); {
			if submit, ok := s.hear(door).(*protocol.SubmitBundle); !ok {
				probes++
			} else if i++; !bytes.Equal(submit.Bundle, bundles[i-1]) {
				t.Fatalf("frame %d is another bundle", i)
			}
		}
		return probes
	}
	free, limited, at := deliveries[:probeFrames+4], deliveries[probeFrames+4:], s.scene.Clock.Now()+probeAfter
	if probes := recite(free, at); probes != 1 {
		t.Errorf("a silent door got %d probes", probes)
	}
	door.say(&protocol.Allowance{Rate: 0.001})
	take(s, heard)
	recite(limited, s.scene.Clock.Now())
	s.crowd.Close()
	for i, d := range deliveries {
		if d.Handed < at+20*time.Millisecond || d.Unallowed != (i > len(free)) {
			t.Errorf("frame %d, which left at %v or later and is 20 ms away: %+v", i, at, d)
		}
	}
}
