package sender

import (
	"errors"
	"testing"
	"time"

	"tidewater/protocol"
)

func TestAClientForStrangersHoldsNothingBackInAStall(t *testing.T) {
	for _, forStrangers := range []bool{false, true} {
		s := newStage(t, 5, Config{ForStrangers: forStrangers})
		notSent := s.trade(5*time.Second, 200, s.readAll)
		if (notSent == 0) != forStrangers {
			t.Errorf("for strangers: %v; %d calls were held back", forStrangers, notSent)
		}
	}
}

func TestAStrangersBundleIsHandedBackOnceNearlyAllHaveShedIt(t *testing.T) {
	for name, c := range map[string]struct {
		forStrangers bool
		shedders     int
		handedBack   bool
	}{
		"all shed it":         {true, 5, true},
		"a liar stays silent": {true, 4, true},
		"two may list it":     {true, 3, false},
		"the client's own":    {false, 5, false},
	} {
		v := newVenue(t, 5, near)
		v.config.ForStrangers = c.forStrangers
		v.judge = func(node int, _ protocol.Bundle) (protocol.Code, bool) {
			if node < c.shedders {
				return protocol.CodeBusy, false
			}
			return 0, false
		}
		signed, err := protocol.SignBundle(v.genesis.Network(), v.Clock(v.now.Add(DefaultLifetime)), protocol.ID{}, v.order(1))
		if err != nil {
			t.Fatal(err)
		}
		f, err := v.PrepareBundle(Bundle{Signed: signed, Done: v.record})
		if err == nil {
			_, err = v.Start(f, v.now)
		}
		if v.run(2*near+2*step, 0); err != nil || (len(v.outcomes) > 0) != c.handedBack {
			t.Fatalf("%s: it has the outcomes %v (%v)", name, v.outcomes, err)
		}
		for _, outcome := range v.outcomes {
			if refused, ok := errors.AsType[*RefusedError](outcome.Err); !ok || refused.Code != protocol.CodeBusy {
				t.Errorf("%s: it ended with %v", name, outcome.Err)
			}
		}
	}
}
