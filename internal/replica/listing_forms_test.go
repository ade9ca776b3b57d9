package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
)

// A short name that peers lack holds up the whole lane for a round trip.
func TestAConnectionThatPeersDoNotHearIsNeverTakenOnTrust(t *testing.T) {
	const gap, roundTrip, length = 2 * time.Millisecond, 300 * time.Millisecond, 3 * suspicion
	for _, lacked := range []bool{true, false} {
		b, source := newBench(t).ready(), new(pool.Source)
		forms, short := &b.listing.forms, 0
		var runs []*pool.Run
		for i := range int(length / gap) {
			b.now.Since += gap
			run := b.pool.Adopt(pool.Draft(b.unsigned(i, 1, 8).Items...))
			run.Source, run.Form = source, forms.formFor(new(Arrival), run, source)
			forms.credit(source, 1)
			if runs = append(runs, run); run.Form == pool.Short {
				short++
			}
			if earlier := i - int(roundTrip/gap); lacked && earlier >= 0 && runs[earlier].Form != pool.Bodies {
				for peer := range b.Genesis.F() + 1 {
					forms.asked(runs[earlier], peer+1)
				}
			}
		}
		if lacked && short > 0 || !lacked && short < int((length-trial)/gap)-probation {
			t.Errorf("with its being lacked %v, %d of %d went by their short names", lacked, short, len(runs))
		}
	}
}

func TestWhatIsNotListedLeavesTheRoomForForwardedBodies(t *testing.T) {
	b, source := newBench(t).ready(), new(pool.Source)
	formOf := func(nth int, refused []bool) pool.Form {
		run := b.pool.Adopt(pool.Draft(b.unsigned(nth, 16, 4000).Items...))
		return b.listing.formFor(&Arrival{forward: true, refused: refused}, run, source)
	}
	for nth := range 200 {
		refused := slices.Repeat([]bool{true}, 16)
		refused[0] = nth%20 != 0 // some frames have one call that is admitted
		formOf(nth, refused)
	}
	if form := formOf(200, nil); form != pool.Bodies {
		t.Errorf("a forwarded frame goes in form %v", form)
	}
}
