package door_test

import (
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

func TestTheDeskFavoursNoBundleThatTheDoorSpared(t *testing.T) {
	const bundles = 300
	reserved := keyOf(1).Public()
	reserved[31]++
	s := &shedder{rig: newRig(t, func(_ *door.Config, c *desk.Config) {
		c.Admission = admit.Config{Seed: 1, Reserved: map[protocol.PublicKey]float32{reserved: 1000}, Agree: func(admit.Level) admit.Level { return flooded }}
	})}
	s.pass(time.Second)
	w := s.dial(1)
	for i := range uint64(bundles) {
		b, err := protocol.SignBundle(s.Genesis.Network(), s.clock()+protocol.Second, protocol.ID{}, []protocol.UnsignedCall{{Key: keyOf(1), Nonce: i}, {Key: keyOf(2 + i)}})
		if err != nil {
			t.Fatal(err)
		}
		w.send(b)
		s.take()
	}
	if admitted, _ := s.taken(); len(admitted) == 0 || float32(len(admitted)) > 1.5*flooded.Rest*bundles {
		t.Errorf("%d of %d are admitted, at a level of %v", len(admitted), bundles, flooded.Rest)
	}
}
