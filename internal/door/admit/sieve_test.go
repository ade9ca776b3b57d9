package admit

import (
	"math"
	"slices"
	"testing"

	"tidewater/internal/door/seam"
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
				b.Ordered([]protocol.Tx{items[0].Body, items[0].Body, items[0].Body})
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

func TestTheOfferIsMeasuredFromWhatDoorsCheck(t *testing.T) {
	for _, sample := range []seam.Sample{{}, {Sifted: 0.5}, {Missed: 1}, {Sifted: 0.5, Missed: 1}} {
		b, stands := newBench(open), (1+sample.Missed)/(1-sample.Sifted)
		for ; b.now < 5*second; b.now += Interval {
			items := b.frame(int(400/stands), body(1, 200))
			b.Judge(b.now, items, []Frame{{len(items), sample}}, make([]protocol.Code, len(items)))
			b.Observe(b.now, Load{})
		}
		// An account is never charged for what was missed, since a forger chooses how much that is.
		charged := b.accounts.find(b.hashAccount(body(1, 200))).offered * b.accounts.sending.perUnit * (1 + sample.Missed)
		if math.Abs(b.offer.all-8000) > 400 || math.Abs(float64(charged)-8000) > 400 {
			t.Errorf("%+v: the offer is %.0f, and the account's rate %.0f", sample, b.offer.all, charged)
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
