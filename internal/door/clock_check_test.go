package door_test

import (
	"testing"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

func reservedRig(t *testing.T) *rig {
	return newRig(t, func(c *door.Config, _ *desk.Config) { c.Reserved = []protocol.PublicKey{{1}} })
}

// forwards reports whether the door takes a stranger's forwarded call.
func (r *rig) forwards(w *wire, account uint64, payload string) bool {
	tx, err := protocol.SignTx(r.Genesis.Network(), keyOf(account), 0, r.clock()+protocol.Second, []byte(payload))
	if err != nil {
		r.Fatal(err)
	}
	w.say(&protocol.Submit{Forward: true, Txs: []protocol.Tx{tx}})
	r.run()
	return len(r.admitted()) > 0
}

func TestAReservedDoorTakesOnlyAFewClockChecks(t *testing.T) {
	r := reservedRig(t)
	for i := range uint64(20) {
		w := r.dial(1)
		for try, payload := range []string{"an order", "", ""} {
			if taken := r.forwards(w, 3*i+uint64(try), payload); taken != (i < 16 && try == 1) {
				t.Fatalf("call %d of stream %d is taken: %v", try, i, taken)
			}
		}
	}
}
