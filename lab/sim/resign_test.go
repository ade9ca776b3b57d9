package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/core/pool"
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

// dealSignatures sends so many transactions through the doors. If anew is set, each operator gets
// a signature of its own, which it cannot tell from the only one.
func (w *world) dealSignatures(count int, anew bool) {
	frames := make([][]pool.Item, w.Operators)
	for range count {
		first := w.fresh(w.MaxExpiry - second)
		for operator := range frames {
			item := first
			if anew {
				item = w.resign(first)
			}
			frames[operator] = append(frames[operator], item)
		}
	}
	for operator, frame := range frames {
		w.machines[operator].process.write(frame, 0, false)
	}
}

func TestFurtherSignaturesAreWrittenToDiskOnce(t *testing.T) {
	t.Parallel()
	const count, silence = 200, 12 * second
	growth := func(anew bool) (bytes int64) {
		s := story(2 * second)
		s.MaxExpiry = 20 * second
		direct(t, s, func(w *world) {
			w.clients.stopped = true
			w.runUntil(3 * second) // past the storm, in which doors shed
			w.dealSignatures(count, anew)
			if w.runUntil(7 * second); len(w.judge.positions) != count {
				t.Fatalf("%d of %d were ordered", len(w.judge.positions), count)
			}
			before := w.machines[0].process.log.End()
			w.runUntil(w.now + silence)
			bytes = int64(w.machines[0].process.log.End() - before)
		})
		return bytes
	}
	var seen error
	const references = 4 * count * 32
	if plain, signedAnew := growth(false), growth(true); signedAnew-plain > 2*references {
		seen = fmt.Errorf("in %v of silence the log grew by %d bytes, against %d, for %d bytes of further references", silence, signedAnew, plain, references)
	}
	knownbug.Always(t, seen)
}

// The limit is shrunk. No operator gets two signatures of one ID.
func TestFurtherSignaturesCloseNoDoorToOthers(t *testing.T) {
	t.Parallel()
	shutOut := func(anew bool) (seen error) {
		s := story(2 * second)
		s.MaxExpiry = 15 * second
		direct(t, s, func(w *world) {
			w.clients.stopped, w.maxFiltered = true, 50
			w.runUntil(3 * second) // past the storm, in which doors shed
			w.dealSignatures(20, anew)
			w.runUntil(7 * second)
			bystander := w.fresh(5 * second)
			w.submit([]pool.Item{bystander}, everyone, 0, false)
			w.runUntil(20 * second)
			if _, ordered := w.judge.positions[bystander.ID]; !ordered {
				seen = fmt.Errorf("4 s after the flood, %d operators refused a transaction as behind", w.outcome.Seen["refusals: behind"])
			}
		})
		return seen
	}
	if err := shutOut(false); err != nil {
		t.Fatal("with one signature for each ID:", err)
	}
	knownbug.Always(t, shutOut(true))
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
