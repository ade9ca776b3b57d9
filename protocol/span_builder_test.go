package protocol

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestASpanBuilderGivesWhatExtendDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		var edge Edge
		for range 12 {
			entries := make([]Entry, random.IntN(1<<random.IntN(14)))
			for i := range entries {
				entries[i].Position = random.Uint64()
			}
			b := NewSpanBuilder(edge, len(entries)+random.IntN(2)*random.IntN(3000))
			for made := 0; made < len(entries); made += random.IntN(1500) {
				b.Offer(entries[:made])
			}
			got, want := b.Finish(entries), edge.Extend(Leaves(entries))
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("the span of %d entries from %d differs", len(entries), want.Start())
			}
		}
	}
}
