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

func TestTheWaitAtHungDoorsDoesNotCountOnceTheyAreLeft(t *testing.T) {
	s := newStage(t, 5, Config{})
	s.transport = twoDoors{}
	s.window.Receipts(0, 1, 20*time.Millisecond)
	const moved = 220
	for i, call := range s.calls(moved+200, 1) {
		s.now = s.now.Add(5 * time.Millisecond)
		s.start(call)
		for node := range s.links {
			if i == moved+node {
				s.Down(node, Silent, s.now)
				s.Up(node, Greeting{Head: *s.head(), Heard: s.now}, s.now)
			}
			if s.read(node); i > moved+node {
				s.Spoke(node, s.now)
			}
		}
	}
	if s.heldBack > 0 {
		t.Errorf("%d calls were held back within a second of the move", s.heldBack)
	}
}
