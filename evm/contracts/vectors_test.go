package contracts

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"tidewater/protocol"
)

var vectors = readJSON[struct {
	Genesis      *protocol.Genesis
	Transactions []struct{ Transaction protocol.Tx }
	Signatures   []struct {
		Name        string
		Transaction protocol.Tx
		Valid       bool
	}
	Receipts        []*protocol.Receipt
	InvalidReceipts []struct {
		Name    string
		Receipt *protocol.Receipt
	} `json:"invalid_receipts"`
	Epochs struct {
		Genesis     *protocol.Genesis
		Handovers   []*protocol.Handover
		Receipts    []*protocol.Receipt
		Forged      *protocol.Handover
		PastTheSeam *protocol.Receipt `json:"past_the_seam"`
	}
}]("../../protocol/testdata/vectors.json")

var bundles = readJSON[struct {
	Entries    []protocol.Entry
	Receipt    *protocol.Receipt
	CallProofs []struct {
		Name, Verdict string
		Bytes         *protocol.CallProof
		Positions     [1]uint64
	} `json:"call_proofs"`
}]("../../protocol/testdata/bundles.json")

func foundAlone(r *protocol.Receipt) *protocol.Found {
	return &protocol.Found{Receipt: r, Transaction: vectors.Transactions[r.Entry.Position].Transaction}
}

func foundInBundle(vector int) *protocol.Found {
	c := bundles.CallProofs[vector]
	path := protocol.NewSpan(protocol.Edge{}, protocol.Leaves(bundles.Entries)).Path(c.Positions[0])
	return &protocol.Found{Call: c.Bytes, Receipt: &protocol.Receipt{Entry: bundles.Entries[c.Positions[0]], Path: path, Certificate: bundles.Receipt.Certificate}}
}

// expectFields compares a struct that the contract returned with the values of its fields.
func expectFields(t *testing.T, returned any, fields ...any) {
	t.Helper()
	if got, want := fmt.Sprintf("%d", returned), fmt.Sprintf("%d", fields); got[1:len(got)-1] != want[1:len(want)-1] {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestReceiptVectors(t *testing.T) {
	v := deploy(t, vectors.Genesis)
	if got := must(v.call("network"))[0]; got != [32]byte(vectors.Genesis.Network()) {
		t.Errorf("the network is %x", got)
	}
	for _, receipt := range append(vectors.Receipts, bundles.Receipt) {
		e, c, r := receipt.Entry, receipt.Certificate, receipt.Certificate.Result
		expectFields(t, v.expect(t, VerifyReceipt(receipt), accepted)[0], e.Position, e.Batch, e.Time, e.ID, e.Ref)
		expectFields(t, v.expect(t, VerifyCertificate(c), accepted)[0],
			vectors.Genesis.Epoch, c.View, c.Block, r.Height, r.Size, r.Root, r.Batches, r.Time, r.Floor, r.Checkpoint)
	}
	for _, c := range vectors.InvalidReceipts {
		if reason(v.invoke(VerifyReceipt(c.Receipt))) == accepted {
			t.Errorf("%s: accepted", c.Name)
		}
	}
}

func TestBodyVectorsOfBothFormats(t *testing.T) {
	v := deploy(t, vectors.Genesis)
	expectBody := func(f *protocol.Found) {
		expectFields(t, v.expect(t, VerifyCall(f), accepted)[1], f.Body().Account, f.Body().Nonce, f.Body().Payload)
	}
	for i, r := range vectors.Receipts {
		expectBody(foundAlone(r))
		other := foundAlone(vectors.Receipts[(i+1)%len(vectors.Receipts)])
		other.Receipt = r
		v.expect(t, VerifyCall(other), "the body is not the entry's")
	}
	for i, c := range bundles.CallProofs {
		if c.Verdict == "valid" {
			expectBody(foundInBundle(i))
		} else if reason(v.invoke(VerifyCall(foundInBundle(i)))) == accepted {
			t.Errorf("%s: accepted", c.Name)
		}
	}
}

func TestHandoverVectors(t *testing.T) {
	e := vectors.Epochs
	v := deploy(t, e.Genesis)
	v.expect(t, VerifyReceipt(e.PastTheSeam), accepted)
	v.expect(t, HandOver(e.Handovers[1]), "the handover is not for the next epoch")
	v.expect(t, HandOver(&protocol.Handover{Committee: e.Forged.Committee, Block: e.Handovers[0].Block, Certificate: e.Handovers[0].Certificate}),
		"the certificate does not name this committee")
	for i, h := range e.Handovers {
		v.expect(t, VerifyReceipt(e.Receipts[i+1]), "the committee is unknown: call handOver first")
		v.expect(t, HandOver(h), accepted)
		v.expect(t, HandOver(e.Forged), "the handover is not for the next epoch")
		v.expect(t, VerifyReceipt(e.PastTheSeam), "the committee had already handed over")
		for _, r := range e.Receipts[:i+2] {
			v.expect(t, VerifyReceipt(r), accepted)
		}
	}
}

// FuzzInputs changes one input of a valid invocation. Every byte is signed or hashed, so the contract
// must refuse with a reason, unless only a certificate's votes have changed places.
func FuzzInputs(f *testing.F) {
	feed, lineage := deploy(f, vectors.Genesis), deploy(f, vectors.Epochs.Genesis)
	alone, bundled, handover := foundAlone(vectors.Receipts[0]), foundInBundle(3), vectors.Epochs.Handovers[0]
	targets := []struct {
		on           *verifier
		valid        Invocation
		input, votes int
	}{
		{feed, VerifyCall(alone), 0, 0},
		{feed, VerifyCall(alone), 1, len(alone.Receipt.Certificate.Votes)},
		{feed, VerifyCall(alone), 2, 0},
		{feed, VerifyCall(bundled), 2, 0},
		{lineage, HandOver(handover), 0, len(handover.Certificate.Votes)},
	}
	for i, target := range targets {
		valid := []byte(target.valid.Inputs[target.input])
		f.Add(uint(i), valid)
		f.Add(uint(i), append(slices.Clone(valid), 0))
		for at := len(valid) - 1; at >= 0; at -= 31 {
			changed := slices.Clone(valid)
			changed[at] ^= 0x80
			f.Add(uint(i), changed)
			f.Add(uint(i), valid[:at])
		}
	}
	f.Fuzz(func(t *testing.T, which uint, input []byte) {
		target := targets[which%uint(len(targets))]
		valid := target.valid.Inputs[target.input]
		sorted := func(b []byte) []byte {
			start := len(b) - 65*target.votes
			return slices.Concat(b[:start], slices.Concat(slices.SortedFunc(slices.Chunk(b[start:], 65), slices.Compare)...))
		}
		same := len(input) == len(valid) && slices.Equal(sorted(input), sorted(valid))
		v, inputs := *target.on, slices.Clone(target.valid.Inputs)
		v.state, inputs[target.input] = v.state.Copy(), input
		if got := reason(v.invoke(Invocation{target.valid.Method, inputs})); (got == accepted) != same {
			t.Fatalf("got %q", got)
		}
	})
}

func TestALookupWithTwoBodiesIsNotEncoded(t *testing.T) {
	found := foundInBundle(3)
	found.Transaction = foundAlone(vectors.Receipts[0]).Transaction
	if got, err := Encode(must(json.Marshal(found))); err == nil {
		t.Fatalf("got %v", got)
	}
}

func FuzzEncode(f *testing.F) {
	lineage, receipt := vectors.Epochs.Genesis.Keeping(nil), vectors.Receipts[0]
	must(lineage, lineage.Learn(vectors.Epochs.Handovers...))
	last := HandOver(vectors.Epochs.Handovers[1])
	for value, want := range map[any]Invocation{
		lineage: last, vectors.Epochs.Handovers[1]: last,
		receipt: VerifyReceipt(receipt), receipt.Certificate: VerifyCertificate(receipt.Certificate),
		foundAlone(receipt): VerifyCall(foundAlone(receipt)), foundInBundle(3): VerifyCall(foundInBundle(3)),
	} {
		text := must(json.Marshal(value))
		if got := must(Encode(text)); fmt.Sprint(got[len(got)-1]) != fmt.Sprint(want) {
			f.Errorf("%s gives %v", text, got)
		}
		f.Add(text)
	}
	f.Add([]byte(`{"committee":{},"certificate":{},"Certificate":null}`))
	f.Add([]byte(`{"transaction":"","receipt":{"version":1}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if got, err := Encode(text); (err == nil) == (len(got) == 0) {
			t.Fatalf("got %v and %v", got, err)
		}
	})
}
