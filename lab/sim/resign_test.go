package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/knownbug"
)

func TestFurtherSignaturesCannotGrowACheckpointWithoutEnd(t *testing.T) {
	t.Parallel()
	const limit, perSecond = 50, 20
	for name, to := range map[string][]int{"sent to all": everyone, "sent to one": {0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story(20 * second)
			s.MaxExpiry = 20 * second
			direct(t, s, func(w *world) {
				w.clients.stopped, w.maxFiltered = true, limit
				w.runUntil(2 * second)
				item := w.fresh(16 * second)
				for ; w.now < 16*second; w.runUntil(w.now + second/perSecond) {
					w.admit(w.resign(item), to...)
				}
				// The limit is held against checkpoints, which are 2 s apart and take a moment to be final.
				if status := w.status(1); status.Counts.Listed <= limit || status.Counts.Listed > limit+3*perSecond || status.Behind == "" {
					t.Errorf("an operator listed %d, and is behind for the reason %q", status.Counts.Listed, status.Behind)
				}
			})
		})
	}
}

// Lanes list references, which cover the signature. So each operator's copy has one timely report, and four relays.
func TestATransactionThatIsSignedAnewForEachOperatorKeepsItsPlace(t *testing.T) {
	t.Parallel()
	direct(t, story(4*second), func(w *world) {
		w.clients.stopped = true
		w.runUntil(2 * second)
		early, late := w.fresh(4*second), w.fresh(4*second)
		for _, operator := range everyone {
			w.admit(w.resign(early), operator)
		}
		w.runUntil(w.now + ms)
		w.admit(late, everyone...)
		w.runUntil(w.Storm)
		if len(w.judge.positions) != 2 {
			t.Fatalf("%d were ordered", len(w.judge.positions))
		}
		var seen error
		if at := w.judge.positions; at[early.ID] > at[late.ID] {
			seen = fmt.Errorf("it has position %d, and one that every operator read later has %d", at[early.ID], at[late.ID])
		}
		knownbug.Always(t, seen)
	})
}
