package follower

import (
	"errors"
	"net/http"
	"testing"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestWhatTheOperatorsHoldAsPendingIsNotCalledExpired(t *testing.T) {
	network := doortest.Start(t, nil)
	now := network.State().Clock
	tx := network.SignUntil(1, 8, now-60*protocol.Second)
	names := func() ([]protocol.ID, []protocol.Ref) { return []protocol.ID{network.ID(tx)}, nil }
	network.SetState(desk.State{Lingering: &desk.Lingering{Time: now, Names: names}})
	network.KeepSealing()
	operator := &running{url: network.URL()}
	if code := operator.settled(t, http.MethodPost, "/v1/transactions", posted(tx)); code != protocol.CodeTimeout {
		t.Fatalf("an operator said %v", code)
	}
	var seen error
	if start(t, Config{Genesis: network.Genesis}).settled(t, http.MethodPost, "/v1/transactions", posted(tx)) == protocol.CodeExpired {
		seen = errors.New("a follower said expired of what its operators may yet order")
	}
	knownbug.Always(t, seen)
}
