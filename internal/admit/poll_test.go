package admit

import (
	"testing"
	"time"
)

func TestLiarsAloneNeitherStartNorStopShedding(t *testing.T) {
	p := NewPoll(21)
	say := func(level float32, operators ...int) {
		for _, operator := range operators {
			if err := p.Hear(0, operator, NewPoll(21).Wish(0, operator, level)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if say(0, 1, 2, 3, 4, 5); p.Level(0) != AccountLimit {
		t.Fatal("five operators shut the door")
	}
	if say(70, 6); p.Level(0) != 70 {
		t.Fatalf("the level is %v, not the sixth lowest wish", p.Level(0))
	}
	if p.Level(2*time.Second) != AccountLimit {
		t.Fatal("wishes outlasted their authors")
	}
}

func TestOnlySheddingAndItsEndAreAnnounced(t *testing.T) {
	p := NewPoll(5)
	if p.Wish(0, 0, AccountLimit) != nil || p.Wish(0, 0, 9) == nil || p.Wish(Interval, 0, AccountLimit) == nil || p.Wish(2*time.Second, 0, AccountLimit) != nil {
		t.Fatal("the wrong wishes were announced")
	}
}

func FuzzHear(f *testing.F) {
	f.Add([]byte{0x7f, 0xc0, 0, 0})
	f.Add([]byte{0xff, 0x80, 0, 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		p := NewPoll(5)
		for from := range 5 {
			_ = p.Hear(0, from, message)
		}
		if level := p.Level(0); !(level >= 0 && level <= AccountLimit) {
			t.Fatalf("the level is %v", level)
		}
	})
}
