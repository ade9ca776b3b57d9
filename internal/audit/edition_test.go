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

// One lane lists each in time. The others list the first two long after their expiry, and the third within its grace.
func TestAHistoryAcrossTheCrossoverPassesFromEveryStartAndTellsEachFate(t *testing.T) {
	const late, relayed = 14_000, 10_600
	w := worldWith(t, true, 7)
	w.run(8)
	owed := w.send(1, late+2000, late+2000, late+2000, late+2000)
	w.run(12)
	lonely, saved := w.send(1, late, late, late, late), w.send(2, relayed, relayed, relayed, relayed)
	unread := w.send(never, never, never, never, relayed+1)
	w.run(int(8 * protocol.Second / step))
	w.rigBlock = func(w *world, b *consensus.Block) {
		b.Next = &protocol.Change{Committee: w.g.Successor(), Edition: 8}
		for _, key := range w.keys[:4] {
			vote, err := b.Next.Approve(w.g, key)
			must(t, err)
			b.Next.Approvals = append(b.Next.Approvals, vote)
		}
	}
	w.run(1)
	w.rigBlock, w.edition = nil, 8
	w.run(int(2*protocol.Second/step) + 1)
	justExpired := w.export(1)
	w.run(int(8 * protocol.Second / step))
	for from := uint64(1); from < w.last.Height-10; from += 4 {
		if report, err := w.audit(w.export(from)); err != nil || !report.Complete {
			t.Fatalf("from block %d: %+v, %v", from, report, err)
		}
	}
	for i, test := range []struct {
		reports []byte
		id      protocol.ID
		fate    Fate
	}{
		{w.export(1), owed.ID, Placed}, {w.export(1), lonely.ID, Dead}, {w.export(1), saved.ID, Placed}, {justExpired, unread.ID, Open},
	} {
		report, err := w.tell(test.reports, test.id)
		if must(t, err); report.Story.Fate != test.fate {
			t.Errorf("call %d is %s, want %s", i, report.Story.Fate, test.fate)
		}
	}
}
