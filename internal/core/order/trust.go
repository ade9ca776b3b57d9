package order

import (
	"cmp"
	"slices"

	"tidewater/protocol"
)

// These only trade time. None can affect the output.
const (
	// A lane is wild on a pair if its gap differs from the median gap by wildFactor times as much as
	// all but f do, and by wildMargin more.
	wildFactor = 4
	wildMargin = 2 * protocol.Millisecond
	// More than f may be wild, if they differ from most by more than distance can explain.
	worldWide = 120 * protocol.Millisecond

	trustMemory = 512  // pairs
	doubtShare  = 0.02 // of pairs on which a doubted lane is wild
)

// trust notices lanes whose stamps say little about the others', such as those of a liar who
// scrambles, or of a machine that has fallen behind.
// An index that grouped entries by those would prune next to nothing. A doubted lane
// counts for as much as any other: doubt only shapes the index.
type trust struct {
	wild    []float32 // by lane: a moving share of the sampled pairs
	doubted []int     // at most 2f lanes
	gaps    []Stamp
}

func (t *trust) init(lanes int) { t.wild, t.gaps = make([]float32, lanes), make([]Stamp, lanes) }

// judgeLanes takes the rows of two neighbours in the output. Many such are from one site, and then
// every honest lane has them about equally far apart.
func (o *Order) judgeLanes(first, second []Stamp) {
	t := &o.trust
	for lane, frontier := range o.frontiers {
		t.gaps[lane] = (min(second[lane], frontier) - min(first[lane], frontier)) / 2 // so that no difference overflows
	}
	median := o.searcher.nth(t.gaps, 2*o.f)
	for lane, gap := range t.gaps {
		t.gaps[lane] = max(gap-median, median-gap)
	}
	usual := min(o.searcher.nth(t.gaps, 3*o.f), o.searcher.nth(t.gaps, 2*o.f)+worldWide/2/wildFactor)
	for lane, gap := range t.gaps {
		if t.wild[lane] *= 1 - 1.0/trustMemory; (gap-wildMargin/2)/wildFactor > usual {
			t.wild[lane] += 1.0 / trustMemory
		}
	}
}

// review doubts the wildest lanes.
func (t *trust) review(f int) {
	t.doubted = t.doubted[:0]
	for lane, share := range t.wild {
		if share > doubtShare {
			t.doubted = append(t.doubted, lane)
		}
	}
	slices.SortFunc(t.doubted, func(a, b int) int { return cmp.Compare(t.wild[b], t.wild[a]) })
	t.doubted = t.doubted[:min(2*f, len(t.doubted))]
}
