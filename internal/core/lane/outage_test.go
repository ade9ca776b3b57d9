package lane

import (
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
)

// outage stops all lanes for a minute, and returns the last cut. Lane 4 lists so many runs meanwhile, and only it signs.
func (w *world) outage(runs int) (parent []consensus.Tip, backlog []*Segment) {
	parent = tips(w.round(nothing, all...))
	w.lanes.Finalize(&consensus.Block{Cut: parent})
	for range runs {
		w.writers[4].List(w.run(pool.MaxRun), w.now.Clock)
	}
	for w.writers[4].Unsealed() > 0 {
		backlog = append(backlog, w.writers[4].Seal(w.now.Clock, nothing))
	}
	w.pass(time.Minute)
	return parent, backlog
}

func TestAfterAnOutageTheWatermarkWaitsForALaneThatFillsSeveralCuts(t *testing.T) {
	w := newWorld(t)
	cut, backlog := w.outage(3 * maxCutTxs / pool.MaxRun)
	for _, s := range backlog {
		w.lanes.Add(s)
	}
	w.round(nothing, all...)
	for range 4 {
		next, ok := w.lanes.Propose(cut)
		if !ok || w.lanes.Check(cut, next, 0) != consensus.Valid {
			t.Fatal("no valid cut")
		}
		if cut = next; watermarkOf(cut) > cut[4].Frontier+leap {
			t.Fatalf("the watermark is %v past the lane", (watermarkOf(cut) - cut[4].Frontier).Duration())
		}
	}
	if watermarkOf(cut) != w.now.Clock {
		t.Error("the watermark has not caught up")
	}
}

func TestALaneThatNeverComesAfterAnOutageIsNotAwaitedForLong(t *testing.T) {
	for heard, limit := range map[bool]time.Duration{false: dialPatience, true: fetchPatience} {
		w := newWorld(t)
		cut, _ := w.outage(1)
		began := w.now.Since
		for ok := false; !ok && w.now.Since-began < time.Minute; _, ok = w.lanes.Propose(cut) {
			if segments := w.round(nothing, 0, 1, 2, 3); heard {
				w.lanes.Note(&segments[4].Header)
			}
		}
		if waited := w.now.Since - began; waited < limit || waited > limit+50*time.Millisecond {
			t.Errorf("heard %t: the leader waited %v", heard, waited)
		}
	}
}
