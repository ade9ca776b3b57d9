package bucket

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// years lists volumes of 1,000 positions, from a height on, that it makes up as it goes.
type years struct {
	Place
	index           *index
	count, requests int
	first           uint64
	unsorted        bool
}

func (y *years) volume(i int) volume {
	n := uint64(i + 1)
	return volume{height: y.first + 170*n + n%7, size: 1000 * n, positions: archive.Range{From: 1000 * (n - 1), To: 1000 * n}, bytes: 100}
}

func (y *years) List(_ context.Context, _, after string, most int) (objects []Object, _ error) {
	y.requests++
	for i := sort.Search(y.count, func(i int) bool { return y.index.nameOf(y.volume(i)) > after }); i < y.count && len(objects) < most; i++ {
		objects = append(objects, Object{y.index.nameOf(y.volume(i)), 100})
	}
	if y.unsorted {
		slices.Reverse(objects)
	}
	return objects, nil
}

func TestAVolumeAmongMillionsIsFoundInFewRequests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, pageNames - 1, pageNames, pageNames + 1, 5000, 30_000_000} {
		for _, i := range []int{0, count - 1, count, random.IntN(count), random.IntN(count)} {
			y := &years{count: count, first: random.Uint64N(2) * random.Uint64N(1<<32)}
			y.index = newIndex(y, protocol.Hash{})
			want := []volume{y.volume(i)}[:min(count-i, 1)]
			for _, most := range []int{40, 0} {
				y.requests = 0
				if got, err := y.index.holding(t.Context(), byPosition, uint64(1000*i+999)); err != nil || !slices.Equal(got, want) || y.requests > most {
					t.Errorf("for volume %d of %d, %d requests find %+v: %v", i, count, y.requests, got, err)
				}
			}
		}
	}
}

func TestAListingOutOfOrderIsRefused(t *testing.T) {
	y := &years{count: 2, unsorted: true}
	y.index = newIndex(y, protocol.Hash{})
	if _, err := y.index.holding(t.Context(), byPosition, 0); err == nil {
		t.Error("it is taken")
	}
}

func FuzzName(f *testing.F) {
	x := newIndex(nil, protocol.Hash{})
	f.Add(x.nameOf(new(years).volume(3))[len(x.prefix):], int64(100))
	f.Fuzz(func(t *testing.T, name string, size int64) {
		if v, ok := x.parse(Object{x.prefix + name, size}); ok && (x.nameOf(v) != x.prefix+name || v.bytes < sealBytes || v.positions.To > v.size) {
			t.Errorf("%q gives %+v", name, v)
		}
	})
}
