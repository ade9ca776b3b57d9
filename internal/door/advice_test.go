package door_test

import (
	"testing"

	"tidewater/internal/door/admit"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

func TestAdviceGoesToStreamsThatGetHeadsAndWithRefusals(t *testing.T) {
	r := newShedder(t, calm)
	idle, quiet := r.dialAt(r.door, 1, false), r.dial(2)
	r.level = sharing
	r.wait(protocol.Heartbeat)
	advice := heard[*protocol.Advice](idle)
	if len(advice) != 1 || advice[0].Rate <= 0 || advice[0].Rate >= admit.AccountLimit || len(quiet.heard) > 0 {
		t.Fatalf("the idle stream was advised %v, and the quiet one heard %v", advice, quiet.heard)
	}
	quiet.say(&protocol.Watch{IDs: []protocol.ID{r.ID(r.SignUntil(1, 8, r.clock()+3600*protocol.Second))}}) // which no lot decides
	if r.run(); len(quiet.heard) != 2 || quiet.refused(protocol.CodeExpiryTooFar) != 1 {
		t.Fatalf("the quiet stream heard %v", quiet.heard)
	}
	if first, ok := quiet.heard[0].(*protocol.Advice); !ok || *first != *advice[0] {
		t.Fatalf("%v came before the refusal, and not %v", quiet.heard[0], advice[0])
	}
}

// A client of 0.6.0 takes a lower rate as a share to drop of all its calls, however steady.
func TestAdviceIsNeverUnderTheLightRate(t *testing.T) {
	r := newShedder(t, calm)
	idle := r.dialAt(r.door, 1, false)
	r.level = flooded
	r.wait(protocol.Heartbeat)
	if given := heard[*protocol.Advice](idle); len(given) != 1 || given[0].Rate != advice.LightRate {
		t.Errorf("it was advised %+v", given)
	}
}
