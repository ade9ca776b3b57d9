package protocol

import (
	"encoding/json"
	"errors"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/knownbug"
)

// lineage plays every committee of a network.
type lineage struct {
	*Genesis
	keys map[PublicKey]*PrivateKey
}

func newLineage() *lineage {
	l := &lineage{keys: map[PublicKey]*PrivateKey{}}
	draft := Genesis{Name: "lineage", Epoch: 7}
	for seat := range 5 {
		draft.Operators = append(draft.Operators, Operator{Name: string(rune('a' + seat)), Key: l.key(0, seat), PeerAddress: "old:1", ClientURL: "http://old"})
	}
	l.Genesis = must(NewGenesis(draft))
	return l
}

func (l *lineage) key(batch, seat int) PublicKey {
	key := KeyFromSeed([32]byte{0xe0, byte(batch), byte(seat)})
	l.keys[key.Public()] = key
	return key.Public()
}

// rotation gives every seat a new key.
func (l *lineage) rotation(batch int) Committee {
	next := l.Latest().Successor()
	for seat := range next.Operators {
		next.Operators[seat].Key = l.key(batch, seat)
	}
	return next
}

func (l *lineage) certify(term int, commit Commit) *Certificate {
	committee, c := must(l.At(term)), &Certificate{Commit: commit}
	c.View += committee.FirstView()
	for seat := range committee.Quorum() {
		c.Votes = append(c.Votes, Vote{seat, committee.Sign(l.keys[committee.Operators[seat].Key], PurposeCommit, c.Message())})
	}
	return c
}

// handover has the committee before next hand over to it, after 100 blocks and 1,000 positions in each term.
func (l *lineage) handover(next Committee) *Handover {
	term := next.Epoch - l.Epoch
	h := &Handover{Committee: next, Block: Hash{0x5e, byte(term)}}
	h.Certificate = l.certify(int(term-1), Commit{View: 3, Block: SeamHash(h.Block, &next), Result: Result{Height: 100 * term, Size: 1000 * term, Time: Stamp(term)}})
	return h
}

func (l *lineage) succeed(next Committee) *Handover {
	h := l.handover(next)
	if err := l.Learn(h); err != nil {
		panic(err)
	}
	return h
}

func mustFail(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("want an error that says %q, got %v", cause, err)
	}
}

func TestCertificatesOfEveryEpochVerifyFromTheGenesis(t *testing.T) {
	l := newLineage()
	reader := l.Keeping(nil)
	first, second := l.succeed(l.rotation(1)), l.succeed(l.rotation(2))
	certificates := []*Certificate{l.certify(0, Commit{}), l.certify(1, Commit{}), l.certify(2, Commit{})}
	if err := certificates[1].Verify(reader); !errors.Is(err, ErrUnknownCommittee) {
		t.Errorf("before the handover: %v", err)
	}
	if err := reader.Learn(second); !errors.Is(err, ErrUnknownCommittee) {
		t.Errorf("across a gap: %v", err)
	}
	if err := reader.Learn(first, second, first); err != nil {
		t.Fatal(err)
	}
	for _, g := range []*Genesis{reader, reader.Latest(), must(ParseGenesis(must(json.Marshal(reader))))} {
		for term, c := range certificates {
			if err := c.Verify(g); err != nil || g.Network() != l.Network() || g.Latest().Epoch != 9 {
				t.Errorf("term %d: %v", term, err)
			}
		}
	}
	// The same keys, in a view of the next committee.
	stale := &Certificate{Commit: certificates[1].Commit}
	for seat, o := range l.Operators {
		stale.Votes = append(stale.Votes, Vote{seat, must(l.At(1)).Sign(l.keys[o.Key], PurposeCommit, stale.Message())})
	}
	mustFail(t, stale.Verify(reader), "does not match")
}

func TestTrapRetiredKeysMisleadOnlyAReaderThatHasNotPinned(t *testing.T) {
	l := newLineage()
	naive, forged := l.Keeping(nil), l.handover(l.rotation(9))
	l.succeed(l.rotation(1))
	pinned := must(ParseGenesis(must(json.Marshal(l.Genesis))))
	longer := l.certify(0, Commit{Result: Result{Height: 50, Size: 1001}})
	if err := errors.Join(longer.Verify(naive), naive.Learn(forged)); err != nil {
		t.Errorf("the docs say that a bare genesis cannot tell: %v", err)
	}
	mustFail(t, pinned.Learn(forged), "another committee")
	mustFail(t, longer.Verify(pinned), "ended at height 100 and size 1000")
	mustFail(t, l.certify(0, Commit{Result: Result{Height: 101}}).Verify(pinned), "ended at height")
	if err := l.Handovers()[0].Certificate.Verify(pinned); err != nil {
		t.Errorf("at the seam's own height: %v", err)
	}
}

func TestAHandoverBindsAllOfItsCommittee(t *testing.T) {
	l := newLineage()
	for name, spoil := range map[string]func(*Handover){
		"key":            func(h *Handover) { h.Committee.Operators[0].Key = l.key(5, 0) },
		"address":        func(h *Handover) { h.Committee.Operators[0].ClientURL = "http://thief" },
		"leaders":        func(h *Handover) { slices.Reverse(h.Committee.Leaders) },
		"wrapped leader": func(h *Handover) { h.Committee.Leaders[0] += 256 },
		"hold":           func(h *Handover) { h.Committee.Params.Hold -= Millisecond },
		"block":          func(h *Handover) { h.Block[5]++ },
		"view":           func(h *Handover) { h.Certificate.View++ },
		"short quorum":   func(h *Handover) { h.Certificate.Votes = h.Certificate.Votes[1:] },
		"no certificate": func(h *Handover) { h.Certificate = nil },
		"network":        func(h *Handover) { h.Committee.Network[0]++ },
		"epoch":          func(h *Handover) { h.Committee.Epoch = 0 },
	} {
		h := l.handover(l.rotation(1))
		if spoil(h); l.Learn(h) == nil {
			t.Fatalf("a handover with another %s is believed", name)
		}
	}
	h := l.handover(l.rotation(1))
	if in := NewReader(h.Append(nil)); !reflect.DeepEqual(in.Handover(), h) || in.Finish() != nil {
		t.Error("the binary form does not read back")
	}
}

func TestWhatACommitteeMayChange(t *testing.T) {
	l := newLineage()
	l.succeed(l.rotation(1))
	replace := func(c *Committee, seat int) {
		c.Operators[seat] = Operator{Name: "new", Key: l.key(2, seat), ClientURL: "http://new"}
	}
	for cause, spoil := range map[string]func(*Committee){
		"must keep 5":          func(c *Committee) { c.Operators = c.Operators[1:] },
		"may replace 1":        func(c *Committee) { replace(c, 0); replace(c, 1) },
		"served in epoch 7":    func(c *Committee) { c.Operators[0].Key = l.Operators[0].Key },
		"served in epoch 8":    func(c *Committee) { c.Operators[0].Name = "new" },
		"needs a new key":      func(c *Committee) { c.Operators[0], c.Operators[1].Key = c.Operators[1], c.Operators[0].Key },
		"not a usable":         func(c *Committee) { c.Operators[0].Key = PublicKey{} },
		"not printable":        func(c *Committee) { c.Operators[0].ClientURL = "\x1b[2J" },
		"leaders must list":    func(c *Committee) { c.Leaders = nil },
		"deadline_ms must":     func(c *Committee) { c.Params.Hold = Second },
		"cannot change":        func(c *Committee) { c.Params.MaxPayload++ },
		"has not learned":      func(c *Committee) { c.Epoch++ },
		"may follow the genes": func(c *Committee) { c.Epoch = 1 << 63 },
	} {
		next := l.Latest().Successor()
		spoil(&next)
		mustFail(t, next.Validate(l.Genesis), cause)
	}
	next := l.Latest().Successor()
	replace(&next, 3)
	l.succeed(next)
	latest := l.Latest()
	if o := latest.Operators[3]; o.PeerAddress != "old:1" || o.ClientURL != "http://new" || latest.KeyTerm(3) != 2 || latest.KeyTerm(2) != 1 {
		t.Errorf("seat 3 is %+v since term %d", o, latest.KeyTerm(3))
	}
}

func TestAChangeNeedsAQuorumOfTheCommitteeBeforeIt(t *testing.T) {
	l := newLineage()
	l.succeed(l.rotation(1))
	change := &Change{Committee: l.rotation(2)}
	_, err := change.Committee.Approve(l.Genesis, l.keys[l.Operators[0].Key])
	mustFail(t, err, "not an operator's in epoch 8")
	for _, o := range l.Latest().Operators[:l.Quorum()] {
		mustFail(t, change.Verify(l.Genesis), "where a quorum is 4")
		change.Approvals = append(change.Approvals, must(change.Committee.Approve(l.Genesis, l.keys[o.Key])))
	}
	if err := NewReader(change.Append(nil)).Change().Verify(l.Genesis); err != nil {
		t.Error(err)
	}
	change.Committee.Params.Tick *= 2
	mustFail(t, change.Verify(l.Genesis), "does not match")
}

func TestAHandoverThatCannotBeKeptIsNotBelieved(t *testing.T) {
	l := newLineage()
	g := l.Keeping(func(*Handover) error { return errors.New("the disk is full") })
	if mustFail(t, g.Learn(l.handover(l.rotation(1))), "the disk is full"); g.Latest() != g {
		t.Error("it is believed")
	}
}

func TestTheLargestHandoverIsWithinItsLimit(t *testing.T) {
	text := strings.Repeat("x", maxText)
	h := Handover{Certificate: &Certificate{Votes: make([]Vote, MaxOperators)},
		Committee: Committee{Operators: slices.Repeat([]Operator{{text, PublicKey{}, text, text}}, MaxOperators), Leaders: make([]int, MaxOperators)}}
	if size := len(h.Append(nil)); size > MaxChangeBytes {
		t.Errorf("it has %d bytes", size)
	}
}

// epochVectors are a network with two handovers: all keys rotate, and then an operator is replaced.
type epochVectors struct {
	Genesis   *Genesis    `json:"genesis"`
	Handovers []*Handover `json:"handovers"`
	// Hashes are the committees'. Receipts has one from each epoch.
	Hashes   []Hash    `json:"hashes"`
	Receipts []Receipt `json:"receipts"`
	// Forged is signed by the first keys. It and PastTheSeam fail once Handovers are known.
	Forged      *Handover `json:"forged"`
	PastTheSeam Receipt   `json:"past_the_seam"`
	// Each of Contradictions is within the seam's height and size, and cannot have come before it.
	Contradictions []Receipt `json:"contradictions"`
	// Nevers are of an ID that expired before the first seam, as judged with all of Handovers.
	Nevers []judgedNever `json:"nevers"`
}

func makeEpochVectors() epochVectors {
	l := newLineage()
	v := epochVectors{Genesis: l.Keeping(nil), Forged: l.handover(l.rotation(9))}
	l.succeed(l.rotation(1))
	next := l.Latest().Successor()
	next.Operators[3], next.Params.Hold = Operator{"né", l.key(2, 3), "new:1", "http://new"}, 250*Millisecond
	slices.Reverse(next.Leaders)
	l.succeed(next)
	v.Handovers = l.Handovers()
	for _, h := range v.Handovers {
		v.Hashes = append(v.Hashes, h.Committee.Hash())
	}
	receipt := func(term int, height uint64) Receipt {
		entry := Entry{ID: ID{byte(term)}}
		return Receipt{Entry: entry, Path: []Hash{}, Certificate: l.certify(term, Commit{Result: Result{Height: height, Size: 1, Root: entry.Leaf()}})}
	}
	v.Receipts, v.PastTheSeam = []Receipt{receipt(0, 99), receipt(1, 150), receipt(2, 250)}, receipt(0, 101)
	for _, result := range []Result{{Height: 100, Size: 1}, {Height: 99, Size: 1000}, {Height: 99, Size: 1, Time: 2}, {Height: 99, Size: 1, Batches: 1}} {
		tree := NewSpan(Edge{}, slices.Repeat([]Hash{new(Entry).Leaf()}, int(result.Size)))
		result.Root = tree.Root()
		v.Contradictions = append(v.Contradictions, Receipt{Path: tree.Path(0), Certificate: l.certify(0, Commit{Result: result})})
	}
	v.Nevers = []judgedNever{
		{"saved before its keys were retired", true, *l.deny(0, ID{}, 0, 1)},
		{"saved before one of its keys was retired", true, *l.deny(1, ID{}, 2, 3)},
		{"f+1 keys that are still in use, beside a retired one", true, *l.deny(1, ID{}, 1, 2, 3)},
		{"the latest committee", true, *l.deny(2, ID{}, 2, 3)},
	}
	return v
}

func TestRetiredKeysCannotContradictAHandover(t *testing.T) {
	v := makeEpochVectors()
	if err := v.Genesis.Learn(v.Handovers...); err != nil {
		t.Fatal(err)
	}
	for _, receipt := range v.Contradictions {
		mustFail(t, receipt.Verify(v.Genesis), "cannot lead to")
	}
	for _, judged := range v.Nevers {
		if err := judged.Proof.Verify(v.Genesis); (err == nil) != judged.Valid {
			t.Errorf("%s: %v", judged.Name, err)
		}
	}
}

// A saved receipt has no path to the seam's root, so offline this one looks the same.
func TestRetiredKeysCannotForgeAnEarlierBlock(t *testing.T) {
	l := newLineage()
	l.succeed(l.rotation(1))
	var seen error
	if l.certify(0, Commit{Result: Result{Height: 1, Size: 1, Root: Hash{1}}}).Verify(l.Genesis) == nil {
		seen = errors.New("a root that the seam does not extend is believed")
	}
	knownbug.Always(t, seen)
}

// A saved proof of never looks the same.
func TestRetiredKeysCannotDenyACallOfTheirOwnEpoch(t *testing.T) {
	l := newLineage()
	l.succeed(l.rotation(0))
	l.succeed(l.rotation(1))
	var seen error
	if l.deny(0, ID{}, 0, 1).Verify(l.Genesis) == nil {
		seen = errors.New("f+1 retired keys are believed")
	}
	knownbug.Always(t, seen)
}

func TestPastEpochsPinNoTablesOfTheirKeys(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const epochs = 100
	l, before := newLineage(), live()
	vote := func(term int) {
		c := l.certify(term, Commit{})
		for _, vote := range c.Votes {
			if !must(l.At(term)).Verify(vote.Operator, PurposeCommit, c.Message(), vote.Signature) {
				t.Fatalf("a vote of term %d does not verify", term)
			}
		}
	}
	for epoch := range epochs {
		vote(epoch)
		l.succeed(l.rotation(epoch + 1))
	}
	if each := (live() - before) / epochs / l.N(); each > 2<<10 {
		t.Errorf("each key of each epoch holds %d bytes", each)
	}
	vote(0)
}

func FuzzHandover(f *testing.F) {
	l := newLineage()
	f.Add(l.handover(l.rotation(1)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		in := NewReader(data)
		if h := in.Handover(); in.Finish() == nil {
			if !slices.Equal(h.Append(nil), data) {
				t.Error("two binary forms give one handover")
			}
			_ = l.Keeping(nil).Learn(h)
			_ = h.Committee.Validate(l.Genesis)
		}
	})
}

func TestAnEditedHandoverSaysHowToMove(t *testing.T) {
	l := newLineage()
	next := l.rotation(1)
	next.Operators[4].PeerAddress = "new:1"
	l.succeed(next)
	_, err := ParseGenesis([]byte(strings.Replace(string(must(l.MarshalJSON())), `"new:1"`, `"newer:1"`, 1)))
	mustFail(t, err, "tidewater committee propose")
}
