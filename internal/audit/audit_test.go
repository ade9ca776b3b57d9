package audit

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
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
	w := newWorld(t)
	first := w.send(1)
	for i := range 40 {
		w.send(10)
		w.send(20, 300, 400) // pending across a block, and so across checkpoints
		w.sendSpoilt(badSignature, pool.Invalid, 30)
		w.list(first, 40) // a replay, which only the window tells apart
		w.uncertified = i%3 == 1
		w.run(1)
	}
	w.uncertified = false
	w.run(2)
	w.uncertified = true
	w.send(1)
	w.run(1)

	uncertifiedStarts := 0
	for from := uint64(1); from <= 32; from++ {
		report, err := w.audit(w.export(from))
		must(t, err)
		if report.FirstHeight+report.Blocks != w.last.Height || report.FirstPosition+report.Positions != 81 || report.FirstHeight > from+8 {
			t.Fatalf("from block %d: %+v", from, report)
		}
		if from == 1 && (report.Positions != 81 || report.Filtered != 40) {
			t.Errorf("%d positions and %d filtered, want 81 and 40", report.Positions, report.Filtered)
		}
		if report.StartUncertified {
			uncertifiedStarts++
		}
	}
	if uncertifiedStarts == 0 || uncertifiedStarts == 32 {
		t.Errorf("%d of 32 starts were uncertified", uncertifiedStarts)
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

// No operator keeps the body of a reference that it found invalid, so an audit has nothing to check.
func TestAQuorumThatCallsAValidTransactionForgedIsCaught(t *testing.T) {
	w := newWorld(t)
	w.sendSpoilt(func(protocol.Tx) {}, pool.Invalid, 1)
	w.run(2)
	report, err := w.audit(w.export(1))
	var seen error
	if !errors.Is(err, ErrViolation) {
		must(t, err)
		seen = fmt.Errorf("the audit passed, and only counted %d filtered", report.Filtered)
	}
	knownbug.Always(t, seen)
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
