package bucket_test

import (
	"slices"
	"testing"
	"testing/synctest"
)

// Copies of a folder share a seal, and so the names of their volumes.
func TestACloneWritesOverNothingThatItsOriginalHasPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t)
		n.order(2 * retain)
		clone := *n
		clone.disk = n.disk.Copy()
		clone.start(retain)
		_, _ = clone.Lookup(t.Context(), n.entries[0].ID) // It keeps the empty listing.
		n.check(n.prune())
		name := n.place.Names()[0]
		confirmed := n.place.Get(name)
		if n.check(clone.upload()); !slices.Equal(n.place.Get(name), confirmed) {
			t.Error("the original's only copy was replaced")
		}
		n.check(clone.prune())
		clone.hasAll()
		n.hasAll()
	})
}
