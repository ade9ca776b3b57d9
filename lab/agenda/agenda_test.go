package agenda

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestItemsComeByTimeThenByOrderOfAdding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var a Agenda[int]
	dues, want := make([]time.Duration, 1000), make([]int, 1000)
	for i := range dues {
		dues[i], want[i] = time.Duration(random.IntN(50)+1), i
		a.Add(dues[i], i)
	}
	slices.SortStableFunc(want, func(x, y int) int { return cmp.Compare(dues[x], dues[y]) })
	var got []int
	for now := range time.Duration(51) {
		for item, ok := a.Take(now); ok; item, ok = a.Take(now) {
			if dues[item] != now {
				t.Fatalf("item due at %d came at %d", dues[item], now)
			}
			got = append(got, item)
		}
	}
	if _, left := a.Next(); left || !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
