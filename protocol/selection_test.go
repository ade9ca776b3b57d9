package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// selectable is a page of both formats, and what it says.
type selectable struct {
	page  *Proven
	calls []Selected
}

// newSelectable makes about count calls from a position on. account may replace a signer's key, since an index checks no signature.
func newSelectable(random *rand.Rand, network Hash, from uint64, count int, account func() PublicKey) selectable {
	var bodies Bodies
	page := new(Proven)
	payload := func() []byte { return []byte{0, byte(random.IntN(3)), 7, 7}[:random.IntN(5)] }
	for batch := uint64(0); len(page.Entries) < count; batch++ {
		calls := make([]UnsignedCall, random.IntN(4))
		for i := range calls {
			calls[i] = UnsignedCall{operatorKey(random.IntN(3)), random.Uint64(), payload()}
		}
		unit, at := Unit(must(SignTx(network, operatorKey(random.IntN(3)), random.Uint64(), Second, payload()))), 10
		if len(calls) > 0 {
			unit, at = Unit(must(SignBundle(network, Second, ID{}, calls))), BundleHeaderSize
		}
		id, ref := unit.Names(network)
		if account != nil {
			*(*PublicKey)(unit[at:]) = account()
		}
		for i := range unit.Calls() {
			page.Entries = append(page.Entries, Entry{Position: from + uint64(len(page.Entries)), Batch: batch, Time: Second + Stamp(batch), ID: id.Call(i), Ref: ref})
			if len(calls) > 0 {
				bodies.AddCall(unit.Bundle(), i)
			} else {
				bodies.AddTx(unit.Tx())
			}
		}
	}
	page.Txs, page.Calls = bodies.Txs, bodies.Calls
	s := selectable{page: page}
	for entry, call := range page.All() {
		s.calls = append(s.calls, Selected{entry, call})
	}
	return s
}

func (f selectable) index(from, to uint64) *SectionIndex {
	var b SectionBuilder
	b.Reset(from)
	b.Add(f.page, (from+to)/2)
	b.Add(f.page, to)
	b.Finish()
	return b.Index()
}

// proves reports whether a selection is exactly what s selects from a position up to its Next.
func (f selectable) proves(got *Selection, s Selector, from uint64) bool {
	want := slices.DeleteFunc(slices.Clone(f.calls), func(c Selected) bool {
		return !s.Matches(&c.Call) || c.Entry.Position < from || c.Entry.Position >= got.Next
	})
	dated := got.Next == from || got.Next <= f.page.End() && got.Time == f.page.Entries[got.Next-1-f.page.Start()].Time
	return dated && (len(want)+len(got.Calls) == 0 || reflect.DeepEqual(want, got.Calls))
}

func (l *lineage) sectionVotes(x *SectionIndex, term int, seats ...int) (votes []SectionVote) {
	committee := must(l.At(term))
	for _, seat := range seats {
		votes = append(votes, committee.SignSection(seat, l.keys[committee.Operators[seat].Key], &x.Section))
	}
	return votes
}

func answerOf(excerpts ...[]byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(excerpts))), bytes.Join(excerpts, nil)...)
}

// plainRoot follows docs/wire-format.md, and shares no sorting with the builder.
func plainRoot(x *SectionIndex, calls []Selected) Hash {
	records := [][]byte{{0}, {3}}
	for offset, call := range calls {
		sum := sha256.Sum256(append([]byte{3}, x.call(offset)...))
		tail := append([]byte{byte(offset >> 8), byte(offset)}, sum[:]...)
		if records = append(records, slices.Concat([]byte{1}, call.Account[:], tail)); len(call.Payload) >= 2 {
			records = append(records, slices.Concat([]byte{2}, call.Payload[:2], tail))
		}
	}
	slices.SortFunc(records, bytes.Compare)
	var leaves []Hash
	for leaf := range slices.Chunk(records, 8) {
		leaves = append(leaves, sha256.Sum256(append([]byte{4}, bytes.Join(leaf, nil)...)))
	}
	return NewSpan(Edge{}, leaves).Root()
}

// A rival may choose a key that begins as its victim's does.
func TestTrapAccountsThatShareAPrefixAreSelectedApart(t *testing.T) {
	l, random := newLineage(), rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, 2, 7, 70, 1500} {
		f := newSelectable(random, l.Network(), 1<<40, count, func() (key PublicKey) {
			key[random.IntN(len(key))] = byte(random.IntN(3))
			return key
		})
		x := f.index(f.page.Start(), f.page.End())
		if x.Root != plainRoot(x, f.calls) {
			t.Fatalf("%d calls have the wrong root", count)
		}
		votes, selectors := l.sectionVotes(x, 0, 1, 4), []Selector{ByTopic(0), ByTopic(2), ByTopic(math.MaxUint16), ByAccount(PublicKey{31: 9}), ByAccount(PublicKey{})}
		for range 5 {
			selectors = append(selectors, ByAccount(f.calls[random.IntN(len(f.calls))].Account))
		}
		for _, s := range selectors {
			for from := x.From + random.Uint64N(x.To-x.From); from < x.To; {
				excerpt, next := x.AppendExcerpt(nil, s, from, votes, random.IntN(20*count))
				got := must(OpenSelection(l.Genesis, answerOf(excerpt), s, from))
				if got.Next != next || next <= from || !f.proves(got, s, from) || x.Has(s, from) != (len(got.Calls) > 0) {
					t.Fatalf("%v from %d of %d calls gave %+v", s, from, count, got)
				}
				from = next
			}
		}
	}
}

func TestNoRunOfRecordsProvesAFalseSelection(t *testing.T) {
	l := newLineage()
	f := newSelectable(rand.New(rand.NewPCG(3, 4)), l.Network(), 100, 12, nil)
	x := f.index(100, f.page.End())
	votes, accepted := l.sectionVotes(x, 0, 0, 1), 0
	for _, s := range []Selector{ByTopic(0), ByTopic(2), ByTopic(9), ByAccount(operatorKey(1).Public()), ByAccount(PublicKey{})} {
		for _, from := range []uint64{99, 100, 106, x.To - 1, x.To} {
			for low := 1; low < x.records(); low++ {
				for high := low; high < x.records(); high++ {
					if got, err := OpenSelection(l.Genesis, answerOf(x.appendRun(nil, votes, low, high)), s, from); err == nil {
						if accepted++; got.Next <= from || !f.proves(got, s, from) {
							t.Fatalf("records %d to %d prove %+v for %v from %d", low, high, got, s, from)
						}
					}
				}
			}
		}
	}
	if accepted < 15 {
		t.Fatalf("only %d runs proved anything", accepted)
	}
}

func TestASectionEndsAtItsLimits(t *testing.T) {
	network := sampleGenesis(5).Network()
	for payload, want := range map[int]uint64{0: MaxSectionCalls, MaxPayload: MaxSectionBytes / MaxPayload} {
		tx := must(SignTx(network, operatorKey(0), 0, Second, make([]byte, payload)))
		page := &Proven{Entries: make([]Entry, MaxSectionCalls+1), Txs: slices.Repeat([]Tx{tx}, MaxSectionCalls+1)}
		var b SectionBuilder
		if b.Add(page, MaxSectionCalls+1); !b.Full() || b.Finish().To != want {
			t.Errorf("payloads of %d bytes end a section at %d, not %d", payload, b.End(), want)
		}
	}
}

func TestTrapRetiredKeysSignNoSection(t *testing.T) {
	v := makeSelectionVectors()
	for _, c := range v.Cases {
		_, err := OpenSelection(v.Genesis, c.Answer, c.selector(), c.From)
		if retired := c.Name == "a retired key"; retired != (CodeOf(err) == CodeBehind) {
			t.Errorf("%s: %v", c.Name, err)
		}
	}
	first := v.Cases[0]
	if _, err := OpenSelection(newLineage().Genesis, first.Answer, first.selector(), first.From); !errors.Is(err, ErrUnknownCommittee) {
		t.Errorf("a reader without the handover got %v", err)
	}
}

func FuzzSelection(f *testing.F) {
	v := makeSelectionVectors()
	for _, c := range v.Cases {
		f.Add([]byte(c.Answer), c.From)
	}
	f.Fuzz(func(t *testing.T, answer []byte, from uint64) {
		for _, s := range []Selector{{}, ByTopic(1), ByAccount(operatorKey(1).Public())} {
			if got, err := OpenSelection(v.Genesis, answer, s, from); err == nil && !v.feed.proves(got, s, from) {
				t.Fatalf("%v from %d gave %+v", s, from, got)
			}
		}
	})
}
