package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

const (
	burstFrames, burstEach, burstPayload = 40, 64, 4096
	burstSize                            = burstFrames * burstEach
	slowByte                             = time.Microsecond
	burstTransfer                        = burstSize * burstPayload * slowByte // 10 s
)

// withOneDead runs a script on links that take perByte, with operator 4 lost. The watermark then needs every other lane.
func withOneDead(t *testing.T, perByte time.Duration, script func(*world)) {
	t.Helper()
	s := story(time.Minute)
	s.MaxExpiry = 30 * second
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped, w.network.perByte = true, perByte
		w.runUntil(2 * second)
		w.machines[4].lose()
		w.runUntil(4 * second)
		script(w)
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
}

func (w *world) burst(send func([]pool.Item)) {
	for range burstFrames {
		frame := make([]pool.Item, burstEach)
		for i := range frame {
			frame[i] = w.freshOf(29*second, burstPayload)
		}
		send(frame)
		w.runUntil(w.now + 10*ms)
	}
}

func TestABurstThatTheLinksNeedSecondsForHoldsUpNoLane(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{0, 4 * second} {
		t.Run(fmt.Sprint("cut off for ", cut), func(t *testing.T) {
			t.Parallel()
			withOneDead(t, slowByte, func(w *world) {
				w.machines[3].cutOff(Fault{Kind: Partition, Who: []int{3}, For: cut})
				w.burst(func(frame []pool.Item) {
					p := w.machines[3].process
					p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &p.sources[0], Forward: true, Items: frame})
				})
				w.runUntil(w.now + cut + second)
				var worst time.Duration
				for end := w.now + 2*burstTransfer; w.judge.head.Result.Size < burstSize && w.now < end; w.runUntil(w.now + 100*ms) {
					worst = max(worst, (w.trueTime() - w.status(0).Frontiers[3]).Duration())
				}
				if size := w.judge.head.Result.Size; size < burstSize || worst > 3*second {
					t.Errorf("%d of %d were ordered, and the lane was up to %v late", size, burstSize, worst)
				}
			})
		})
	}
}

// delayedBy sends a burst through some operators' doors, which may refuse it, and then a
// bystander's transactions, which are small and go to every operator.
func delayedBy(t *testing.T, perByte time.Duration, operators ...int) (seen error) {
	t.Helper()
	withOneDead(t, perByte, func(w *world) {
		account := byte(0)
		w.burst(func(frame []pool.Item) {
			for _, operator := range operators {
				w.machines[operator].process.write(frame, 0, len(operators) == 1)
			}
			account++ // each has a limit
			w.clients.key = protocol.KeyFromSeed([32]byte{3, account})
		})
		const sent = 400
		waits := w.waits(sent * 20 * ms)
		if prompt, _ := slices.BinarySearch(waits, 5*second); prompt < sent {
			seen = fmt.Errorf("%d of a bystander's %d transactions waited over 5 s", sent-prompt, sent)
		}
	})
	return seen
}

func TestABurstOnSlowLinksKeepsNoBystanderWaiting(t *testing.T) {
	t.Parallel()
	for _, perByte := range []time.Duration{0, 2 * slowByte, 5 * slowByte} {
		if err := delayedBy(t, perByte, 3); err != nil {
			t.Errorf("at %v a byte: %v", perByte, err)
		}
	}
}

// Three lanes give it positions at once, and the quorum needs the fourth operator to sign for its
// bodies. It is all admitted before any of the three can hear that the fourth lacks it.
func TestABurstThatMissesANeededOperatorKeepsNoBystanderWaiting(t *testing.T) {
	t.Parallel()
	if err := delayedBy(t, 0, 1, 2, 3); err != nil {
		t.Fatal("on fast links:", err)
	}
	knownbug.Always(t, delayedBy(t, 5*slowByte, 1, 2, 3))
}

// Late segments are asked for again and again. If each request is answered in full, the
// answers make later segments late, and the links stay full long after the burst has gone.
func TestSlowLinksRecoverOnceABurstHasPassed(t *testing.T) {
	t.Parallel()
	s := story(2 * time.Minute)
	s.MaxExpiry = 30 * second
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped, w.network.perByte = true, 3*slowByte
		w.runUntil(2 * second)
		for end := w.now + 8*second; w.now < end; w.runUntil(w.now + 10*ms) {
			frame := make([]pool.Item, 50)
			for i := range frame {
				frame[i] = w.freshOf(10*second, 8)
			}
			w.machines[3].process.write(frame, 0, true)
		}
		w.waits(12 * second)
		const sent = 200
		if prompt, _ := slices.BinarySearch(w.waits(sent*20*ms), second); prompt < sent {
			t.Errorf("long after the burst, %d of %d transactions waited over a second", sent-prompt, sent)
		}
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
}
