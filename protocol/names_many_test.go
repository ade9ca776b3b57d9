package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHashingManyAtOnceChangesNoHash(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for _, calls := range [][]int{{}, {1}, {2}, {1, 1, 3, 1}, {9, 1, 1, 2, 40, 1}, {MaxBundleCalls, 2}} {
		bundles := make([]ID, len(calls))
		want := []ID{{7}}
		var entries []Entry
		var edge Edge
		for i := range bundles {
			_, _ = random.Read(bundles[i][:])
			for call := range calls[i] {
				entry := Entry{Position: edge.Size(), Batch: random.Uint64(), ID: bundles[i].Call(call), Ref: Ref(bundles[i])}
				if entries = append(entries, entry); call > 0 {
					want = append(want, entry.ID)
				}
				edge.Append(entry.Leaf())
			}
		}
		if !slices.Equal(AppendLaterCalls([]ID{{7}}, bundles, calls), want) {
			t.Errorf("bundles of %v calls get other IDs", calls)
		}
		if NewSpan(Edge{}, Leaves(entries)).Root() != edge.Root() {
			t.Errorf("bundles of %v calls get another root", calls)
		}
	}
}
