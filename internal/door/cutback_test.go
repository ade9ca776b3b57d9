package door_test

import (
	"testing"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func TestOnlyAStreamThatTakesStatementsHearsACutbackAndItsEnd(t *testing.T) {
	s := newShedder(t, calm)
	asking, other := s.dialAt(s.door, 1, false), s.dialAt(s.door, 2, false)
	asking.SetOptions(deskapi.Never)
	for i, want := range []protocol.Cutback{{Usual: 0.25, Rest: 0.5}, {}} {
		s.level.Cutback = want
		s.pass(4 * protocol.Heartbeat)
		if got := heard[*protocol.Cutback](asking); len(got) != i+1 || *got[i] != want {
			t.Fatalf("it heard %v, and the last should be %v", got, want)
		}
	}
	if got := heard[*protocol.Cutback](other); len(got) > 0 {
		t.Errorf("the other stream heard %v", got)
	}
}
