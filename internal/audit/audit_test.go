package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func badSignature(tx protocol.Tx) { tx[len(tx)-20] ^= 1 }

func printed(t *testing.T, report *Report) string {
	var text strings.Builder
	must(t, report.Print(&text))
	return text.String()
}

func TestHonestHistoryPassesFromEveryStart(t *testing.T) {
	t.Run("by reference", func(t *testing.T) { auditFromEveryStart(t, worldOf(t, false), 40) })
	t.Run("by ID", func(t *testing.T) { auditFromEveryStart(t, newWorld(t), 0) })
}

func auditFromEveryStart(t *testing.T, w *world, filtered uint64) {
	t.Helper()
	first := w.send(1)
	for i := range 40 {
		w.send(10)
		slow := w.send(20, 300, 400) // pending across a block, and so across checkpoints
		if w.byID {
			w.list(w.forge(slow), never, never, never, never, 5)
		} else {
			w.sendSpoilt(badSignature, pool.Invalid, 30)
		}
		w.list(first, 40) // a replay, which only the window tells apart
		w.uncertified = i%3 == 1
		w.run(1)
	}
	w.uncertified = false
	w.run(10) // with a certified checkpoint
	w.uncertified = true
	w.send(1)
	w.run(1)

	for from := uint64(1); from <= 32; from++ {
		first := uint64(1)
		must(t, history.Read(bytes.NewReader(w.export(from)), w.g, func(b history.Block) error {
			if from > 1 && first == 1 && b.Checkpoint != nil && b.Certificate != nil {
				first = b.Block.Height + 1
			}
			return nil
		}))
		report, err := w.audit(w.export(from))
		must(t, err)
		if report.FirstHeight+report.Blocks != w.last.Height || report.FirstPosition+report.Positions != 81 || report.FirstHeight != first {
			t.Fatalf("from block %d: %+v", from, report)
		}
		if from == 1 && (report.Positions != 81 || report.Filtered != filtered) {
			t.Errorf("%d positions and %d filtered, want 81 and %d", report.Positions, report.Filtered, filtered)
		}
	}
	for _, options := range []Options{
		{Reports: bytes.NewReader(w.export(w.last.Height))},
		{Reports: bytes.NewReader(w.export(9)), FromHeight: 16},
		{Reports: bytes.NewReader(w.export(9)), FromTime: start + 15*step},
	} {
		options.Genesis, options.Feed = w.g, w.feed
		if _, err := Run(t.Context(), options); !errors.Is(err, ErrOutOfRange) {
			t.Errorf("reports that start too late: %v", err)
		}
	}
}

func TestSavedRangesAreCompleteOnlyIfAllOfThemIsChecked(t *testing.T) {
	w := newWorld(t)
	var exports [][]byte
	for _, from := range []uint64{1, 14, 20} { // the second follows the first, and the third overlaps it
		for range 12 {
			w.send(10)
			w.run(1)
		}
		exports = append(exports, w.export(from))
	}
	whole := func(lead io.Reader, from uint64, exports ...[]byte) (*Report, error) {
		first, err := FirstHeight(bytes.NewReader(exports[0]), w.g)
		must(t, err)
		return Run(t.Context(), Options{Genesis: w.g, Reports: bytes.NewReader(slices.Concat(exports...)), Feed: w.feed, Saved: first, Lead: lead, FromHeight: from})
	}
	if report, err := whole(nil, 0, exports...); err != nil || report.Blocks != w.last.Height || report.Positions != 36 || !report.Complete {
		t.Errorf("all three: %+v, %v", report, err)
	}
	if _, err := whole(nil, 14, exports[1]); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("the second alone, from its start: %v", err)
	}
	report, err := whole(nil, 0, exports[1])
	if must(t, err); report.Complete || !strings.Contains(printed(t, report), fmt.Sprint("NOT CHECKED: the saved blocks 14 to ", report.FirstHeight-1)) {
		t.Errorf("the second alone:\n%s", printed(t, report))
	}
	// The lead goes on past the saved blocks, and must not stand in for them.
	report, err = whole(bytes.NewReader(w.export(2)), 14, exports[1])
	if err != nil || !report.Complete || report.FirstHeight > 14 || report.FirstHeight+report.Blocks != 26 {
		t.Errorf("the second with a lead: %+v, %v", report, err)
	}
	if _, err := whole(nil, 0, exports[0], exports[2]); err == nil || errors.Is(err, ErrViolation) {
		t.Errorf("with a gap: %v", err)
	}
	if _, err := whole(bytes.NewReader(w.export(2)), 14, exports[1], exports[0]); err == nil || !strings.Contains(err.Error(), "order of their heights") {
		t.Errorf("out of order: %v", err)
	}
}

func TestAnAuditIsCompleteOnlyIfItCheckedAll(t *testing.T) {
	for limit, options := range map[string]Options{
		"":                              {},
		"the saved blocks 4 to 5":       {Saved: 1},
		"the transactions' own":         {SkipSignatures: true},
		"any blocks after 3":            {EndUnknown: true},
		"1 references in blocks 2 to 2": {},
	} {
		w := worldOf(t, false)
		if w.send(1); strings.Contains(limit, "references") {
			w.sendSpoilt(badSignature, pool.Invalid, 2)
		}
		w.run(2)
		w.uncertified = true
		w.run(2)
		options.Genesis, options.Feed, options.Reports = w.g, w.feed, bytes.NewReader(w.export(1))
		report, err := Run(t.Context(), options)
		if must(t, err); report.Passed() != (limit == "" || options.SkipSignatures) {
			t.Errorf("passed: %v, with the limit %q", report.Passed(), limit)
		}
		if text := printed(t, report); report.Complete != (limit == "") || report.Complete == strings.Contains(text, "NOT CHECKED") || !strings.Contains(text, limit) {
			t.Errorf("complete: %v; want %q in:\n%s", report.Complete, limit, text)
		}
	}
}

func TestCrookedQuorumIsCaught(t *testing.T) {
	for name, crook := range map[string]func(*world){
		"swaps two": func(w *world) {
			w.rig = func(o *ledger.Ordered) { slices.Reverse(o.Txs) }
		},
		"slips in its own": func(w *world) {
			own := w.send(never)
			w.rig = func(o *ledger.Ordered) { o.Txs[0] = own }
		},
		"accepts a forgery": func(w *world) { w.sendSpoilt(badSignature, pool.Valid, 3) },
	} {
		w := newWorld(t)
		w.send(1)
		w.send(2)
		crook(w)
		w.run(1)
		if _, err := w.audit(w.export(1)); !errors.Is(err, ErrViolation) {
			t.Errorf("a quorum that %s: %v", name, err)
		}
	}
}

func TestAQuorumThatCallsAValidTransactionForgedIsCaught(t *testing.T) {
	w := newWorld(t)
	w.sendSpoilt(func(protocol.Tx) {}, pool.Invalid, 1)
	w.run(2)
	if _, err := w.audit(w.export(1)); !errors.Is(err, ErrViolation) {
		t.Errorf("the audit gave %v", err)
	}
}

// Nothing but its reference is kept of such a transaction.
func TestWhatAnEarlierEditionFilteredIsNamedAsUnchecked(t *testing.T) {
	w := worldOf(t, false)
	tx := w.sendSpoilt(func(protocol.Tx) {}, pool.Invalid, 1)
	w.run(2)
	report, err := w.audit(w.export(1))
	must(t, err)
	if text := printed(t, report); !slices.Equal(report.Unchecked, []protocol.Ref{tx.Ref}) || !strings.Contains(text, "NOT CHECKED: 1 ") {
		t.Errorf("it names %v, and says:\n%s", report.Unchecked, text)
	}
}

// No signature has more than one lister, so the first valid one by reference takes the position.
func TestTheChoiceOfASignatureIsChecked(t *testing.T) {
	for _, crooked := range []bool{false, true} {
		w := newWorld(t)
		tx := w.send(never)
		copies := []*pool.Tx{tx, w.resign(tx, 1), w.resign(tx, 2), w.resign(tx, 3), w.forge(tx)}
		for lane, tx := range copies {
			delays := slices.Repeat([]protocol.Stamp{never}, len(copies))
			delays[lane] = 1
			w.list(tx, delays...)
		}
		if crooked {
			w.rig = func(o *ledger.Ordered) { slices.Reverse(o.Txs) }
		}
		w.run(1)
		report, err := w.audit(w.export(1))
		if crooked != errors.Is(err, ErrViolation) || !crooked && (err != nil || report.Positions != 1 || report.Operators[4].Listed != 1) {
			t.Errorf("crooked %v: %+v, %v", crooked, report, err)
		}
	}
}

// A source may leave out a certificate, but must never change what is found or
// have the network blamed.
func TestTamperedReportsNeverMislead(t *testing.T) {
	w := newWorld(t)
	w.run(6)
	w.send(1, 2, 300, 301, 302)
	w.run(1)
	w.send(3, 4)
	w.run(1)
	reports := w.export(8)
	want, err := w.audit(reports)
	must(t, err)
	for i := range reports {
		tampered := bytes.Clone(reports)
		tampered[i] ^= 1
		got, err := w.audit(tampered)
		if errors.Is(err, ErrViolation) || err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("byte %d changed: %+v, %v", i, got, err)
		}
	}
	if _, err := w.audit(reports[:len(reports)-1]); err == nil {
		t.Error("truncated reports passed")
	}
}

func TestConductNamesWhoDidWhat(t *testing.T) {
	w := newWorld(t)
	w.send(10, 10, 10, 10, 50) // 4 reverses this pair
	w.send(20)
	w.send(60, 60, 60, never, 60) // 3 omits this
	w.send(never, 70, never, never, never)
	other := w.header(2)
	other.Frontier++
	w.recorder.Fork(&lane.Fork{Low: lane.Sign(w.g, w.keys[2], w.header(2), nil).Header, High: lane.Sign(w.g, w.keys[2], other, nil).Header})
	w.run(10)
	w.stalled = 0
	w.send(10)
	w.run(10)
	report, err := w.audit(w.export(1))
	must(t, err)
	want := []Conduct{
		{Operator: 0, Name: "op0", Listed: 3, Absent: 1, Pairs: 2},
		{Operator: 1, Name: "op1", Listed: 4, Pairs: 3, Lonely: 1},
		{Operator: 2, Name: "op2", Listed: 4, Pairs: 3, Forks: []uint64{2}},
		{Operator: 3, Name: "op3", Listed: 3, Omitted: 1, Pairs: 1},
		{Operator: 4, Name: "op4", Listed: 4, Pairs: 3, Dissents: 1, Minority: 1, MeanDissent: 30, MaxDissent: 30, Latest: 40},
	}
	if !reflect.DeepEqual(report.Operators, want) || !strings.Contains(printed(t, report), "33.33%") {
		t.Errorf("got %+v\n%s", report.Operators, printed(t, report))
	}
}

func TestExplain(t *testing.T) {
	w := newWorld(t)
	a, b := w.send(10, 10, 10, 10, 400), w.send(20)
	c, d := w.send(100, 100, 100, 110, 110), w.send(105)
	w.run(2)
	var cycle []*pool.Tx
	for i := range protocol.Stamp(5) {
		delays := make([]protocol.Stamp, 5)
		for lane := range protocol.Stamp(5) {
			delays[lane] = 10 + (i+lane)%5*10
		}
		cycle = append(cycle, w.send(delays...))
	}
	w.run(1)
	reports := w.export(1)
	explain := func(x, y *pool.Tx) (*Explanation, string) {
		report, err := w.audit(reports, x, y)
		must(t, err)
		return report.Explanation, printed(t, report)
	}

	e, text := explain(b, a)
	if e.First.Ref != a.Ref || e.Reason != Blocked || e.ForFirst != 4 || e.ForSecond != 1 || !e.Views[4].Late || e.Views[3].Late ||
		!strings.Contains(text, "-380.0000") {
		t.Errorf("a clear lead:\n%s", text)
	}
	if e, text := explain(c, d); e.First.Ref != c.Ref || e.Reason != EarlierKey {
		t.Errorf("a disputed pair:\n%s", text)
	}
	forced := 0
	for i := range cycle {
		if e, text := explain(cycle[i], cycle[(i+1)%5]); e.Reason == Forced {
			forced++
			if len(e.Cycles) != 1 || len(e.Cycles[0].Links) != 5 || e.First.Batch != e.Second.Batch || !strings.Contains(text, "broken at A") {
				t.Errorf("a cycle:\n%s", text)
			}
			t.Log(text)
		}
	}
	if forced != 1 {
		t.Errorf("%d edges of the cycle were broken", forced)
	}
}

func TestExplainRefusesHalfAStory(t *testing.T) {
	w := newWorld(t)
	w.run(6)
	a, b := w.send(1, 2, 300, 301, 302), w.send(400)
	w.run(2)
	if _, err := w.audit(w.export(8), a, b); !errors.Is(err, ErrOutOfRange) {
		t.Errorf("a transaction that was pending at the start: %v", err)
	}
}

// Each counts as load, which excuses a lane that is late.
func TestADeadCallCountsOnceThoughEveryLaneListsIt(t *testing.T) {
	const dead = 600
	w, counted := newWorld(t), 0
	w.run(3)
	for nonce := range uint64(dead) {
		body, err := protocol.SignTx(w.g.Network(), w.keys[0], nonce, w.now-protocol.Second, nil)
		must(t, err)
		w.list(w.judged(body, pool.Valid), 1)
	}
	w.rig = func(ordered *ledger.Ordered) { counted += countIgnored(ordered) }
	if w.run(3); counted != dead {
		t.Errorf("%d count as %d", dead, counted)
	}
}
