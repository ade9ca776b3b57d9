package audit

import (
	"fmt"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/rules"
)

// checkEdition fails if a certified block changes the rules in a way that no
// honest operator votes for, or if this release does not know them.
func (a *auditor) checkEdition(b *consensus.Block) error {
	if want := a.checked.NextEdition(); b.Height > 1 && b.Edition != want {
		return violation(fmt.Sprintf("it names edition %d, and its parent calls for %d", b.Edition, want))
	}
	if b.Next != nil && b.Next.Edition != 0 {
		if err := b.Next.Verify(a.Genesis); err != nil {
			return violation(fmt.Sprintf("it begins rules that were not approved: %v", err))
		}
		if !a.pastReferences {
			return violation("it begins new rules while transactions still count by reference")
		}
	}
	return rules.Known.Check(b)
}
