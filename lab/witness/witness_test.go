package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// gather records a short run of five real operators with no fault.
func gather(t *testing.T) (*evidence, *verdict) {
	t.Helper()
	folder := t.TempDir()
	program, err := build(t.Context(), folder)
	if err != nil {
		t.Fatal(err)
	}
	calm := episode{"calm", func(_ *player, ctx context.Context) { sleep(ctx, 2*time.Second) }}
	g := game{limits: limits{time.Minute, time.Minute, time.Minute, time.Second}, program: program, folder: folder, n: 5, rate: 100, seed: 1, episodes: []episode{calm}}
	v := newVerdict()
	e, err := g.play(t.Context(), v, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return e, v
}

// spoilable copies what the spoilers edit in place.
func spoilable(e *evidence) *evidence {
	r := newRecord(e.g, nil, newVerdict())
	r.sent, r.byID, r.barriers, r.pairs, r.drops, r.load = e.sent, e.byID, e.barriers, e.pairs, e.drops, e.load
	r.bursts, r.requests = e.bursts, slices.Clone(e.requests)
	r.trades, r.links, r.denials = slices.Clone(e.trades), maps.Clone(e.links), maps.Clone(e.denials)
	r.claims, r.commits = maps.Clone(e.claims), maps.Clone(e.commits)
	return &evidence{r, e.limits, &feed{before: e.feed.before, entries: slices.Clone(e.feed.entries), headers: maps.Clone(e.feed.headers), traded: maps.Clone(e.feed.traded)},
		&stamps{entries: slices.Clone(e.stamps.entries), rows: slices.Clone(e.stamps.rows)}}
}

func first(t *testing.T, e *evidence, wanted func(*sent) bool) *sent {
	t.Helper()
	i := slices.IndexFunc(e.sent, wanted)
	if i < 0 {
		t.Fatal("the run has no such transaction")
	}
	return e.sent[i]
}

func swap(entries []entry, a, b uint64) {
	entries[a].ID, entries[b].ID = entries[b].ID, entries[a].ID
	entries[a].Ref, entries[b].Ref = entries[b].Ref, entries[a].Ref
}

func TestEveryCheckNoticesASpoiledRecord(t *testing.T) {
	t.Parallel()
	clean, v := gather(t)
	var text strings.Builder
	if clean.judge(v); !v.print(&text, append(slices.Concat(watchChecks, watchBundleChecks, playBundleChecks), checkAnswered, checkQuiet, checkStreamOrder, checkClientOrder, checkOutcomes)) {
		t.Fatalf("the unspoiled record fails:\n%s", text.String())
	}
	plain := first(t, clean, func(tx *sent) bool { return tx.kind == "plain" && !tx.receipted.IsZero() })
	invalid := first(t, clean, func(tx *sent) bool { return !tx.valid })
	second := first(t, clean, func(tx *sent) bool { return tx.call == 1 && !tx.receipted.IsZero() })
	bundled := first(t, clean, func(tx *sent) bool { return tx.id.inBundle() && !tx.receipted.IsZero() && tx.ref != second.ref })
	earlier, later := bundled.ref, second.ref
	if bundled.entry.Position > second.entry.Position {
		earlier, later = later, earlier
	}
	follow := func(e *evidence, id, after hash) {
		h := e.feed.headers[id]
		h.after = after
		e.feed.headers[id] = h
	}
	// trades stands in for the Stream's calls, with the feed holding the first at 7 and the second at 5.
	trades := func(calls ...trade) func(*evidence) {
		return func(e *evidence) {
			e.trades, e.feed.traded = nil, map[uint64][]uint64{1: {7}, 2: {5}}
			for _, c := range calls {
				e.trades = append(e.trades, &c)
			}
		}
	}
	// listed has every lane list an ID with no position, a little before or after its expiry of zero.
	listed := func(id hash, stamp int64) func(*evidence) {
		return func(e *evidence) {
			e.sent, e.byID, e.stamps.own = nil, map[hash][]*sent{id: {{}}}, map[hash][]int64{id: slices.Repeat([]int64{stamp}, 5)}
		}
	}
	last := uint64(len(clean.feed.entries) - 1)
	for _, test := range []struct {
		name   string
		broken check
		spoil  func(e *evidence)
	}{
		{"a receipted transaction is lost", checkSaved, func(e *evidence) { e.feed.entries[plain.entry.Position].ID = hash{1} }},
		{"a receipted transaction moves", checkSaved, func(e *evidence) { swap(e.feed.entries, plain.entry.Position, last) }},
		{"a gap", checkSame, func(e *evidence) { e.feed.entries = slices.Delete(e.feed.entries, 5, 6) }},
		{"a batch is skipped", checkSame, func(e *evidence) { e.feed.entries[last].Batch += 2 }},
		{"two entries for one position", checkSame, func(e *evidence) { e.claim([]entry{{Position: plain.entry.Position}}, false) }},
		{"a duplicate", checkOnce, func(e *evidence) { e.feed.entries[last].ID = e.feed.entries[0].ID }},
		{"a certificate of another feed", checkRoots, func(e *evidence) { e.feed.entries[0].Time-- }},
		{"two results at one height", checkRoots, func(e *evidence) {
			for c := range clean.commits {
				c.Result.Floor++
				e.commits[c] = true
			}
		}},
		{"a forged signature takes the position", checkValid, func(e *evidence) { e.feed.entries[plain.entry.Position].Ref = hash{1} }},
		{"an invalid transaction is ordered", checkRefusals, func(e *evidence) { e.feed.entries[last].ID, e.feed.entries[last].Ref = invalid.id, invalid.ref }},
		{"a valid transaction is refused for good", checkRefusals, func(e *evidence) { e.refused(door{}, plain.id, "bad_signature") }},
		{"a late transaction takes an old position", checkCausal, func(e *evidence) { swap(e.feed.entries, 0, last) }},
		{"pairs are reversed", checkPairs, func(e *evidence) {
			for _, p := range e.pairs {
				swap(e.feed.entries, p.first.entry.Position, p.second.entry.Position)
			}
		}},
		{"the order ignores unanimous reports", checkDispute, func(e *evidence) { slices.Reverse(e.stamps.rows) }},
		{"a receipt is late", checkBounded, func(e *evidence) { e.bound = time.Microsecond }},
		{"a linked bundle is listed and not ordered", checkBounded, listed(hash{0x80}, -1)},
		{"a transaction is listed by its expiry and not ordered", checkBounded, listed(hash{}, -1)},
		{"one that expired before the crossover is listed late and not ordered", checkListedLate, listed(hash{}, 1)},
		{"a proof of never is late", checkNeverTime, func(e *evidence) { e.unordered, e.never = clean.unordered, 0 }},
		{"one operator drops what had a short life", checkAnswered, func(e *evidence) {
			at := e.load.from.Add(-time.Hour)
			e.sent = append(slices.Clone(e.sent), &sent{kind: "short-lived", valid: true, at: at, frame: &frame{read: []time.Time{4: at}}})
		}},
		{"the door shuts after a slow receipt", checkDoor, func(e *evidence) {
			at := e.load.to.Add(time.Hour)
			read := &frame{read: slices.Repeat([]time.Time{at}, 5)}
			e.slow, e.sent = 0, []*sent{{kind: "plain", at: at, frame: read, receipted: at.Add(2 * time.Second)},
				{kind: "plain", at: at, frame: read, refusals: map[int]string{0: "busy", 1: "busy"}}}
		}},
		{"nothing gets through", checkProgress, func(e *evidence) { e.sent, e.bound = nil, time.Second }},
		{"receipts without a quorum", checkQuorum, func(e *evidence) { e.blackouts = []interval{e.load} }},
		{"the door stays shut", checkDoor, func(e *evidence) {
			shut := &sent{kind: "plain", at: e.load.to.Add(time.Hour), frame: &frame{read: slices.Repeat([]time.Time{e.load.to}, 5)}}
			shut.refusals, e.sent = map[int]string{0: "busy", 1: "busy"}, append(slices.Clone(e.sent), shut)
		}},
		{"advice is never lifted", checkNoAdvice, func(e *evidence) {
			e.sent = append(slices.Clone(e.sent), &sent{kind: "plain", at: e.load.to.Add(time.Hour), advisers: 2})
		}},
		{"one operator drops what it read", checkAnswered, func(e *evidence) {
			dropped := &sent{kind: "to one", valid: true, at: e.load.from, frame: &frame{read: []time.Time{4: e.load.from}}}
			e.sent = append(slices.Clone(e.sent), dropped)
		}},
		{"a door drops what it read before a stall", checkAnswered, func(e *evidence) {
			dropped := &sent{kind: "to one", valid: true, at: e.load.from, frame: &frame{read: []time.Time{4: e.load.from.Add(time.Millisecond)}}}
			e.sent, e.stalls = append(slices.Clone(e.sent), dropped), []stall{{door{4, 0}, e.load}}
		}},
		{"a stream's frames change places", checkStreamOrder, func(e *evidence) {
			for _, txs := range e.bursts {
				swap(e.feed.entries, txs[1].entry.Position, txs[2].entry.Position)
			}
		}},
		{"the client's calls change places", checkClientOrder, func(e *evidence) { slices.Reverse(e.requests) }},
		{"they do so unmarked, in an outage", checkClientOrder, func(e *evidence) {
			slices.Reverse(e.requests)
			e.outages = []interval{e.load}
		}},
		{"they do so marked, in an outage", checkClientOrder, func(e *evidence) {
			e.requests, e.outages = []*request{{plain, 1, 2, false, nil}, {plain, 1, 1, true, nil}}, []interval{e.load}
		}},
		{"the client never answers", checkOutcomes, func(e *evidence) { e.requests[0] = &request{sent: plain} }},
		{"the client answers twice", checkOutcomes, func(e *evidence) { e.requests[0] = &request{plain, 2, plain.entry.Position, false, nil} }},
		{"the client gives a wrong position", checkOutcomes, func(e *evidence) { e.requests[0] = &request{plain, 1, plain.entry.Position + 1, false, nil} }},
		{"the client gives up on a well network", checkOutcomes, func(e *evidence) { e.requests[0] = &request{plain, 1, 0, false, io.EOF} }},
		{"a bundle's calls change places", checkConsecutive, func(e *evidence) { swap(e.feed.entries, second.entry.Position-1, second.entry.Position) }},
		{"a stranger parts a bundle", checkConsecutive, func(e *evidence) { swap(e.feed.entries, plain.entry.Position, second.entry.Position) }},
		{"a bundle spans two batches", checkConsecutive, func(e *evidence) { e.feed.entries[second.entry.Position].Batch++ }},
		{"a bundle loses its last call", checkConsecutive, func(e *evidence) {
			h := e.feed.headers[earlier]
			h.calls++
			e.feed.headers[earlier] = h
		}},
		{"half of a Send is ordered", checkConsecutive, trades(trade{nonce: 1}, trade{nonce: 3, joined: true})},
		{"a bundle passes its predecessor", checkFollows, func(e *evidence) { follow(e, earlier, later) }},
		{"a bundle passes the predecessor of a dead one", checkFollows, func(e *evidence) {
			follow(e, earlier, hash{0x80})
			e.links[hash{0x80}] = later
		}},
		{"a Stream's calls change places", checkOwnOrder, trades(trade{nonce: 1}, trade{nonce: 2})},
		{"a call never ends", checkEnds, trades(trade{nonce: 3})},
		{"a call ends twice", checkEnds, trades(trade{nonce: 1, outcomes: 2, position: 7})},
		{"a call ends at a wrong position", checkEnds, trades(trade{nonce: 1, outcomes: 1, position: 5})},
		{"a call ends as unknown", checkEnds, trades(trade{nonce: 3, outcomes: 1, err: client.ErrUnknown})},
		{"what was not sent is ordered", checkEnds, trades(trade{nonce: 1, outcomes: 1, err: client.ErrNotSent})},
		{"what ended as never is ordered", checkEnds, trades(trade{nonce: 1, outcomes: 1, err: client.ErrNever})},
		{"never has no proof", checkEnds, func(e *evidence) {
			trades(trade{nonce: 3})(e)
			e.ended(e.trades[0], client.Outcome{Err: &client.NeverError{Proof: new(protocol.NeverProof)}})
		}},
		{"an operator denies a call that has a position", checkNever, func(e *evidence) { e.denials[second.id] = 0 }},
		{"a statement is forged", checkNever, func(e *evidence) { e.denied(0, statement{Epoch: e.g.Epoch, IDs: []hash{{1}}, Lists: 1}) }},
		{"a door lists a stranger", checkQuiet, func(e *evidence) {
			g := *e.g
			g.secondDoors, e.g = []string{"http://second"}, &g
			(&stream{record: e.record, quiet: true}).listed([]string{g.url(door{0, 0}), "http://stranger"})
		}},
		{"a stream that is not quiet gets the doors", checkQuiet, func(e *evidence) {
			(&stream{record: e.record}).listed([]string{e.g.url(door{0, 0}), e.g.url(door{0, 1})})
		}},
		{"a ready operator is far behind", checkCurrent, func(e *evidence) {
			e.sizes = append(e.sizes, sizeAt{e.start, 9})
			e.heard(0, head{size: 8, ready: true}, e.start.Add(time.Minute))
		}},
	} {
		e := spoilable(clean)
		test.spoil(e)
		if e.judge(e.verdict); e.verdict.breaches[test.broken] == 0 {
			t.Errorf("%s: %s did not notice", test.name, test.broken)
		}
	}
}

func TestFairnessChecksTellThePromisesApart(t *testing.T) {
	b := []int64{20, 20, 20, 20, 20}
	for _, test := range []struct {
		name      string
		a         []int64 // which has the later position
		sameBatch bool
		broken    []check
	}{
		{"b came first", []int64{30, 30, 30, 30, 30}, false, nil},
		{"f+1 witnesses for b", []int64{10, 10, 10, 30, missing}, false, nil},
		{"only a liar had b first", []int64{10, 10, 10, 10, 30}, false, []check{checkBatches, checkAhead}},
		{"the same within a batch", []int64{10, 10, 10, 10, 30}, true, []check{checkAhead}},
		{"nobody had b first", []int64{10, 10, 10, 10, 10}, true, []check{checkDispute, checkAhead}},
	} {
		s := &stamps{entries: []entry{{}, {Position: 1, Batch: 1}}, rows: [][]int64{b, test.a}}
		if test.sameBatch {
			s.entries[1].Batch = 0
		}
		v := newVerdict()
		s.judge(v, &network{n: 5, f: 1})
		for _, c := range []check{checkBatches, checkDispute, checkAhead} {
			if broken := v.breaches[c] > 0; broken != slices.Contains(test.broken, c) {
				t.Errorf("%s: %s broken: %v", test.name, c, broken)
			}
		}
	}
}

func TestADoubtExcusesOnlyWhatThatReportDecides(t *testing.T) {
	a := entry{Position: 1, Batch: 1, ID: hash{1}}
	s := &stamps{entries: []entry{{}, a}, rows: [][]int64{{20, 20, 20, 20, 20}, {10, 10, 10, 10, 10}}, doubts: map[hash][]int{a.ID: {4}}}
	v := newVerdict()
	if s.judge(v, &network{n: 5, f: 1}); !maps.Equal(v.breaches, map[check]int{checkBatches: 1, checkAhead: 1}) {
		t.Errorf("the breaches are %v", v.breaches)
	}
}

func TestAdviceMustBeWellFormed(t *testing.T) {
	for name, test := range map[string]struct {
		advisee
		rate     float32
		breaches int
	}{
		"a new rate":   {advisee{afterHead: true}, 5, 0},
		"a lifting":    {advisee{afterHead: true, rate: 5}, 0, 0},
		"with no Head": {advisee{}, 5, 1},
		"unchanged":    {advisee{afterHead: true, rate: 5}, 5, 1},
		"negative":     {advisee{afterHead: true}, -1, 1},
		"not a number": {advisee{afterHead: true}, float32(math.NaN()), 1},
	} {
		s := &stream{record: newRecord(&network{n: 5}, nil, newVerdict()), advisee: test.advisee}
		if s.advised(test.rate); s.verdict.breaches[checkAdvice] != test.breaches {
			t.Errorf("%s: %d breaches", name, s.verdict.breaches[checkAdvice])
		}
	}
}

func TestANamedWindowExcusesOnlyTheWaitsThatMeetIt(t *testing.T) {
	var named []interval
	if err := windows(&named)("100.5+8s"); err != nil {
		t.Fatal(err)
	}
	e := &evidence{record: new(record), limits: limits{bound: 5 * time.Second, recovery: 4 * time.Second}}
	e.expectNoQuorum(named, 500*time.Millisecond)
	for sent, due := range map[int64]int64{94: 99, 96: 113, 104: 113, 110: 115} {
		if got := e.due(time.Unix(sent, 0)).Unix(); got != due {
			t.Errorf("sent at %d: due at %d, want %d", sent, got, due)
		}
	}
	if want := []interval{{time.Unix(101, 0), time.Unix(108, 0)}}; !slices.Equal(e.blackouts, want) {
		t.Errorf("receipts are forbidden in %v, want %v", e.blackouts, want)
	}
}

func TestALateRefusalCountsOnlyIfItCanBeOfTheFirstFrame(t *testing.T) {
	for _, test := range []struct {
		door    int
		code    string
		counted bool
	}{{0, "behind", true}, {0, "busy", true}, {1, "busy", false}, {0, "expired", false}, {0, "limit", false}} {
		r := newRecord(&network{n: 5}, nil, newVerdict())
		tx := &sent{id: hash{0x7f}, valid: true}
		r.leaving([]*sent{tx}, &frame{read: []time.Time{time.Now().Add(-time.Second)}})
		if r.refused(door{0, test.door}, tx.id, test.code); r.admitted(tx, 0, time.Now()) == test.counted {
			t.Errorf("%s from door %d: counted is not %v", test.code, test.door, test.counted)
		}
	}
}

func TestAnIdleQuietStreamGetsOnlyTheHeadsThatItIsOwed(t *testing.T) {
	for name, test := range map[string]struct {
		hush
		kind           byte
		ready, allowed bool
	}{
		"the answer to a probe": {hush{owed: 1}, kindHead, true, true},
		"ready again":           {hush{unwell: true}, kindHead, true, true},
		"a heartbeat":           {hush{}, kindHead, true, false},
		"still not ready":       {hush{unwell: true}, kindHead, false, false},
		"the first tally":       {hush{owed: 1}, kindTally, true, true},
		"a later tally":         {hush{greeted: true}, kindTally, true, false},
		"a certificate":         {hush{owed: 1}, kindCertificate, true, false},
	} {
		if test.allows(test.kind, test.ready) != test.allowed {
			t.Errorf("%s: allowed is not %v", name, test.allowed)
		}
	}
}

func TestForgedProofsAreRefused(t *testing.T) {
	g, keys := testNetwork(t)
	var whole tree
	page := func() *proven {
		p := &proven{Certificate: new(certificate)}
		whole = tree{}
		for i := range uint64(3) {
			tx := g.unsigned(bytes.Repeat([]byte{7}, 32), i, time.Unix(1, 0), []byte("payload"))
			e := entry{Position: i}
			e.ID, e.Ref = g.names(tx)
			whole.add(e.leaf())
			p.Entries, p.Transactions = append(p.Entries, e), append(p.Transactions, tx)
		}
		p.Certificate.Result = result{Size: 3, Root: whole.root()}
		for i, key := range keys[:g.quorum] {
			p.Certificate.Votes = append(p.Certificate.Votes, vote{i, ed25519.Sign(key, g.voteText(p.Certificate.commit))})
		}
		return p
	}
	valid := func(p *proven) bool { return p.verify(g) == nil && g.verifyCertificate(p.Certificate) == nil }
	if !valid(page()) {
		t.Fatal("a true page is refused")
	}
	for name, forge := range map[string]func(*proven){
		"another body":     func(p *proven) { p.Transactions[1][txHeaderBytes]++ },
		"another batch":    func(p *proven) { p.Entries[1].Batch++ },
		"a spare hash":     func(p *proven) { p.Proof = []hash{{}} },
		"an entry dropped": func(p *proven) { p.Entries, p.Transactions = p.Entries[1:], nil },
		"too few votes":    func(p *proven) { p.Certificate.Votes = p.Certificate.Votes[1:] },
		"a vote twice":     func(p *proven) { p.Certificate.Votes[0] = p.Certificate.Votes[1] },
		"another view":     func(p *proven) { p.Certificate.View++ },
	} {
		p := page()
		if forge(p); valid(p) {
			t.Errorf("%s is accepted", name)
		}
	}
}

func testNetwork(t *testing.T) (*network, []ed25519.PrivateKey) {
	t.Helper()
	var draft network
	var keys []ed25519.PrivateKey
	for i := range byte(5) {
		keys = append(keys, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{i}, ed25519.SeedSize)))
		draft.Operators = append(draft.Operators, operator{Key: hash(keys[i].Public().(ed25519.PublicKey))})
	}
	draft.Params = map[string]uint32{}
	text, _ := json.Marshal(draft)
	g, err := parseNetwork(text)
	if err != nil {
		t.Fatal(err)
	}
	return g, keys
}

func TestALateRefusalExcusesOnlyWhatHadExpiredWhenItWasRead(t *testing.T) {
	expiry := time.Now().Add(-time.Minute).Truncate(time.Millisecond)
	early, late := expiry.Add(-time.Millisecond), expiry.Add(time.Millisecond)
	tx := &sent{valid: true, at: early, frame: &frame{read: []time.Time{early, late, late, late}}}
	big.PutUint64(tx.id[:], uint64(expiry.UnixMilli())<<16)
	r := newRecord(&network{n: 4}, nil, newVerdict())
	r.byID[tx.id] = []*sent{tx}
	for operator, code := range []string{"expired", "expired", "not_held"} {
		r.refused(door{operator, 0}, tx.id, code)
	}
	for operator, want := range []bool{true, false, false, true} { // the last never answers
		if got := r.received(tx, operator, time.Now()); got != want {
			t.Errorf("operator %d counts as having received it: %t", operator, got)
		}
	}
}
