package protocol

import (
	"errors"
	"reflect"
	"testing"
)

const neverVectorsPath = "testdata/never.json"

// neverVectors is read by every client's tests. Its network is that of vectors.json.
type neverVectors struct {
	// Frames are the statements of the first proof.
	Frames []hexBytes    `json:"frames"`
	Proofs []judgedNever `json:"proofs"`
}

type judgedNever struct {
	Name  string     `json:"name"`
	Valid bool       `json:"valid"`
	Proof NeverProof `json:"proof"`
}

func makeNeverVectors() *neverVectors {
	g, id := sampleGenesis(5), makeBundleVectors().Bundles[1].Calls[0].ID
	alone := g.SignNevers(0, operatorKey(0), [][]ID{{id}})[0]
	others := g.SignNevers(3, operatorKey(3), [][]ID{{{1}}, {{2}}, {{3}}, {{4}, id}, {{5}}})
	changed := func(name string, change func(*Never)) judgedNever {
		n := others[3]
		change(&n)
		return judgedNever{name, false, NeverProof{id, []*Never{&alone, &n}}}
	}
	return &neverVectors{
		Frames: []hexBytes{alone.AppendFrame(nil), others[3].AppendFrame(nil)},
		Proofs: []judgedNever{
			{"f+1 statements", true, NeverProof{id, []*Never{&alone, &others[3]}}},
			{"none", false, NeverProof{id, []*Never{}}},
			{"f statements", false, NeverProof{id, []*Never{&alone}}},
			{"one operator twice", false, NeverProof{id, []*Never{&alone, &alone}}},
			{"a statement of other IDs", false, NeverProof{id, []*Never{&alone, &others[2]}}},
			changed("an ID put in", func(n *Never) { *n = others[2]; n.IDs = []ID{{3}, id} }),
			changed("another operator's name", func(n *Never) { n.Operator = 2 }),
			changed("an operator that is none", func(n *Never) { n.Operator = 5 }),
			changed("another epoch", func(n *Never) { n.Epoch++ }),
			changed("another index", func(n *Never) { n.Index = 2 }),
			changed("an index past the lists", func(n *Never) { n.Index = 11 }),
			changed("no lists", func(n *Never) { n.Lists = 0 }),
			changed("a short path", func(n *Never) { n.Path = n.Path[:2] }),
		},
	}
}

func TestTheNeverVectorsVerifyAsLabelled(t *testing.T) {
	v := makeNeverVectors()
	for _, judged := range v.Proofs {
		if err := judged.Proof.Verify(sampleGenesis(5)); (err == nil) != judged.Valid {
			t.Errorf("%s: %v", judged.Name, err)
		}
	}
	for i, frame := range v.Frames {
		if got := must(new(StreamDecoder).Decode(frame)); !reflect.DeepEqual(got, v.Proofs[0].Proof.Statements[i]) {
			t.Errorf("frame %d decodes as %+v", i, got)
		}
	}
}

func (l *lineage) deny(term int, id ID, seats ...int) *NeverProof {
	committee, proof := must(l.At(term)), &NeverProof{ID: id}
	for _, seat := range seats {
		proof.Statements = append(proof.Statements, &committee.SignNevers(seat, l.keys[committee.Operators[seat].Key], [][]ID{{id}})[0])
	}
	return proof
}

func TestTrapRetiredKeysCannotDenyALaterCall(t *testing.T) {
	l := newLineage()
	reader := l.Keeping(nil)
	id := ID{5: 1} // it expires after the seam
	l.succeed(l.rotation(1))
	old, current := l.deny(0, id, 0, 1), l.deny(1, id, 0, 1)
	if err := errors.Join(old.Verify(reader), current.Verify(l.Genesis)); err != nil {
		t.Fatal(err)
	}
	if err := current.Verify(reader); !errors.Is(err, ErrUnknownCommittee) {
		t.Fatalf("a reader without the handover got %v", err)
	}
	mustFail(t, old.Verify(l.Genesis), "ended before the ID expired")
	current.Statements[1] = old.Statements[1]
	mustFail(t, current.Verify(l.Genesis), "not of this ID in epoch 8")
}
