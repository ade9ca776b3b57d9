package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

func TestNamingManyBodiesAgreesWithNamingEach(t *testing.T) {
	feed, random := feedtest.New(5, 1), rand.New(rand.NewPCG(1, 2))
	feed.BundleCalls = 9
	network, refused := feed.Genesis.Network(), 0
	for range 300 {
		block := feed.Next(1 + random.IntN(120))
		bodies := block.Proven().Bodies()
		for range random.IntN(3) {
			unit := bodies.Unit(random.IntN(len(block.Entries)))
			unit[random.IntN(len(unit))] ^= 1 << random.IntN(8)
		}
		var want, got []protocol.ID
		for i := 0; i < len(block.Entries); i++ {
			unit := bodies.Unit(i)
			if (unit.Bundle() == nil) != (bodies.Call(i).Bundle == nil) || unit.Validate(network) != nil {
				break
			}
			id, ref := unit.Names(network)
			want = append(want, id.Call(bodies.Call(i).Index), protocol.ID(ref))
		}
		failed, err := bodies.Name(network, func(_ int, id protocol.ID, ref protocol.Ref) error {
			got = append(got, id, protocol.ID(ref))
			return nil
		})
		if err != nil {
			refused++
		}
		if !slices.Equal(got, want) || (err == nil) != (len(want) == 2*len(block.Entries)) || err != nil && failed != len(want)/2 {
			t.Fatalf("it named %d of %d, where %d are valid, and failed at %d with %v", len(got)/2, len(block.Entries), len(want)/2, failed, err)
		}
	}
	if refused < 30 {
		t.Errorf("only %d pages were refused", refused)
	}
}
