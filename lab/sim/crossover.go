package sim

import (
	"time"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// straddle keeps short-lived format 1 calls in flight, from shortly before the rules may change until shortly after
// they have. So some expire on each side of the crossover. Most reach few operators or none, and all are asked after.
func (w *world) straddle() {
	crossover := protocol.Stamp(w.judge.crossover)
	if w.clients.stopped || w.now >= w.Storm || crossover != 0 && w.trueTime() > crossover+protocol.Second {
		return
	}
	w.after(w.upTo(150*time.Millisecond), w.straddle)
	life := w.upTo(600 * time.Millisecond)
	item := w.fresh(life)
	w.submit([]pool.Item{item}, w.random.Perm(len(w.machines))[:w.random.IntN(4)], w.upTo(life+w.Delay), false)
	w.after(life+w.upTo(3*second), func() {
		if p := w.machines[w.random.IntN(len(w.machines))].process; p != nil {
			p.after(0, func() { p.watch([]protocol.ID{item.ID}) })
		}
	})
}

// countCrossing notes a format 1 ID that the seam to one horizon has made a difference to, as it is output.
func (j *judge) countCrossing(id protocol.ID, watermarkBefore protocol.Stamp) {
	switch {
	case j.crossover == 0 || id.InBundle():
	case !j.crossover.ByHorizon(id):
		j.see("format 1 ordered from below the crossover")
	case id.Expiry() < watermarkBefore:
		j.see("format 1 ordered after its expiry")
	}
}
