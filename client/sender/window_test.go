package sender

import (
	"testing"
	"time"
)

type twoDoors struct{ nowhere }

func (twoDoors) HasOtherDoor(int) bool { return true }

func TestAMakerLosesNothingWhileItLeavesHungDoors(t *testing.T) {
	for transport, loses := range map[Transport]bool{twoDoors{}: false, nowhere{}: true} {
		s := newStage(t, 5, Config{})
		s.transport = transport
		for i, call := range s.calls(1200, 1) {
			s.now = s.now.Add(5 * time.Millisecond)
			s.start(call)
			for node := range s.links {
				s.read(node)
			}
			if i == 800 {
				s.Down(0, Silent, s.now)
				s.Up(0, Greeting{Head: *s.head(), Heard: s.now}, s.now)
			}
		}
		if (s.heldBack > 0) != loses {
			t.Errorf("with %T, %d calls were held back", transport, s.heldBack)
		}
	}
}
