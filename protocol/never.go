package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// NeverPath, followed by a slash and an ID, is where a node serves its statements of that ID.
	NeverPath = "/v1/never"
	// MaxNeverIDs is the most IDs in one Never.
	MaxNeverIDs = 256
	// maxNeverPath is the length of a path among 2^32 lists.
	maxNeverPath = 32
)

// Never is one operator's signed statement that a list of IDs have no position,
// and can get none. The operator signs many lists at once, as the leaves of a
// Merkle tree. A Never carries one list and its path in that tree.
type Never struct {
	Epoch uint64 `json:"epoch"`
	Vote
	IDs []ID `json:"ids"`
	// The tree has Lists leaves, and IDs is leaf number Index. Path is its audit
	// path, from the leaf up.
	Index uint32 `json:"index"`
	Lists uint32 `json:"lists"`
	Path  []Hash `json:"path"`
}

// SignNevers returns a statement for each list, all under one signature. lists
// must not be empty, and each list must have 1 to MaxNeverIDs IDs. key must be
// the operator's key in g's epoch.
func (g *Genesis) SignNevers(operator int, key *PrivateKey, lists [][]ID) []Never {
	leaves := make([]Hash, len(lists))
	for i, ids := range lists {
		leaves[i] = neverLeaf(ids)
	}
	tree := NewSpan(Edge{}, leaves)
	root := tree.Root()
	vote := Vote{operator, g.Sign(key, PurposeNever, root[:])}
	nevers := make([]Never, len(lists))
	for i, ids := range lists {
		nevers[i] = Never{g.Epoch, vote, ids, uint32(i), uint32(len(lists)), tree.Path(uint64(i))}
	}
	return nevers
}

func neverLeaf(ids []ID) Hash { return hashJoined(tagNever[:], appendIDs(nil, ids)) }

// Verify checks that the operator signed n. If g has yet to learn its committee, it fails with ErrUnknownCommittee.
// One operator's word proves nothing: see NeverProof.
func (n *Never) Verify(g *Genesis) error {
	committee, err := g.atEpoch(n.Epoch)
	if err != nil {
		return err
	}
	root, fits := climb(neverLeaf(n.IDs), uint64(n.Index), uint64(n.Lists), n.Path)
	if !fits || !committee.Verify(n.Operator, PurposeNever, root[:], n.Signature) {
		return fmt.Errorf("operator %d did not sign the statement", n.Operator)
	}
	return nil
}

// Retired reports whether the key of a verified statement has left the latest committee that g knows.
// Nobody need guard such a key, so its statement counts in a saved proof, but not if a node gives it now.
func (n *Never) Retired(g *Genesis) bool { return g.retired(n.Operator, n.Epoch) }

// AppendFrame implements Frame.
func (n *Never) AppendFrame(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(KindNever)), n.Epoch)
	b = appendIDs(append(append(b, byte(n.Operator)), n.Signature[:]...), n.IDs)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, n.Index), n.Lists)
	return appendHashes(binary.BigEndian.AppendUint32(b, uint32(len(n.Path))), n.Path)
}

func (r *Reader) never() *Never {
	return &Never{
		Epoch: r.Uint64(), Vote: Vote{int(r.Uint8()), r.Signature()}, IDs: r.ids(MaxNeverIDs),
		Index: r.Uint32(), Lists: r.Uint32(), Path: r.hashes(r.Count(len(Hash{}), maxNeverPath)),
	}
}

// NeverProof proves to anyone who has the genesis that an ID has no position, and can get none.
// It has statements of f+1 operators of one committee, so one of them is honest.
type NeverProof struct {
	ID         ID       `json:"id"`
	Statements []*Never `json:"statements"`
}

// Verify checks each statement's signature, and that the statements are enough
// to prove that p.ID will never be ordered.
func (p *NeverProof) Verify(g *Genesis) error {
	if err := p.VerifyCount(g); err != nil {
		return err
	}
	for _, n := range p.Statements {
		if err := n.Verify(g); err != nil {
			return err
		}
	}
	return nil
}

// VerifyCount is Verify for a caller that has verified each statement already.
func (p *NeverProof) VerifyCount(g *Genesis) error {
	if len(p.Statements) == 0 || slices.Contains(p.Statements, nil) {
		return errors.New("the proof lacks a statement")
	}
	committee, err := g.atEpoch(p.Statements[0].Epoch)
	if err != nil {
		return err
	}
	operators := map[int]bool{}
	for _, n := range p.Statements {
		if n.Epoch != committee.Epoch || !slices.Contains(n.IDs, p.ID) {
			return fmt.Errorf("operator %d's statement is not of this ID in epoch %d", n.Operator, committee.Epoch)
		}
		operators[n.Operator] = true
	}
	if len(operators) <= committee.F() {
		return fmt.Errorf("statements of %d operators, where a proof needs %d", len(operators), committee.F()+1)
	}
	// A committee may deny only IDs that expired before its end, so that stolen
	// old keys cannot deny later calls.
	if next, err := g.At(committee.Term() + 1); err == nil && p.ID.UnitExpiry() >= next.Seam().Result.Time {
		return fmt.Errorf("the committee of epoch %d ended before the ID expired", committee.Epoch)
	}
	return nil
}
