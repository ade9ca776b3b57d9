package bls

import (
	"fmt"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"tidewater/protocol"
)

// network has both kinds of key for every operator, and everyone's vote for a commit.
type network struct {
	*Committee
	commit  protocol.Commit
	members []Member
	keys    []*PrivateKey
	votes   []Signature
	edKeys  []*protocol.PrivateKey
	edVotes []protocol.Vote
}

func newNetwork(t testing.TB, name string, size int) *network {
	n := &network{commit: protocol.Commit{View: 3, Block: protocol.Hash{1}, Result: protocol.Result{Height: 7, Size: 1 << 30}}}
	draft := protocol.Genesis{Name: name}
	for i := range size {
		seed := [32]byte{byte(i)}
		n.keys, n.edKeys = append(n.keys, KeyFromSeed(seed)), append(n.edKeys, protocol.KeyFromSeed(seed))
		n.members = append(n.members, n.keys[i].Member())
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: n.edKeys[i].Public()})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		t.Fatal(err)
	}
	if n.Committee, err = NewCommittee(g, n.members); err != nil {
		t.Fatal(err)
	}
	for i := range size {
		n.votes = append(n.votes, n.NewTally(n.commit).Sign(n.keys[i]))
		n.edVotes = append(n.edVotes, protocol.Vote{Operator: i, Signature: g.Sign(n.edKeys[i], protocol.PurposeCommit, n.commit.Message())})
	}
	return n
}

// certify is operator 0's work in a tick: it votes, and adds the others' votes in turn.
func (n *network) certify(t testing.TB, votes []Signature) *Certificate {
	tally := n.NewTally(n.commit)
	tally.Add(0, tally.Sign(n.keys[0]))
	for operator := 1; operator < len(votes); operator++ {
		if c := tally.Add(operator, votes[operator]); c != nil {
			return c
		}
	}
	t.Fatal("no certificate")
	return nil
}

func (n *network) check(encoded []byte) error {
	c, err := n.Decode(encoded)
	if err != nil {
		return err
	}
	return n.Verify(c)
}

func TestACertificateVerifiesOnlyWholeAndInItsOwnNetwork(t *testing.T) {
	n := newNetwork(t, "one", 5)
	encoded := n.certify(t, n.votes).Append(nil)
	if err := n.check(encoded); err != nil {
		t.Fatal(err)
	}
	if newNetwork(t, "two", 5).check(encoded) == nil || n.check(append(slices.Clone(encoded), 0)) == nil {
		t.Error("it passes in another network, or with a byte too many")
	}
	for i := range encoded {
		damaged := slices.Clone(encoded)
		damaged[i] ^= 0x80 >> (i % 8)
		if n.check(damaged) == nil || n.check(encoded[:i]) == nil {
			t.Errorf("it passes when changed or cut at byte %d", i)
		}
	}
}

func TestTooFewSignersMakeNoCertificate(t *testing.T) {
	n := newNetwork(t, "one", 5)
	tally := n.NewTally(n.commit)
	for _, operator := range []int{0, 1, 2, 2, 0} {
		if tally.Add(operator, n.votes[operator]) != nil || tally.Add(5, n.votes[3]) != nil {
			t.Fatal("a repeated vote, or a stranger's, counted")
		}
	}
	if n.Verify(tally.sum()) == nil {
		t.Error("three of five are a quorum")
	}
}

func TestBadVotesAreLeftOut(t *testing.T) {
	n := newNetwork(t, "one", 9)
	n.votes[1], n.votes[2] = n.votes[3], Signature{0xff}
	if c := n.certify(t, n.votes); n.Verify(c) != nil || c.Signers.has(1) || c.Signers.has(2) {
		t.Errorf("signers %08b: %v", c.Signers, n.Verify(c))
	}
}

func TestAKeyNeedsItsOwnProof(t *testing.T) {
	n := newNetwork(t, "one", 5)
	var rogue curve.G2Affine // with which its maker alone could sign for operators 0 and 4
	rogue.Sub(&n.Committee.keys[4], &n.Committee.keys[0])
	key := rogue.Bytes()
	for name, member := range map[string]Member{
		"rogue":    {key, n.keys[4].sign(hash(tagPossession, key[:]))},
		"copied":   n.members[0],
		"identity": {new(curve.G2Affine).Bytes(), new(curve.G1Affine).Bytes()},
		"a vote":   {n.members[4].Key, n.keys[4].sign(hash(tagVote, n.members[4].Key[:]))},
	} {
		if _, err := NewCommittee(n.genesis, append(n.members[:4:4], member)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// BenchmarkCertificates times an operator's tick and a client's check, both ways.
// A receipt is one entry of a feed of 2^30, with its path and certificate.
func BenchmarkCertificates(b *testing.B) {
	for _, size := range []int{21, 101} {
		n := newNetwork(b, "one", size)
		g := n.genesis
		list := &protocol.Certificate{Commit: n.commit, Votes: n.edVotes[:g.Quorum()]}
		listed, summed := list.Append(nil), n.certify(b, n.votes).Append(nil)
		proven := protocol.Proven{Certificate: list, Entries: make([]protocol.Entry, 1), Proof: make([]protocol.Hash, 30)}
		rest := len(proven.Append(nil)) - len(listed)
		spoiled := slices.Clone(n.votes)
		spoiled[1] = spoiled[2]

		run := func(name string, certificate []byte, work func(b *testing.B) error) {
			b.Run(fmt.Sprintf("n=%d/%s", size, name), func(b *testing.B) {
				for b.Loop() {
					if err := work(b); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(len(certificate)), "B/certificate")
				b.ReportMetric(float64(rest+len(certificate)), "B/receipt")
			})
		}
		run("ed25519/operator", listed, func(*testing.B) error {
			g.Sign(n.edKeys[0], protocol.PurposeCommit, n.commit.Message())
			for _, vote := range list.Votes[1:] {
				if !g.Verify(vote.Operator, protocol.PurposeCommit, n.commit.Message(), vote.Signature) {
					return fmt.Errorf("the vote of operator %d is bad", vote.Operator)
				}
			}
			return nil
		})
		run("ed25519/client", listed, func(*testing.B) error {
			c, err := protocol.DecodeCertificate(listed)
			if err != nil {
				return err
			}
			return c.Verify(g)
		})
		run("bls/operator", summed, func(b *testing.B) error { n.certify(b, n.votes); return nil })
		run("bls/operator-with-a-liar", summed, func(b *testing.B) error { n.certify(b, spoiled); return nil })
		run("bls/client", summed, func(*testing.B) error { return n.check(summed) })
	}
}
