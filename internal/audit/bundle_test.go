package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

func bundleWorld(t *testing.T) *world { return worldWith(t, true, rules.Known.Newest()) }

// sendBundle has each lane receive a bundle that expires in 2 s, and comes after another unless that is nil.
func (w *world) sendBundle(count int, after *pool.Tx, delays ...protocol.Stamp) *pool.Tx {
	calls, predecessor := make([]protocol.UnsignedCall, count), protocol.ID{}
	for i := range calls {
		w.nonce++
		calls[i] = protocol.UnsignedCall{Key: w.keys[i%2], Nonce: w.nonce}
	}
	if after != nil {
		predecessor = after.ID
	}
	bundle, err := protocol.SignBundle(w.g.Network(), w.now+2*protocol.Second, predecessor, calls)
	must(w.t, err)
	tx := pool.VerifiedBundle(bundle).Tx()
	tx.Check.Settle(pool.Valid)
	w.list(tx, delays...)
	return tx
}

func (w *world) tell(reports []byte, id protocol.ID) (*Report, error) {
	return Run(w.t.Context(), Options{Genesis: w.g, Reports: bytes.NewReader(reports), Feed: w.feed, Tell: &id})
}

func TestAHistoryOfBundlesPassesFromEveryStart(t *testing.T) {
	w := bundleWorld(t)
	last := w.sendBundle(1, nil, 1)
	for range 30 {
		w.send(5)
		quick := w.sendBundle(3, last, 200, 210, 220, 230, 2) // lane 4 has it before the slow one
		w.list(last, 240)                                     // a replay, which only the window tells apart
		last = w.sendBundle(4, quick, 245, 300, 400)          // pending across a block, and so across checkpoints
		w.sendBundle(2, nil, never, 7, never, never, never)   // it dies
		w.run(1)
	}
	w.run(16)
	for from := uint64(1); from <= 32; from++ {
		report, err := w.audit(w.export(from))
		must(t, err)
		if report.FirstPosition+report.Positions != 1+30*8 || !report.Complete {
			t.Fatalf("from block %d: %+v", from, report)
		}
		if honest, early := report.Operators[0], report.Operators[4]; from == 1 && (honest.Listed != 1+30*3 || honest.OutOfTurn != 0 || early.OutOfTurn == 0) {
			t.Errorf("the conduct is wrong:\n%s", printed(t, report))
		}
	}
}

func TestAQuorumThatPutsABundleBeforeItsPredecessorIsCaught(t *testing.T) {
	w := bundleWorld(t)
	w.sendBundle(2, w.sendBundle(2, nil, 1), 2)
	w.rig = func(o *ledger.Ordered) { slices.Reverse(o.Txs) }
	w.run(1)
	if _, err := w.audit(w.export(1)); !errors.Is(err, ErrViolation) {
		t.Errorf("the audit gave %v", err)
	}
}

// The audit recomputes with the operators' own code, so a bug there would match its certificates.
func TestLinksAreCheckedWithoutTheLedger(t *testing.T) {
	w := bundleWorld(t)
	a := w.sendBundle(1, nil, never)
	b := w.sendBundle(1, a, never)
	checkpoint := &ledger.Sealed{Horizon: a.Expiry(), Checkpoint: new(ledger.Checkpoint)}
	placing := func(txs ...*pool.Tx) *ledger.Sealed { return &ledger.Sealed{Txs: txs} }
	for _, test := range []struct {
		breach string
		blocks []*ledger.Sealed
	}{
		{"", []*ledger.Sealed{placing(a), checkpoint, placing(b)}},
		{"has an earlier position", []*ledger.Sealed{placing(b, a)}},
		{"has an earlier position", []*ledger.Sealed{placing(b), checkpoint, placing(a)}},
		{"the horizon had passed", []*ledger.Sealed{{Horizon: a.Expiry() + 1}, placing(a)}},
	} {
		l, breach := links{followed: map[protocol.ID]protocol.ID{}}, ""
		for _, block := range test.blocks {
			breach += l.check(block)
		}
		if !strings.Contains(breach, test.breach) || (breach == "") != (test.breach == "") {
			t.Errorf("want %q, got %q", test.breach, breach)
		}
	}
}

func TestABadBundleSignatureIsTheSourcesErrorAndNoViolation(t *testing.T) {
	w := bundleWorld(t)
	w.sendBundle(2, nil, 1)
	w.run(2)
	call := &w.pages[0].Calls[0]
	call.Bundle = slices.Clone(call.Bundle)
	badSignature(protocol.Tx(call.Bundle))
	if _, err := w.audit(w.export(1)); protocol.CodeOf(err) != protocol.CodeBadSignature || errors.Is(err, ErrViolation) {
		t.Errorf("the audit gave %v", err)
	}
}

func TestExplainBundles(t *testing.T) {
	w := bundleWorld(t)
	a := w.sendBundle(3, nil, 10, 10, 10, 10, 50)
	c := w.sendBundle(2, w.sendBundle(1, a, 20), 30)
	other := w.sendBundle(2, nil, 60)
	w.run(2)
	call := func(bundle *pool.Tx, index int) *pool.Tx { return &pool.Tx{ID: bundle.ID.Call(index), Ref: bundle.Ref} }
	for _, test := range []struct {
		first, second *pool.Tx
		reason        Reason
		words         string
	}{
		{call(a, 1), call(a, 2), SameBundle, "calls of one bundle"},
		{call(a, 2), call(c, 1), Follows, "a report came out of turn"},
		{call(c, 1), call(other, 1), Blocked, "B had to wait"},
	} {
		report, err := w.audit(w.export(1), test.second, test.first)
		must(t, err)
		if e, text := report.Explanation, printed(t, report); e.First.ID != test.first.ID || e.Second.ID != test.second.ID || e.Reason != test.reason || !strings.Contains(text, test.words) {
			t.Errorf("want %s, got %s:\n%s", test.reason, e.Reason, text)
		}
	}
}

func TestTheStoryOfACall(t *testing.T) {
	w := bundleWorld(t)
	w.run(8)
	plain, lost := w.send(1), w.sendBundle(1, nil, 5, never, never, never, never)
	orphan := w.sendBundle(3, lost, 10) // only lane 0 has what it follows
	placed := w.sendBundle(3, nil, 20)
	w.run(2)
	early := w.export(1)
	w.run(40)
	for _, test := range []struct {
		reports []byte
		id      protocol.ID
		fate    Fate
		words   string
	}{
		{w.export(1), plain.ID, Placed, "gave it position 0"},
		{w.export(1), placed.ID.Call(2), Placed, fmt.Sprint("call 3 of 3 in bundle ", placed.ID)},
		{early, orphan.ID.Call(1), Open, fmt.Sprint("follows bundle ", lost.ID)},
		{w.export(1), orphan.ID.Call(1), Dead, "1 of 5 operators had a report that counted"},
		{w.export(1), orphan.ID, Dead, "before the lane's report of the bundle that it follows"},
		{w.export(1), orphan.ID.Call(3), Dead, "0 of 5 operators"},
		{w.export(1), protocol.ID{}, Dead, "0 of 5 operators"},
	} {
		report, err := w.tell(test.reports, test.id)
		must(t, err)
		if text := printed(t, report); report.Story.Fate != test.fate || !strings.Contains(text, test.words) {
			t.Errorf("want %s and %q:\n%s", test.fate, test.words, text)
		}
	}
	if _, err := w.tell(w.export(1), protocol.ID(plain.Ref)); !strings.Contains(fmt.Sprint(err), fmt.Sprint("the ref of ID ", plain.ID, " at position 0")) {
		t.Errorf("a ref gave %v", err)
	}
	if report, err := w.tell(w.export(30), placed.ID); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("reports from after its position gave %+v, %v", report, err)
	}
}
