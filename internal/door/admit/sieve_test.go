package admit

import (
	"math"
	"slices"
	"testing"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func TestTheSieveCatchesOnlyWhatJudgeRefuses(t *testing.T) {
	b := newBench(open)
	var level Level
	b.config.Agree = func(Level) Level { return level }
	caught := 0
	for range 2000 {
		if b.now += Interval; b.now < 10*second {
			level = open
		} else if b.random.IntN(10) == 0 {
			level = Level{Usual: b.random.Float32(), Rest: b.random.Float32(), Salt: b.random.Uint64()}
		}
		b.Observe(b.now, Load{})
		sieve := b.Sieve()
		for account := range uint64(20) {
			items := b.frame(1+b.random.IntN(3), body(account, 200))
			if account < 10 {
				b.Ordered([]protocol.Tx{items[0].Body.Tx(), items[0].Body.Tx(), items[0].Body.Tx()})
			}
			items = append(items, b.frame(b.random.IntN(2), body(b.random.Uint64N(20), 600))...)
			admitted := b.admits(items)
			if is, _ := catches(&sieve, items); is {
				if caught++; admitted > 0 {
					t.Fatalf("%+v catches a frame that %+v admits", sieve, level)
				}
			}
		}
	}
	if caught < 2000 {
		t.Errorf("only %d frames were caught", caught)
	}
}

func TestTheOfferIncludesAllThatDoorsRefuse(t *testing.T) {
	for _, c := range []struct{ sifted, missed float32 }{{0, 0}, {0.5, 0}, {0, 0.5}, {0.5, 0.5}, {0.5, 0.98}} {
		b := newBench(open)
		for ; b.now < 5*second; b.now += Interval {
			flow := deskapi.Flow{Read: 400, Missed: uint64(400 * c.missed)}
			items := b.frame(int(float32(flow.Read-flow.Missed)*(1-c.sifted)), body(1, 200))
			b.Count(flow)
			b.Judge(b.now, items, []Frame{{End: len(items), Sifted: c.sifted}}, make([]protocol.Code, len(items)))
			b.Observe(b.now, Load{})
		}
		// An account is never charged for what was missed, since a forger chooses how much that is.
		charged := b.accounts.find(hashAccount(b.Controller, body(1, 200))).offered * b.accounts.sending.perUnit / (1 - c.missed)
		if math.Abs(b.offer.all-8000) > 400 || math.Abs(float64(charged)-8000) > 400 {
			t.Errorf("%+v: the offer is %.0f, and the account's rate %.0f", c, b.offer.all, charged)
		}
	}
}

func TestAFloodOfFreshKeysIsCheckedNoMoreThanItIsAdmitted(t *testing.T) {
	b := newBench(open)
	b.Controller = New(Config{Seed: 1})
	var makers []protocol.Tx
	for account := range uint64(1000) {
		makers = append(makers, body(account, 200))
	}
	b.Ordered(slices.Concat(makers, makers))
	b.config.Agree = func(Level) Level { return Level{Usual: 1, Rest: 0.1} }
	for ; b.now < 3*second; b.now += Interval {
		b.Observe(b.now, Load{})
	}
	sieve, checked := b.Sieve(), 0
	for _, maker := range makers {
		if caught, _ := catches(&sieve, b.frame(1, maker)); caught {
			t.Fatal("a maker's frame was caught")
		}
		flood := b.frame(1, maker) // it must not carry the rest past the sieve
		for range 49 {
			flood = append(flood, b.frame(1, body(b.random.Uint64(), 200))...)
		}
		if caught, _ := catches(&sieve, flood); !caught {
			checked++
		}
	}
	if checked > 200 {
		t.Errorf("%d of the flood's 1,000 frames were checked, where a tenth is admitted", checked)
	}
}

// When all makers send five times as much, doors must not check them as if they kept to their usual rates.
func TestASurgeOfKnownAccountsIsCheckedLittleMoreThanItIsAdmitted(t *testing.T) {
	b, level := newBench(open), open
	b.Controller = New(Config{Seed: 1, Agree: func(Level) Level { return level }})
	checked, admitted := 0, 0
	for ; b.now < 15*second; b.now += Interval {
		frames := 2
		if b.now > 5*second {
			frames, level = 10, Level{Usual: 0.8, Rest: 0.02}
		}
		b.Observe(b.now, Load{})
		sieve := b.Sieve()
		for i := range 50 * frames {
			items := b.frame(1, body(uint64(i%50), 200))
			caught, sifted := catches(&sieve, items)
			if caught {
				continue
			}
			codes := []protocol.Code{0}
			b.Judge(b.now, items, []Frame{{End: 1, Sifted: sifted}}, codes)
			b.Ordered([]protocol.Tx{items[0].Body.Tx()})
			if b.now > 10*second {
				checked++
				admitted += 1 - min(int(codes[0]), 1)
			}
		}
	}
	if admitted < 5000 || checked > admitted*13/10 {
		t.Errorf("of 50,000 frames, %d were checked and %d admitted", checked, admitted)
	}
}

func hashAccount(c *Controller, tx protocol.Tx) uint64 { return c.claimOf(tx.Account(), 1, 1).account }
