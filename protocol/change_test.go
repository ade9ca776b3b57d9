package protocol

import (
	"slices"
	"testing"
)

// approved returns a change of nothing but the edition, approved by the first few of 21 operators.
func approved(edition Edition, approvers int) (*Genesis, *Change) {
	var draft Genesis
	key := func(seat int) *PrivateKey { return KeyFromSeed([32]byte{0xed, byte(seat)}) }
	for seat := range 21 {
		draft.Operators = append(draft.Operators, Operator{Key: key(seat).Public()})
	}
	g := must(NewGenesis(draft))
	change := &Change{Committee: g.Successor(), Edition: edition}
	for seat := range approvers {
		change.Approvals = append(change.Approvals, must(change.Approve(g, key(seat))))
	}
	return g, change
}

func TestAnEditionNeedsMoreApprovalsThanAQuorum(t *testing.T) {
	g, change := approved(BaseEdition+1, 16)
	if err := NewReader(change.Append(nil)).Change().Verify(g); err != nil {
		t.Error(err)
	}
	change.Approvals[15] = change.Approvals[0]
	mustFail(t, change.Verify(g), "votes twice")
	change.Approvals = change.Approvals[:g.Quorum()]
	mustFail(t, change.Verify(g), "has 15 approvals, and needs 16")
}

func TestAnEditionCannotBeStrippedFromApprovals(t *testing.T) {
	editions := []Edition{0, BaseEdition + 1, BaseEdition + 2}
	for _, signed := range editions {
		g, change := approved(signed, 21)
		for _, change.Edition = range editions {
			if err := change.Verify(g); (err == nil) != (change.Edition == signed) {
				t.Errorf("approvals of edition %d, handed in for edition %d, give: %v", signed, change.Edition, err)
			}
		}
	}
}

func TestNoApprovalsBringBackAnEarlyEdition(t *testing.T) {
	g, change := approved(1, 21)
	mustFail(t, change.Verify(g), "does not begin by approval")
}

func FuzzChange(f *testing.F) {
	g, change := approved(BaseEdition+1, 16)
	f.Add(change.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := decode(data, "change", (*Reader).Change); err == nil {
			if !slices.Equal(c.Append(nil), data) {
				t.Error("two binary forms give one change")
			}
			_ = c.Verify(g)
		}
	})
}
