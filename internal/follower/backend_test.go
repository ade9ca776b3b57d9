package follower

import (
	"net/http"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// swallower admits transactions, and orders none.
type swallower struct{ desk.Backend }

func (swallower) Draft([]desk.Frame) desk.Draft { return nil }

func TestATransactionThatKeepsComingBackIsNotSentOn(t *testing.T) {
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) { c.Backend = swallower{c.Backend} })
	network.KeepSealing()
	upstreams := []string{network.URL(), network.Genesis.Operators[1].ClientURL}
	f := start(t, Config{Genesis: network.Genesis, Upstreams: upstreams, Now: func() time.Duration { return 0 }})
	body := posted(network.Sign(1, 8))
	for range 2 {
		if code := f.settled(t, http.MethodPost, "/v1/transactions?wait=false", body); code != 0 {
			t.Fatal(code)
		}
	}
	if code := f.settled(t, http.MethodPost, "/v1/transactions", body); code != protocol.CodeBusy {
		t.Fatalf("the third copy got %v", code)
	}
}

func TestAClientsRetryIsNotTakenForAnEcho(t *testing.T) {
	var c copies
	for now := time.Duration(0); now < time.Minute; now += 2*copyMemory + time.Millisecond {
		if first, echo := c.count(protocol.ID{1}, now), c.count(protocol.ID{1}, now); first != 1 || echo != 2 {
			t.Fatalf("at %v it counted %d and %d", now, first, echo)
		}
	}
}
