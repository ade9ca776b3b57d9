package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/protocol"
)

// tell has p hear a level from some operators.
func tell(t *testing.T, p *Poll, now time.Duration, level Level, operators ...int) {
	t.Helper()
	_, message := NewPoll(1, 0).Agree(0, 0, level)
	for _, operator := range operators {
		if err := p.Hear(now, operator, message); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLiarsAndAsManySlowOperatorsNeitherStartNorStopShedding(t *testing.T) {
	p, half := NewPoll(21, 0), Level{Usual: 1, Rest: 0.5, Advice: 70}
	tell(t, p, 0, Level{Advice: lightRate}, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	tell(t, p, 0, open, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
	if level, _ := p.Agree(0, 0, open); level != open {
		t.Fatalf("ten operators set the level to %+v", level)
	}
	tell(t, p, 0, open, 1, 2, 3, 4, 5)
	tell(t, p, 0, half, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	if level, _ := p.Agree(0, 0, half); level != half {
		t.Fatalf("the level is %+v, not the median wish", level)
	}
	if level, _ := p.Agree(2*second, 0, half); level != open {
		t.Fatal("wishes outlasted their authors")
	}
}

func TestOperatorsThatAreDeadOrBehindDoNotOutvoteThoseThatSetThePace(t *testing.T) {
	half, behind := Level{Usual: 1, Rest: 0.5, Advice: 70, Cutback: protocol.Cutback{Rest: 0.5}}, open
	behind.Behind = true
	for slow, want := range map[int]Level{5: open, 6: half} {
		p := NewPoll(21, 0)
		tell(t, p, 0, open, 6, 7, 8, 9, 10, 11, 12, 13, 14)
		tell(t, p, 0, behind, 15, 16, 17) // and three are dead
		tell(t, p, 0, half, []int{1, 2, 3, 4, 5, 6}[:slow]...)
		if level, _ := p.Agree(0, 0, open); level != want {
			t.Errorf("with %d slow operators the level is %+v", slow, level)
		}
	}
}

func TestAWishIsSentWhenItChangesAndBeforeItLapses(t *testing.T) {
	p := NewPoll(5, 0)
	sends := func(now time.Duration, level Level) bool {
		_, message := p.Agree(now, 0, level)
		return message != nil
	}
	if !sends(0, open) || sends(Interval, open) || !sends(wishLasts*3/4, open) || !sends(wishLasts, Level{Advice: 9}) {
		t.Fatal("the wrong wishes were sent")
	}
}

// The liars have the first stints, and tell each operator that its salt is theirs, or some other.
func TestLiarsCannotKeepSaltsApart(t *testing.T) {
	const n, f = 21, 5
	random := rand.New(rand.NewPCG(1, 2))
	polls, salts := make([]*Poll, n), make([]uint64, n)
	for i := range polls {
		polls[i], salts[i] = NewPoll(n, i), random.Uint64()
	}
	for now := time.Duration(0); now < 2*n*wishLasts; now += Interval {
		for _, i := range random.Perm(n - f) {
			i += f
			wish := open
			wish.Salt = []uint64{salts[i], uint64(i % 2)}[now/wishLasts%2]
			tell(t, polls[i], now, wish, 0, 1, 2, 3, 4)
			wish.Salt = salts[i]
			level, message := polls[i].Agree(now, protocol.SpanOf(now), wish)
			for salts[i] = level.Salt; message != nil; message = nil {
				for to := f; to < n; to++ {
					if err := polls[to].Hear(now, i, message); err != nil {
						t.Fatal(err)
					}
				}
			}
			if now > (f+1)*wishLasts && salts[i] != salts[f] {
				t.Fatalf("at %v operator %d has a salt of its own", now, i)
			}
		}
	}
}

func FuzzHear(f *testing.F) {
	f.Add(append([]byte{0, 0x7f, 0xc0, 0, 0, 0, 0, 0, 0, 0x42}, make([]byte, 19)...))
	f.Add(append([]byte{1, 0, 0, 0, 0, 0xff, 0x80, 0, 0, 0x42}, make([]byte, 19)...))
	f.Fuzz(func(t *testing.T, message []byte) {
		p := NewPoll(5, 0)
		for from := range 5 {
			_ = p.Hear(0, from, message)
		}
		if l, _ := p.Agree(0, 0, open); !(l.chance(0, 0) >= 0 && l.chance(0, 1) <= 1 && l.Advice >= lightRate && l.Advice <= AccountLimit) {
			t.Fatalf("the level is %+v", l)
		}
	})
}
