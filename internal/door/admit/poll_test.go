package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/protocol"
)

// tell has p hear a wish from some operators.
func tell(t *testing.T, p *Poll, now time.Duration, wish Wish, operators ...int) {
	t.Helper()
	_, message := NewPoll(1, 0).Agree(0, 0, wish)
	for _, operator := range operators {
		if err := p.Hear(now, operator, message); err != nil {
			t.Fatal(err)
		}
	}
}

var free, half = Wish{Budget: unlimited}, Wish{Budget: capacity / 2}

func TestLiarsAndAsManySlowOperatorsNeitherStartNorStopShedding(t *testing.T) {
	p := NewPoll(21, 0)
	tell(t, p, 0, Wish{Budget: minRate}, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	tell(t, p, 0, free, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20)
	if agreed, _ := p.Agree(0, 0, free); agreed != free {
		t.Fatalf("ten operators set %+v", agreed)
	}
	tell(t, p, 0, free, 1, 2, 3, 4, 5)
	tell(t, p, 0, half, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	if agreed, _ := p.Agree(0, 0, half); agreed != half {
		t.Fatalf("%+v is not the median wish", agreed)
	}
	if agreed, _ := p.Agree(2*second, 0, free); agreed != free {
		t.Fatal("wishes outlasted their authors")
	}
}

// Five are dead, and this one trails.
func TestAnOperatorsOwnLagLowersNoBudget(t *testing.T) {
	p := NewPoll(21, 0)
	tell(t, p, 0, free, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)
	if agreed, _ := p.Agree(0, 0, half); agreed != free {
		t.Errorf("it applies %+v", agreed)
	}
}

func TestOperatorsApplyOneBudgetThoughFAreDead(t *testing.T) {
	applied := map[float64]bool{}
	for self := range 16 {
		p := NewPoll(21, self)
		for other := range 16 {
			tell(t, p, 0, Wish{Budget: float64(minRate * (1 + other))}, other)
		}
		agreed, _ := p.Agree(0, 0, Wish{Budget: float64(minRate * (1 + self))})
		applied[agreed.Budget] = true
	}
	if len(applied) != 1 {
		t.Errorf("they apply %v", applied)
	}
}

func TestLiarsSetNoBudgetWhereNobodyElseIsHeard(t *testing.T) {
	p := NewPoll(21, 0)
	tell(t, p, 0, Wish{Budget: minRate}, 1, 2, 3, 4, 5)
	if agreed, _ := p.Agree(0, 0, half); agreed != half {
		t.Errorf("it applies %+v", agreed)
	}
}

func TestAWishIsSentWhenItChangesAndBeforeItLapses(t *testing.T) {
	p := NewPoll(5, 0)
	sends := func(now time.Duration, wish Wish) bool {
		_, message := p.Agree(now, 0, wish)
		return message != nil
	}
	if !sends(0, free) || sends(Interval, free) || !sends(wishLasts*3/4, free) || !sends(wishLasts, half) {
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
			wish := free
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
	f.Add(append([]byte{0x7f, 0xf8}, make([]byte, 14)...))
	f.Add(append([]byte{0xff, 0xf0}, make([]byte, 14)...))
	f.Fuzz(func(t *testing.T, message []byte) {
		p := NewPoll(5, 0)
		for from := range 5 {
			_ = p.Hear(0, from, message)
		}
		if l, _ := p.Agree(0, 0, free); !(l.Budget >= minRate) {
			t.Fatalf("the level is %+v", l)
		}
	})
}

func TestNoOperatorIsToSpareOnceFAreSilentOrWishForTheLeast(t *testing.T) {
	const n, f = 9, 2
	for silent := range f + 2 {
		for least := range f + 1 {
			p := NewPoll(n, 0)
			p.Agree(0, 0, Wish{Budget: unlimited})
			for peer := 1; peer < n-silent; peer++ {
				wish := Wish{Budget: 2 * minRate}
				if peer <= least {
					wish.Budget = minRate
				}
				_, message := NewPoll(n, peer).Agree(0, 0, wish)
				if err := p.Hear(0, peer, message); err != nil {
					t.Fatal(err)
				}
			}
			if got := p.Quorum(0); got != (Quorum{silent+least >= f, silent > f}) {
				t.Errorf("with %d silent and %d that wish for the least, the quorum is %+v", silent, least, got)
			}
		}
	}
}

func TestSharedTroubleUsesNoSpareAndOldSilenceIsNoSplit(t *testing.T) {
	const n = 5
	p := NewPoll(n, 0)
	_, message := p.Agree(0, 0, Wish{Budget: minRate})
	for peer := 1; peer < n; peer++ {
		if err := p.Hear(0, peer, message); err != nil {
			t.Fatal(err)
		}
	}
	for at, want := range map[time.Duration]Quorum{0: {}, wishLasts: {true, true}, wishLasts + MaxLag: {NoSpare: true}} {
		if got := p.Quorum(at); got != want {
			t.Errorf("%v after all wished for the least, the quorum is %+v", at, got)
		}
	}
}
