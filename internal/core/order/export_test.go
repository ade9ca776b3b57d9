package order

import (
	"fmt"
	"slices"
)

// MatchReference plays stamps, by transaction and lane, into an Order and into the reference, with a block at each cut.
// It returns how many cycles were broken.
func MatchReference(p Params, stamps [][]Stamp, cuts []Stamp) (cycles int, err error) {
	w := newWorld(p, stamps)
	for _, at := range cuts {
		w.cutAt(at)
	}
	x := newIndexed(p)
	x.Trace = func(Cycle) { cycles++ }
	got, want := w.finish().play(x, nil), w.play(&reference{Params: p, f: p.Lanes / 4}, nil)
	if len(got) != len(stamps) || !slices.Equal(got, want) {
		return cycles, fmt.Errorf("of %d, the order outputs %d and the reference %d, and they differ or are not all", len(stamps), len(got), len(want))
	}
	return cycles, nil
}
