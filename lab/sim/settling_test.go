package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/core/rules/rulestest"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// onlyEdition6Meets plays a calm world under both editions. Edition 7 holds the settled time for a second agreement.
// About one seed in ten meets a limit by luck, so the bug is gone only once several do.
func onlyEdition6Meets(t *testing.T, tick, delay time.Duration, limit func(*world) error) {
	t.Helper()
	old := calmWorld(tick, delay)
	for _, m := range old.machines {
		m.book = rulestest.Earlier(6)
	}
	if err := limit(old); err != nil {
		t.Errorf("edition 6: %v", err)
	}
	var seen error
	for seed := uint64(1); seed <= 4 && seen == nil; seed++ {
		seen = limit(seededCalmWorld(seed, tick, delay))
	}
	knownbug.Always(t, seen)
}

func TestTheSettledTimeOfAnIdleNetworkTrailsByOneAgreement(t *testing.T) {
	t.Parallel()
	onlyEdition6Meets(t, 20*ms, 100*ms, func(w *world) error {
		var worst protocol.Stamp
		for w.runUntil(20 * second); w.now < 30*second; w.runUntil(w.now + 10*ms) {
			if settled := new(w.status(0).Result).Settled(); settled != 0 {
				worst = max(worst, w.trueTime()-settled)
			}
		}
		if worst > 800*protocol.Millisecond {
			return fmt.Errorf("the settled time trails by up to %v", worst.Duration())
		}
		return nil
	})
}

func TestATakersDelayAfterAQuietSpellEndsWithinFourTicks(t *testing.T) {
	t.Parallel()
	for _, reached := range []int{5, 1} {
		onlyEdition6Meets(t, 10*ms, ms, func(w *world) error {
			var worst protocol.Stamp
			for i := range 8 {
				w.breakQuietSpell(i, reached)
				ends, settled := w.judge.finalTime()+200*protocol.Millisecond, protocol.Stamp(0)
				for end := w.now + 200*ms + 4*w.Tick; w.now < end; w.runUntil(w.now + ms) {
					settled = max(settled, new(w.status(0).Result).Settled())
				}
				worst = max(worst, ends-settled)
			}
			if worst > 0 {
				return fmt.Errorf("sent to %d, the settled time is up to %v short", reached, worst.Duration())
			}
			return nil
		})
	}
}
