package sim

import (
	"math"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
)

// checkpointBytes is the size of an operator's last checkpoint.
func (w *world) checkpointBytes(t *testing.T, operator int) int {
	t.Helper()
	p := w.machines[operator].process
	_, loc, err := p.archive.Checkpoint(math.MaxUint64)
	if err != nil {
		t.Fatal(err)
	}
	c, err := history.ReadCheckpoint(p.log, w.genesis, loc)
	if err != nil {
		t.Fatal(err)
	}
	return len(c.Ledger)
}

func TestFurtherSignaturesDoNotGrowACheckpoint(t *testing.T) {
	t.Parallel()
	const perSecond = 20
	for name, to := range map[string][]int{"sent to all": everyone, "sent to one": {0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story(20 * second)
			s.MaxExpiry = 20 * second
			direct(t, s, func(w *world) {
				w.clients.stopped = true
				w.runUntil(2 * second)
				item := w.fresh(16 * second)
				w.admit(item, to...)
				w.runUntil(5 * second)
				before := w.checkpointBytes(t, 1)
				for ; w.now < 16*second; w.runUntil(w.now + second/perSecond) {
					w.admit(w.resign(item), to...)
				}
				status, grown := w.status(1), w.checkpointBytes(t, 1)-before
				if status.Counts.Listed < 5*perSecond || grown >= len(item.Ref) || status.Behind != "" {
					t.Errorf("an operator listed %d, its checkpoint grew by %d bytes, and it is behind for the reason %q", status.Counts.Listed, grown, status.Behind)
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
	const references = 4 * count * 32
	if plain, signedAnew := growth(false), growth(true); signedAnew-plain > 2*references {
		t.Errorf("in %v of silence the log grew by %d bytes, against %d, for %d bytes of further references", silence, signedAnew, plain, references)
	}
}

// No operator gets two signatures of one ID. Doors once closed while checkpoints had many of them.
func TestFurtherSignaturesCloseNoDoorToOthers(t *testing.T) {
	t.Parallel()
	s := story(2 * second)
	s.MaxExpiry = 15 * second
	direct(t, s, func(w *world) {
		w.clients.stopped = true
		w.runUntil(3 * second) // past the storm, in which doors shed
		before := w.checkpointBytes(t, 0)
		w.dealSignatures(20, true)
		w.runUntil(7 * second)
		// The tree's edge now has two peaks.
		if grown := w.checkpointBytes(t, 0) - before; len(w.judge.positions) != 20 || grown >= 3*32 {
			t.Errorf("%d were ordered, and the checkpoint grew by %d bytes", len(w.judge.positions), grown)
		}
		bystander := w.fresh(5 * second)
		w.submit([]pool.Item{bystander}, everyone, 0, false)
		w.runUntil(20 * second)
		if _, ordered := w.judge.positions[bystander.ID]; !ordered {
			t.Errorf("4 s after the flood, %d operators refused a transaction as behind", w.outcome.Seen["refusals: behind"])
		}
	})
}

// Each operator's copy has one timely report.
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
		if at := w.judge.positions; at[early.ID] > at[late.ID] {
			t.Errorf("it has position %d, and one that every operator read later has %d", at[early.ID], at[late.ID])
		}
	})
}
