package protocol

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"slices"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the vectors in testdata")

const vectorsPath = "testdata/vectors.json"

// vectors is the file that every client's tests read. Bytes are hex.
type vectors struct {
	Genesis             *Genesis        `json:"genesis"`
	Network             Hash            `json:"network"`
	Transactions        []txVector      `json:"transactions"`
	InvalidTransactions []invalidTx     `json:"invalid_transactions"`
	Signatures          []signatureCase `json:"signatures"`
	// Leaves are those of the feed, and Roots[i] is the root of the first i.
	Leaves []Hash `json:"leaves"`
	Roots  []Hash `json:"roots"`
	// Statement is what the votes of the receipts' certificate sign.
	Statement       string           `json:"statement"`
	Receipts        []Receipt        `json:"receipts"`
	InvalidReceipts []invalidReceipt `json:"invalid_receipts"`
	ClientFrames    []frameVector    `json:"client_frames"`
	// ServerFrames are one stream, in order.
	ServerFrames []frameVector `json:"server_frames"`
	// AdvisedFrames follow the Hello on a stream that asked for advice.
	AdvisedFrames []frameVector `json:"advised_frames"`
	Tallies       []frameVector `json:"tallies"`
	InvalidAdvice []string      `json:"invalid_advice"`
	Codes         []codeVector  `json:"codes"`
	Epochs        epochVectors  `json:"epochs"`
}

type txVector struct {
	Seed        Hash      `json:"seed"`
	Account     PublicKey `json:"account"`
	Nonce       uint64    `json:"nonce,string"`
	Expiry      int64     `json:"expiry_ms"`
	Payload     string    `json:"payload"`
	Transaction Tx        `json:"transaction"`
	ID          ID        `json:"id"`
	Ref         Ref       `json:"ref"`
}

type invalidTx struct {
	Transaction Tx   `json:"transaction"`
	Code        Code `json:"code"`
}

type invalidReceipt struct {
	Name    string  `json:"name"`
	Receipt Receipt `json:"receipt"`
}

type frameVector struct {
	Kind   string `json:"kind"`
	Bytes  string `json:"bytes"`
	Fields any    `json:"fields"`
}

type codeVector struct {
	Number int  `json:"number"`
	Name   Code `json:"name"`
	Retry  bool `json:"retry"`
	Final  bool `json:"final"`
}

func makeVectors() *vectors {
	g := sampleGenesis(5)
	v := &vectors{Genesis: g, Network: g.Network(), Signatures: signatureCases(g.Network()), Epochs: makeEpochVectors()}
	var entries []Entry
	var txs []Tx
	const now = 1_800_000_000*Second + 1
	for i, size := range []int{0, 1, 5, 32, 72, 200, 600} {
		seed, payload := Hash{0xa0, byte(i)}, bytes.Repeat([]byte{byte(i)}, size)
		tx := must(SignTx(v.Network, KeyFromSeed(seed), -uint64(i%3)+uint64(i/3), now+Stamp(i)*1001*Millisecond, payload))
		id, ref := tx.Names(v.Network)
		v.Transactions = append(v.Transactions, txVector{seed, tx.Account(), tx.Nonce(), int64(tx.Expiry() / Millisecond), hex.EncodeToString(payload), tx, id, ref})
		entries, txs = append(entries, Entry{Position: uint64(i), Batch: uint64(i / 2), Time: now, ID: id, Ref: ref}), append(txs, tx)
	}
	changed := func(at int) Tx { return slices.Concat(txs[1][:at], Tx{txs[1][at] + 1}, txs[1][at+1:]) }
	v.InvalidTransactions = []invalidTx{
		{txs[1][:len(txs[1])-1], CodeMalformed}, {slices.Concat(txs[1], Tx{0}), CodeMalformed},
		{changed(txVersion), CodeUnsupportedVersion}, {changed(txScheme), CodeUnsupportedVersion},
		{changed(txNetwork), CodeWrongNetwork}, {changed(txPayload), CodeBadSignature},
	}
	v.Leaves = Leaves(entries)
	span := NewSpan(Edge{}, v.Leaves)
	for size := range span.End() + 1 {
		v.Roots = append(v.Roots, span.EdgeAt(size).Root())
	}
	certificate := certify(g, Commit{View: 2, Block: Hash{0xb1}, Result: Result{
		Height: 9, Size: span.Size(), Root: span.Root(), Batches: 4, Time: now, Floor: 5, Checkpoint: Hash{0xc1},
	}})
	v.Statement = hex.EncodeToString(g.statement(PurposeCommit, certificate.Message()))
	some := Proven{Certificate: certificate, Entries: []Entry{entries[1], entries[4], entries[6]}, Proof: span.Prove([]uint64{1, 4, 6})}
	v.Receipts = must(some.Receipts())
	v.addInvalidReceipts()
	v.ClientFrames = frameVectors(
		&Submit{Receipts: true, Txs: txs[:2]}, &Submit{Forward: true, Txs: txs[2:3]},
		&Watch{[]ID{entries[0].ID, entries[1].ID}}, &Follow{From: 1<<40 + 2})
	v.ServerFrames = frameVectors(
		&Hello{Version, v.Network}, &Head{9, 7, now, now + Second, true, false}, certificate, &Receipts{some},
		&Page{Proven{certificate, entries[1:4], txs[1:4], nil, span.ProveRange(1, 4)}},
		&Refusals{[]Refusal{{entries[0].ID, CodeBusy}, {entries[2].ID, CodeExpired}}}, CodePruned.Err())
	v.AdvisedFrames = frameVectors(&Head{9, 7, now, now + Second, true, true}, &Advice{1250.5}, &Advice{0.08}, &Advice{}, &Cutback{0.25, 1}, &Allowance{437.5}, &Allowance{})
	v.Tallies = frameVectors(&Tally{}, &Late{[]ID{entries[2].ID}}, &Tally{1<<32 + 5})
	// Minus one, minus infinity, not a number, too short and too long. Then cutbacks of two and of not a number.
	v.InvalidAdvice = []string{"87bf800000", "87ff800000", "877fc00000", "873f8000", "873f80000000", "8e0000000040000000", "8e7fc0000000000000"}
	for code := CodeMalformed; code.known(); code++ {
		v.Codes = append(v.Codes, codeVector{int(code), code, code.Retry(), code.Final()})
	}
	return v
}

func (v *vectors) addInvalidReceipts() {
	forge := func(name string, change func(*Receipt)) {
		r := v.Receipts[0]
		r.Path, r.Certificate = slices.Clone(r.Path), must(DecodeCertificate(r.Certificate.Append(nil)))
		change(&r)
		v.InvalidReceipts = append(v.InvalidReceipts, invalidReceipt{name, r})
	}
	forge("moved", func(r *Receipt) { r.Entry.Position-- })
	forge("short path", func(r *Receipt) { r.Path = r.Path[1:] })
	forge("long path", func(r *Receipt) { r.Path = append(r.Path, Hash{}) })
	forge("short quorum", func(r *Receipt) { r.Certificate.Votes = r.Certificate.Votes[1:] })
	forge("repeated vote", func(r *Receipt) { r.Certificate.Votes[0] = r.Certificate.Votes[1] })
	forge("changed result", func(r *Receipt) { r.Certificate.Result.Height++ })
}

func frameVectors(frames ...Frame) (list []frameVector) {
	for _, frame := range frames {
		list = append(list, frameVector{reflect.TypeOf(frame).Elem().Name(), hex.EncodeToString(frame.AppendFrame(nil)), frame})
	}
	return list
}

func TestFormatsMatchTheVectors(t *testing.T) {
	matchFile(t, vectorsPath, makeVectors())
	matchFile(t, bundleVectorsPath, makeBundleVectors())
	matchFile(t, neverVectorsPath, makeNeverVectors())
	matchFile(t, clockVectorsPath, makeClockVectors())
	matchFile(t, selectionVectorsPath, makeSelectionVectors())
	matchFile(t, settledVectorsPath, makeSettledVectors())
}

func matchFile(t *testing.T, path string, vectors any) {
	t.Helper()
	text := append(must(json.MarshalIndent(vectors, "", " ")), '\n')
	if *update {
		if err := os.WriteFile(path, text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(text, must(os.ReadFile(path))) {
		t.Fatal("a public format has changed: give it a new version, then run with -update")
	}
}

func TestTheVectorsVerifyAsLabelled(t *testing.T) {
	var v vectors
	if err := json.Unmarshal(must(os.ReadFile(vectorsPath)), &v); err != nil {
		t.Fatal(err)
	}
	judge := func(tx Tx) Code {
		if err := v.Genesis.ValidateTx(tx); err != nil || verdict(t, v.Network, tx) {
			return CodeOf(err)
		}
		return CodeBadSignature
	}
	for i, c := range v.Transactions {
		if id, ref := c.Transaction.Names(v.Network); judge(c.Transaction) != 0 || id != c.ID || ref != c.Ref || hex.EncodeToString(c.Transaction.Payload()) != c.Payload {
			t.Errorf("transaction %d", i)
		}
	}
	for _, c := range v.InvalidTransactions {
		if got := judge(c.Transaction); got != c.Code {
			t.Errorf("got %v, want %v", got, c.Code)
		}
	}
	for _, c := range v.Signatures {
		if verdict(t, v.Network, c.Transaction) != c.Valid {
			t.Errorf("%s is not %v", c.Name, c.Valid)
		}
	}
	for _, receipt := range v.Receipts {
		if err := receipt.Verify(v.Genesis); err != nil {
			t.Error(err)
		}
	}
	for _, c := range v.InvalidReceipts {
		if c.Receipt.Verify(v.Genesis) == nil {
			t.Errorf("%s passed", c.Name)
		}
	}
	made := makeVectors()
	for i, c := range v.ClientFrames {
		if got := must(DecodeClientFrame(must(hex.DecodeString(c.Bytes)))); !reflect.DeepEqual(got, made.ClientFrames[i].Fields) {
			t.Errorf("%s decodes as %v", c.Kind, got)
		}
	}
	var decoder StreamDecoder
	want := slices.Concat(made.ServerFrames, made.AdvisedFrames, made.Tallies)
	for i, c := range slices.Concat(v.ServerFrames, v.AdvisedFrames, v.Tallies) {
		if got := must(decoder.Decode(must(hex.DecodeString(c.Bytes)))); !reflect.DeepEqual(got, want[i].Fields) {
			t.Errorf("%s decodes as %v", c.Kind, got)
		}
	}
	for _, frame := range v.InvalidAdvice {
		if got, err := decoder.Decode(must(hex.DecodeString(frame))); CodeOf(err) != CodeMalformed {
			t.Errorf("%s decodes as %v, %v", frame, got, err)
		}
	}
}
