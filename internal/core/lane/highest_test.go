package lane

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestHighestAgreesWithASort(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 2000 {
		values, spread := make([]uint64, 1+random.IntN(protocol.MaxOperators)), uint64(1)<<random.IntN(12)
		for i := range values {
			values[i] = random.Uint64N(spread)
		}
		rank := 1 + random.IntN(len(values))
		if got := highest(rank, len(values), func(i int) uint64 { return values[i] }); got != slices.Sorted(slices.Values(values))[len(values)-rank] {
			t.Fatalf("%d is not number %d of %v", got, rank, values)
		}
	}
}

func TestFromFindsAHeightAmongGapsAndVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 2000 {
		var segments []*Segment
		height := uint64(1)
		for range random.IntN(12) {
			height += []uint64{0, 1, 1, 1, 1, 3}[random.IntN(6)]
			segments = append(segments, &Segment{Header: Header{Height: height}})
		}
		least := random.Uint64N(height + 3)
		if want := slices.DeleteFunc(slices.Clone(segments), func(s *Segment) bool { return s.Height < least }); !slices.Equal(from(segments, least), want) {
			t.Fatalf("%d segments are from height %d, want %d", len(from(segments, least)), least, len(want))
		}
	}
}

func BenchmarkHighest(b *testing.B) {
	random := rand.New(rand.NewPCG(7, 8))
	acks := make([]uint64, 1<<16)
	for i := range acks {
		acks[i] = random.Uint64N(12)
	}
	for at := 0; b.Loop(); at = (at + 101) % (len(acks) - 101) {
		highest(51, 101, func(i int) uint64 { return acks[at+i] })
	}
}
