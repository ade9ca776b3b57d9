package sender

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/protocol"
)

func TestRetiredKeysEndNoCall(t *testing.T) {
	v := newVenue(t, 5, near)
	v.silent = set{1<<5 - 1}
	id := idOf(v.place(1))
	v.run(3*time.Second, 0)
	v.Hear(0, v.statement(0, id), v.now) // before the client knows of the handover
	var keys []*protocol.PrivateKey
	for seat := range byte(5) {
		keys = append(keys, protocol.KeyFromSeed([32]byte{seat}))
	}
	keys = committeetest.Rotate(t, v.genesis, keys, protocol.Result{Height: 1, Time: protocol.StampOf(v.now)})
	for seat := range keys {
		v.Hear(0, v.statement(seat, id), v.now)
	}
	if v.run(time.Second, 0); len(v.outcomes) > 0 {
		t.Fatalf("it ended with %v", v.outcomes[0].Err)
	}
	for seat, key := range keys[:2] {
		v.Hear(seat, &v.genesis.Latest().SignNevers(seat, key, [][]protocol.ID{{id}})[0], v.now)
	}
	if v.run(time.Second, 0); len(v.outcomes) != 1 || !errors.As(v.outcomes[0].Err, new(*NeverError)) {
		t.Errorf("the new keys ended it as %+v", v.outcomes)
	}
}
