package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/knownbug"
)

// straggle has a surge begin as one operator dies, and another keeps a ninth of its core. The rest have no queue,
// and so outvote that one's wish, though every block waits for it.
//
// It returns the most that the feed trailed by. The slowdown is known once that is more than a change of leader may cause,
// and late counts the frames that were sent from then until the faults end, and got their positions after over 5 s.
func straggle(t *testing.T, seed uint64, slowness int, to time.Duration) (longest time.Duration, late int) {
	t.Helper()
	const from = 4 * second
	s := story(to, Fault{Kind: Surge, Who: everyone[:1], At: from, For: to - from}, Fault{Kind: Kill, Who: []int{4}, At: from, For: to - from})
	s.Seed, s.Slowness, s.MaxExpiry = seed, slowness, 12*second
	var traders *crowd
	known := from
	direct(t, s, func(w *world) {
		traders = w.crowd
		w.runUntil(from)
		slow, fast := w.machines[3].process, w.machines[0].process
		for slow.processor.rivals = 8; w.now < to; w.runUntil(w.now + 10*ms) {
			if longest = max(longest, (fast.clock.Now() - fast.replica.Status().Result.Time).Duration()); longest <= admit.MaxLag {
				known = w.now + admit.Interval
			}
		}
		slow.processor.rivals = 0
	})
	for _, o := range traders.sent {
		if _, placed := traders.judge.positions[o.items[0].ID]; placed && o.sent >= known && o.sent < to && (o.wait == 0 || o.wait > orderWithin) {
			late++
		}
	}
	return longest, late
}

// The lag comes within a few percent of the limit, on either side: see journal/a-bound-through-stalls.md.
func TestASurgeIsFinalInTimeWithOneDeadAndOneSlow(t *testing.T) {
	t.Parallel()
	var seen error
	if lag, _ := straggle(t, *storySeed, 7, 11*second); lag > orderWithin {
		seen = fmt.Errorf("the feed trailed by %v", lag)
	}
	knownbug.Sometimes(t, seen)
}

// The faults last until the doors have opened again. The slow machine then carries less than the least budget.
func TestWhatIsAdmittedOnceASlowdownIsKnownIsFinalInTime(t *testing.T) {
	t.Parallel()
	var seen error
	if _, late := straggle(t, *storySeed, 7, 24*second); late > 0 {
		seen = fmt.Errorf("%d frames were late", late)
	}
	knownbug.Always(t, seen)
}

// This one needs over 5 s for the surge's first second alone, which no operator can tell from a burst that fits.
func TestNothingIsAdmittedTooLateOnceANeededOperatorIsKnownToBeSwamped(t *testing.T) {
	t.Parallel()
	if _, late := straggle(t, *storySeed, 14, 11*second); late > 0 {
		t.Errorf("%d frames were late", late)
	}
}

// TestStudyAStraggle prints a line for each seed.
func TestStudyAStraggle(t *testing.T) {
	if !*study {
		t.Skip("run it with -study")
	}
	for seed := *storySeed; seed < *storySeed+10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			longest, late := straggle(t, seed, 7, 24*second)
			fmt.Printf("straggle %3d  longest %4.1f s  late %5d\n", seed, longest.Seconds(), late)
		})
	}
}

// Six of nine restart, two of them on empty disks. In the second run one of five must join, and then cross two seams.
// In the third it must order 15 s of the longest calls, since liars left no later checkpoint to join from.
func TestReceiptsResumeInTimeThoughTheQuorumNeedsSeveralJoiners(t *testing.T) {
	t.Parallel()
	var seen error
	for _, s := range []Scenario{Draw(21001139), Stretch(DrawSeams(3000535)), Conspire(Stretch(Draw(632)))} {
		if violation := Run(s, nil).Violation; violation != nil {
			if seen = violation; !strings.Contains(seen.Error(), "receipts resume") {
				t.Fatal(seen)
			}
		}
	}
	knownbug.Sometimes(t, seen)
}

// Slow disks at an almost idle load once left the pace at its least, and calls were refused 3.9 s after the storm.
func TestNoLimitOutlastsASlowSpellAtAnIdleLoad(t *testing.T) {
	t.Parallel()
	mustPass(t, Stretch(Draw(330000284)))
}

// The window once widened while the doors were shut, and the second wave kept the usual load waiting.
func TestTheUsualLoadIsCarriedAfterASurgeWithNoOperatorToSpare(t *testing.T) {
	t.Parallel()
	mustPass(t, Stretch(Draw(330011011)))
}
