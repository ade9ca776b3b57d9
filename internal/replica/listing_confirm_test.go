package replica

import (
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
)

type poster struct {
	refusals
	confirmed int
}

func (p *poster) Confirm() { p.confirmed++ }

func TestACallerIsConfirmedOnceEnoughLanesListItInTime(t *testing.T) {
	b, p := newBench(t).ready(), new(poster)
	expect := func(when string, confirmed int) {
		t.Helper()
		b.listing.confirmListed()
		if p.confirmed != confirmed {
			t.Fatalf("%s, it is confirmed %d times", when, p.confirmed)
		}
	}
	b.hear(1, pool.Stubs, pool.Draft(b.frame))
	b.read(Frame{Items: []pool.Item{b.frame}, Client: p, Confirm: true})
	for _, lister := range []int{2, 3, 4, 4} {
		b.hear(lister, pool.Stubs, pool.Draft(b.frame))
	}
	expect("with 2f listers", 0)

	b.writers[5] = lane.NewWriter(b.Genesis, 5, keyOf(5))
	b.writers[5].List(pool.Draft(b.frame), b.frame.ID.Expiry()+1)
	b.now.Clock = b.frame.ID.Expiry()
	b.lanes.SetTime(b.now.Time)
	b.hear(5, pool.Stubs)
	b.now.Clock = 0
	expect("with one more that is late", 0)

	b.hear(6, pool.Stubs, pool.Draft(b.frame))
	expect("with 2f+1 in time", 1)
	expect("a tick later", 1)
}
