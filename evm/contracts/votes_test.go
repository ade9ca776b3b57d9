package contracts

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/committeetest"
	"tidewater/internal/core/consensus"
	"tidewater/protocol"
)

func network(operators int) (_ *protocol.Genesis, keys []*protocol.PrivateKey) {
	draft := protocol.Genesis{Name: "example", Epoch: 1}
	for i := range operators {
		keys = append(keys, protocol.KeyFromSeed([32]byte{byte(i)}))
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("operator-", i), Key: keys[i].Public()})
	}
	return must(protocol.NewGenesis(draft)), keys
}

// voted returns a message with the vote of operator 1.
func voted(g *protocol.Genesis, key *protocol.PrivateKey, purpose protocol.Purpose, message []byte) []byte {
	return protocol.AppendVotes(message, []protocol.Vote{{Operator: 1, Signature: g.Sign(key, purpose, message)}})
}

func prepare(view, height uint64, block byte) []byte {
	return consensus.Name{Rank: consensus.Rank{View: view, Height: height}, Block: protocol.Hash{block}}.Message()
}

func commit(view, height uint64, block byte) []byte {
	return protocol.Commit{View: view, Block: protocol.Hash{block}, Result: protocol.Result{Height: height}}.Message()
}

func TestCertificatesNeedAQuorumOfDistinctValidVotes(t *testing.T) {
	g, keys := network(9)
	v, c := deploy(t, g), new(protocol.Certificate)
	for want, voters := range map[string][]int{
		accepted:                            {8, 0, 7, 1, 6, 2, 4},
		"the votes are fewer than a quorum": {8, 0, 7, 1, 6, 2},
		"an operator votes twice":           {8, 0, 7, 1, 6, 2, 8},
		"there is no such operator":         {8, 0, 7, 1, 6, 2, 9},
		"a signature does not match":        {8, 0, 7, 1, 6, 2, 4, 5},
	} {
		signers := append(slices.Clone(keys), keys[0])
		signers[5], c.Votes = keys[0], nil
		for _, voter := range voters {
			c.Votes = append(c.Votes, protocol.Vote{Operator: voter, Signature: g.Sign(signers[voter], protocol.PurposeCommit, c.Message())})
		}
		if v.expect(t, VerifyCertificate(c), want); (c.Verify(g) == nil) != (want == accepted) {
			t.Errorf("Go differs on %v", voters)
		}
	}
}

func TestARetiredCommitteeCanNeitherExtendTheFeedNorHandOver(t *testing.T) {
	g, retired := network(5)
	v := deploy(t, g)
	fresh := committeetest.Rotate(t, g, retired, protocol.Result{Height: 5, Size: 7})
	v.expect(t, HandOver(g.Handovers()[0]), accepted)
	const ended = "the committee had already handed over"
	for result, want := range map[protocol.Result]string{
		{Height: 5, Size: 7}: accepted, {Height: 4, Size: 7}: accepted, {Height: 6, Size: 7}: ended, {Height: 5, Size: 8}: ended,
		{Height: 5, Size: 6}: ended, {Height: 5, Size: 7, Floor: 1}: ended, {Height: 4, Size: 7, Root: protocol.Hash{1}}: ended,
		{Height: 4, Size: 6, Time: 1}: ended, {Height: 4, Size: 6, Batches: 1}: ended,
	} {
		v.expect(t, VerifyCertificate(committeetest.Certify(g, retired, protocol.Commit{Result: result})), want)
	}
	handOver := func(by *protocol.Genesis, keys []*protocol.PrivateKey, next protocol.Committee) Invocation {
		seam := protocol.Commit{View: by.FirstView(), Block: protocol.SeamHash(protocol.Hash{}, &next)}
		return HandOver(&protocol.Handover{Committee: next, Certificate: committeetest.Certify(by, keys, seam)})
	}
	next := g.Latest().Successor()
	foreign, smaller := next, next
	foreign.Network[0]++
	smaller.Operators = next.Operators[1:]
	v.expect(t, handOver(g, retired, next), "the certificate does not name this committee")
	v.expect(t, handOver(g.Latest(), retired, next), "a signature does not match")
	v.expect(t, handOver(g.Latest(), fresh, foreign), "the handover is for another network")
	v.expect(t, handOver(g.Latest(), fresh, smaller), "the handover changes the number of operators")
	v.expect(t, handOver(g.Latest(), fresh, next), accepted)
}

func TestACertifiedTransactionStillNeedsItsAccountsSignature(t *testing.T) {
	g, keys := network(5)
	tx := must(protocol.SignTx(g.Network(), keys[0], 1, protocol.Second, nil))
	forged := slices.Clone(tx)
	forged[len(forged)-2]++
	var entry protocol.Entry
	entry.ID, entry.Ref = forged.Names(g.Network())
	c := committeetest.Certify(g, keys, protocol.Commit{Result: protocol.Result{Size: 1, Root: entry.Leaf()}})
	v, receipt := deploy(t, g), &protocol.Receipt{Entry: entry, Certificate: c}
	v.expect(t, VerifyCall(&protocol.Found{Receipt: receipt, Transaction: forged}), "a signature does not match")
	v.expect(t, VerifyCall(&protocol.Found{Receipt: receipt, Transaction: tx}), "the body is not the entry's")
}

func TestWhichPairsOfVotesAreFaults(t *testing.T) {
	g, keys := network(5)
	v := deploy(t, g)
	// A handover must not hide a fault, even one above its height.
	committeetest.Rotate(t, g, keys, protocol.Result{})
	v.expect(t, HandOver(g.Handovers()[0]), accepted)
	for _, kind := range []struct {
		method  string
		purpose protocol.Purpose
		message func(view, height uint64, block byte) []byte
	}{{"verifyDoublePrepare", protocol.PurposePrepare, prepare}, {"verifyDoubleCommit", protocol.PurposeCommit, commit}} {
		vote := func(view, height uint64, block byte) []byte {
			return voted(g, keys[1], kind.purpose, kind.message(view, height, block))
		}
		for i, c := range []struct {
			operator uint8
			other    []byte
			want     string
		}{
			{1, vote(3, 9, 'b'), accepted},
			{1, vote(3, 9, 'a'), "the votes agree"},
			{1, vote(4, 9, 'b'), "the votes are for different views"},
			{1, vote(3, 8, 'b'), "the votes are for different heights"},
			{2, vote(3, 9, 'b'), "the operator's vote is missing"},
			{1, vote(3, 9, 'b')[:100], "the input is cut short"},
			{1, voted(g, keys[2], kind.purpose, kind.message(3, 9, 'b')), "a signature does not match"},
			{1, voted(g, keys[1], protocol.PurposeTimeout, kind.message(3, 9, 'b')), "a signature does not match"},
			{1, voted(g.Latest(), keys[1], kind.purpose, kind.message(3, 9, 'b')), "a signature does not match"},
			{1, voted(vectors.Genesis, keys[1], kind.purpose, kind.message(3, 9, 'b')), "a signature does not match"},
		} {
			for _, pair := range [][2][]byte{{vote(3, 9, 'a'), c.other}, {c.other, vote(3, 9, 'a')}} {
				out, err := v.call(kind.method, c.operator, pair[0], pair[1])
				if reason(out, err) != c.want || err == nil && !slices.Equal(out, []any{g.Epoch, [32]byte(keys[1].Public())}) {
					t.Errorf("%s, case %d: got %x and %v, want %q", kind.method, i, out, err, c.want)
				}
			}
		}
	}
	// Whole certificates serve too, and so do two results for one block.
	a, b := committeetest.Certify(g, keys, protocol.Commit{}), committeetest.Certify(g, keys, protocol.Commit{Result: protocol.Result{Size: 1}})
	if out := must(v.call("verifyDoubleCommit", uint8(3), a.Append(nil), b.Append(nil))); out[1] != [32]byte(keys[3].Public()) {
		t.Errorf("it blames %x", out[1])
	}
}

func FuzzOneVoteProvesNoFault(f *testing.F) {
	g, keys := network(5)
	v := deploy(f, g)
	prepared, committed := voted(g, keys[1], protocol.PurposePrepare, prepare(3, 9, 'a')), voted(g, keys[1], protocol.PurposeCommit, commit(3, 9, 'a'))
	f.Add(prepared)
	f.Add(committed)
	f.Fuzz(func(t *testing.T, other []byte) {
		if reason(v.call("verifyDoublePrepare", uint8(1), prepared, other)) == accepted || reason(v.call("verifyDoubleCommit", uint8(1), other, committed)) == accepted {
			t.Fatal("accepted")
		}
	})
}

func FuzzConstructor(f *testing.F) {
	valid := vectors.Genesis.AppendIdentity(nil)
	for _, genesis := range [][]byte{nil, valid, valid[:len(valid)-1], append(slices.Clone(valid), 0)} {
		f.Add(genesis)
	}
	f.Fuzz(func(t *testing.T, genesis []byte) {
		v, err := construct(t, genesis)
		if works := err == nil && reason(v.invoke(VerifyReceipt(vectors.Receipts[0]))) == accepted; works != slices.Equal(genesis, valid) {
			t.Fatalf("the constructor says %v, and the receipt's verdict is %v", err, works)
		}
	})
}

// With -v this prints the gas of whole transactions, for 21 operators and a feed of 2^40 positions.
func TestGas(t *testing.T) {
	g, keys := network(21)
	v := deploy(t, g)
	t.Log("constructor", v.gas, "for", v.state.GetCodeSize(*v.address), "bytes of code")
	receipt, tx := new(protocol.Receipt), must(protocol.SignTx(g.Network(), keys[0], 1, protocol.Second, []byte("buy 10 at 99")))
	receipt.Entry.ID, receipt.Entry.Ref = tx.Names(g.Network())
	result := protocol.Result{Size: 1 << 40, Root: receipt.Entry.Leaf()}
	for range 40 {
		receipt.Path = append(receipt.Path, result.Root)
		result.Root = sha256.Sum256(slices.Concat([]byte{1}, result.Root[:], result.Root[:]))
	}
	receipt.Certificate = committeetest.Certify(g, keys, protocol.Commit{Result: result})
	committeetest.Rotate(t, g, keys, result)
	for _, i := range []Invocation{VerifyCertificate(receipt.Certificate), VerifyReceipt(receipt),
		VerifyCall(&protocol.Found{Receipt: receipt, Transaction: tx}), HandOver(g.Handovers()[0])} {
		if v.expect(t, i, accepted); i.Method == "verifyCertificate" && v.gas >= 5_000_000 {
			t.Error("a certificate takes 5 million gas or more")
		}
		t.Log(i.Method, v.gas)
	}
	must(v.call("verifyEntry", []byte(VerifyReceipt(receipt).Inputs[0]), result.Size, result.Root))
	t.Log("verifyEntry", v.gas)
	must(v.call("verifyDoubleCommit", uint8(1), voted(g, keys[1], protocol.PurposeCommit, commit(0, 0, 'a')), receipt.Certificate.Append(nil)))
	t.Log("verifyDoubleCommit", v.gas)
}

func TestTheLargestCommitteesHandOverWithinTheCapOnGas(t *testing.T) {
	for _, operators := range []int{93, 125} { // The first leaves the most votes to its last transaction.
		g, keys := network(operators)
		v := deploy(t, g)
		committeetest.Rotate(t, g, keys, protocol.Result{Height: 1})
		for _, i := range Deploy(g)[1:] {
			v.expect(t, i, accepted)
			t.Log(operators, i.Method, v.gas)
		}
		if epoch := must(v.call("epoch"))[0]; epoch != g.Epoch+1 {
			t.Errorf("%d operators are in epoch %v", operators, epoch)
		}
	}
}

func TestARecordedVoteCountsOnlyForItsCommitAndItsVoter(t *testing.T) {
	g, keys := network(5)
	v, good := deploy(t, g), committeetest.Certify(g, keys, protocol.Commit{})
	record := func(c protocol.Certificate, want string) {
		v.expect(t, Invocation{"recordVotes", VerifyCertificate(&c).Inputs}, want)
	}
	const mismatch = "a signature does not match"
	forged := protocol.Certificate{Commit: good.Commit, Votes: slices.Clone(good.Votes)}
	forged.Votes[0].Signature = forged.Votes[1].Signature
	record(forged, mismatch)
	record(protocol.Certificate{Commit: good.Commit, Votes: good.Votes[1:]}, accepted)
	v.expect(t, VerifyCertificate(&forged), mismatch)
	record(*good, accepted)
	v.expect(t, VerifyCertificate(good), accepted)
	good.Result.Size++
	v.expect(t, VerifyCertificate(good), mismatch)
}
