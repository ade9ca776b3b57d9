package client

import (
	"slices"
	"testing"
)

func TestAFeedReturnsToItsFastestNodeAndStillTriesAll(t *testing.T) {
	for name, c := range map[string]struct {
		paces []float64
		turns []int
	}{
		"far nodes are slower":     {[]float64{0.8, 0.9, 0.2, 0.1, 0.3}, []int{0, 1, 2, 1, 3, 1, 4, 1}},
		"a liar drips nearly well": {[]float64{1, 0, 0, 0.9, 0}, []int{0, 1, 0, 2, 0, 3, 0, 4, 0}},
		"none is worth a return":   {[]float64{0.4, 0, 0.1, 0, 0}, []int{0, 1, 2, 3, 4}},
	} {
		var links []*link
		for number := range c.paces {
			links = append(links, &link{number: number, health: health{up: true}})
		}
		var r rota
		var turns []int
		for l := r.next(links); l != nil && len(turns) < 20; l = r.next(links) {
			turns = append(turns, l.number)
			r.failed(l, c.paces[l.number])
		}
		if !slices.Equal(turns, c.turns) {
			t.Errorf("%s: the turns were %v, not %v", name, turns, c.turns)
		}
	}
}
