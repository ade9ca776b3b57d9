package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

func TestAnAccountThatSendsEachOperatorOtherTransactionsGetsOnlyOneLimit(t *testing.T) {
	const from, to = 8 * time.Second, 14 * time.Second
	random, tx := rand.New(rand.NewPCG(1, 2)), body(1, 4096)
	var operators []*Controller
	for seed := range uint64(5) {
		operators = append(operators, New(Config{Seed: 1 + seed}))
	}
	var ordered float64
	for now := Interval; now < to; now += Interval {
		var feed []protocol.Unit
		for _, o := range operators {
			for range 3 * AccountLimit / 16 / (time.Second / Interval) {
				codes := []protocol.Code{0}
				if o.Judge(now, []deskapi.Item{item(random, now, tx)}, []Frame{{From: new(Connection), End: 1}}, codes); codes[0] == 0 {
					feed = append(feed, protocol.Unit(tx))
				}
			}
		}
		for _, o := range operators {
			o.Ordered(protocol.SpanOf(now), feed)
			o.Observe(now, Load{Lag: Interval})
		}
		if now >= from {
			ordered += float64(len(feed)) * float64(advice.Weigh(tx))
		}
	}
	if times := ordered / (to - from).Seconds() / AccountLimit; times < 1 || times > 1.5 {
		t.Errorf("it gets %.2f times its limit", times)
	}
}

var queueing = Load{Lag: time.Second, Strain: Strain{Window: backlog.State{Wait: time.Second, Stalled: true}}}

func TestOnlyAnAccountFarOverItsLimitGetsNothingWhileWorkQueues(t *testing.T) {
	for times, served := range map[float64]bool{1.1: true, 2: false} {
		b, tx, admitted := newBench(open), body(1, 200), 0
		for ; b.now < 5*time.Second; b.now += Interval {
			b.Observe(b.now, queueing)
			if count := b.admits(b.frame(int(times*AccountLimit*Interval.Seconds()), tx)); b.now > 4*time.Second {
				admitted += count
			}
		}
		if admitted > 0 != served {
			t.Errorf("at %v times its limit, it got %d in a second", times, admitted)
		}
	}
}

func TestAnAccountThatHasFloodedCanStillCancelInAStall(t *testing.T) {
	b, tx := newBench(open), body(1, 200)
	b.admits(b.frame(2*AccountLimit, tx))
	for ; b.now < 5*time.Second; b.now += Interval {
		b.Observe(b.now, queueing)
		if count := b.admits(b.frame(3, tx)); b.now > time.Second && count < 3 {
			t.Fatalf("%v after its burst, it got %d calls of 3 in", b.now, count)
		}
	}
}

func TestReplaysCostAnAccountThatHasFloodedNoCancel(t *testing.T) {
	b, tx := newBench(open), body(1, 200)
	replayed := b.frame(1, tx)
	b.admits(replayed)
	b.admits(b.frame(2*AccountLimit, tx))
	for ; b.now < 5*time.Second; b.now += Interval {
		b.Observe(b.now, queueing)
		for range 100 {
			b.admits(replayed)
		}
		if count := b.admits(b.frame(3, tx)); b.now > time.Second && count < 3 {
			t.Fatalf("%v after its burst, it got %d calls of 3 in", b.now, count)
		}
	}
}
