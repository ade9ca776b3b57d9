package door_test

import (
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

// cramped is a node whose lane has no room to speak of. The lane never moves, so the
// node learns no capacity, and any burst is too much for it.
type cramped struct{ desk.Backend }

func (c *cramped) Strain() admit.Strain { return admit.Strain{Room: 1, Listed: 1} }

func (c *cramped) State() desk.State {
	state := c.Backend.State()
	state.Lag = admit.MaxLag / 2
	return state
}

func TestAdviceGoesToStreamsThatGetHeadsAndWithRefusals(t *testing.T) {
	r := newRig(t, func(_ *door.Config, config *desk.Config) { config.Backend = &cramped{Backend: config.Backend} })
	idle, quiet := r.dialAt(r.door, 1, false), r.dial(2)
	// A lag that is there from the start looks like a pause at first, and a pause is no overload.
	r.wait(3 * time.Second)
	r.dial(3).submit(signMany(r.sequencer, 0, protocol.MaxFrameItems, 8)...)
	r.run()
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
