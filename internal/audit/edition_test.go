package audit

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

func TestAQuorumThatChangesTheRulesByItselfIsCaught(t *testing.T) {
	seam := func(approvers int) func(*world, *consensus.Block) {
		return func(w *world, b *consensus.Block) {
			b.Next = &protocol.Change{Committee: w.g.Successor(), Edition: rules.Known.Newest() + 1}
			for _, key := range w.keys[:approvers] {
				vote, err := b.Next.Approve(w.g, key)
				must(t, err)
				b.Next.Approvals = append(b.Next.Approvals, vote)
			}
		}
	}
	for cause, crook := range map[string]func(*world, *consensus.Block){
		"its parent calls for 0":   func(_ *world, b *consensus.Block) { b.Edition = protocol.BaseEdition },
		"not approved":             seam(3),
		"still count by reference": seam(4),
	} {
		w := worldOf(t, false)
		w.run(2)
		w.rigBlock = crook
		w.run(1)
		if _, err := w.audit(w.export(1)); !errors.Is(err, ErrViolation) || !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("want a violation that says %q, got: %v", cause, err)
		}
	}
}
