package door_test

import (
	"testing"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

func TestAReservedDoorTakesOnlyAFewClockChecks(t *testing.T) {
	r := newRig(t, func(c *door.Config, _ *desk.Config) { c.Reserved = []protocol.PublicKey{{1}} })
	for i := range uint64(20) {
		w := r.dial(1)
		for try, payload := range []string{"an order", "", ""} {
			tx, err := protocol.SignTx(r.Genesis.Network(), keyOf(3*i+uint64(try)), 0, r.clock()+protocol.Second, []byte(payload))
			if err != nil {
				t.Fatal(err)
			}
			w.say(&protocol.Submit{Forward: true, Txs: []protocol.Tx{tx}})
			r.run()
			if taken := len(r.admitted()) > 0; taken != (i < 16 && try == 1) {
				t.Fatalf("call %d of stream %d is taken: %v", try, i, taken)
			}
		}
	}
}
