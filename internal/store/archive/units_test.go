package archive

import (
	"bytes"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

func TestUnitsAreFoundAndReadWithoutProofs(t *testing.T) {
	for _, recent := range []int{1, 1 << 30} {
		r := newRig(t, disk.NewMemory(1), Options{RecentBytes: recent, TableEntries: 100})
		r.feed.BundleCalls = 150
		r.grow(300, 1, 400, 1)
		r.sync()
		next := r.total()
		for position := r.total(); position > 0; {
			position--
			if e := r.entries[position]; !e.ID.InBundle() || e.Ref == protocol.Ref(e.ID) {
				next = position
			}
			if got := r.NextUnit(position); got != next {
				t.Fatalf("the unit from %d on is at %d, not %d", position, next, got)
			}
		}
		for from := uint64(0); from < r.total(); {
			p, err := r.ReadUnits(Range{from, r.total()})
			check(t, err)
			for i, e := range p.Entries {
				proven, err := r.At(from)
				if check(t, err); e.Position != from || e.Time != r.entries[from].Time || !bytes.Equal(p.Bodies().Unit(i), proven.Bodies().Unit(0)) {
					t.Fatalf("position %d is misread", from)
				}
				from++
			}
		}
	}
}
