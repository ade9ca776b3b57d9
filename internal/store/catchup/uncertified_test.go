package catchup

import "testing"

func TestACheckpointThatIsHeldAgainPushesOutNoOther(t *testing.T) {
	s := &Service{server: new(server)}
	for i := range byte(maxUncertified) {
		s.Hold([]byte{i})
	}
	s.Hold([]byte{maxUncertified - 1})
	if held := s.server.uncertified; len(held) != maxUncertified || held[0].data[0] != 0 {
		t.Errorf("it holds %d, from %v", len(held), held[0].data)
	}
}
