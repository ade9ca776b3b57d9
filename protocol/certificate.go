package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Result is the state of the feed after a block.
type Result struct {
	Height uint64 `json:"height"`
	// Size is the number of positions so far, and Root the root of their tree.
	Size uint64 `json:"size"`
	Root Hash   `json:"root"`
	// Batches is the number of batches so far.
	Batches uint64 `json:"batches"`
	// Time is the block's agreed time.
	Time Stamp `json:"time"`
	// Floor is zero unless the ordering rule's valve was open in this block. It
	// is then the smallest lead that the rule respected when one lane disagreed.
	Floor Stamp `json:"floor"`
	// Checkpoint is the hash of the block's checkpoint. In a block that takes no
	// checkpoint, it holds the settled time and 24 zero bytes: see Settled.
	Checkpoint Hash `json:"checkpoint"`
}

// Commit is what operators vote for to make a block and its result final.
type Commit struct {
	View   uint64 `json:"view"`
	Block  Hash   `json:"block"`
	Result Result `json:"result"`
}

// Certificate is a Commit with the votes of a quorum.
type Certificate struct {
	Commit
	Votes []Vote `json:"votes"`
}

// Sizes of the binary forms.
const (
	ResultSize = 5*8 + 2*len(Hash{})
	CommitSize = 8 + len(Hash{}) + ResultSize
	voteSize   = 1 + len(Signature{})
)

// Append appends r's binary form to b.
func (r Result) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, r.Height)
	b = binary.BigEndian.AppendUint64(b, r.Size)
	b = append(b, r.Root[:]...)
	b = binary.BigEndian.AppendUint64(b, r.Batches)
	b = binary.BigEndian.AppendUint64(b, uint64(r.Time))
	b = binary.BigEndian.AppendUint64(b, uint64(r.Floor))
	return append(b, r.Checkpoint[:]...)
}

// Result reads what Result.Append wrote.
func (r *Reader) Result() Result {
	return Result{
		Height: r.Uint64(), Size: r.Uint64(), Root: r.Hash(), Batches: r.Uint64(),
		Time: Stamp(r.Uint64()), Floor: Stamp(r.Uint64()), Checkpoint: r.Hash(),
	}
}

// Append appends c's binary form to b.
func (c Commit) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, c.View)
	return c.Result.Append(append(b, c.Block[:]...))
}

// Commit reads what Commit.Append wrote.
func (r *Reader) Commit() Commit {
	return Commit{View: r.Uint64(), Block: r.Hash(), Result: r.Result()}
}

// Message returns the bytes that a vote with PurposeCommit signs.
func (c Commit) Message() []byte { return c.Append(make([]byte, 0, CommitSize)) }

// AppendVotes appends a count and at most MaxOperators votes to b.
func AppendVotes(b []byte, votes []Vote) []byte {
	b = append(slices.Grow(b, 1+len(votes)*voteSize), byte(len(votes)))
	for i := range votes {
		b = append(append(b, byte(votes[i].Operator)), votes[i].Signature[:]...)
	}
	return b
}

// Votes reads what AppendVotes wrote.
func (r *Reader) Votes() []Vote {
	votes := make([]Vote, r.Fit(uint64(r.Uint8()), voteSize, MaxOperators))
	for i := range votes {
		votes[i] = Vote{Operator: int(r.Uint8()), Signature: r.Signature()}
	}
	return votes
}

// Append appends c's binary form to b.
func (c *Certificate) Append(b []byte) []byte { return AppendVotes(c.Commit.Append(b), c.Votes) }

// Certificate reads what Certificate.Append wrote. It does not verify it.
func (r *Reader) Certificate() *Certificate {
	return &Certificate{Commit: r.Commit(), Votes: r.Votes()}
}

// DecodeCertificate reads a certificate that fills b. It does not verify it.
func DecodeCertificate(b []byte) (*Certificate, error) {
	return decode(b, "certificate", (*Reader).Certificate)
}

// Verify checks that a quorum of the committee of c's view signed c. If g has yet
// to learn that committee, it fails with ErrUnknownCommittee.
func (c *Certificate) Verify(g *Genesis) error {
	if err := c.verify(g); err != nil {
		return fmt.Errorf("certificate of height %d: %w", c.Result.Height, err)
	}
	return nil
}

func (c *Certificate) verify(g *Genesis) error {
	committee, err := g.AtView(c.View)
	if err != nil {
		return err
	}
	// Refuse anything past the committee's last block, so that stolen old keys
	// cannot extend the feed.
	if next, err := g.At(committee.Term() + 1); err == nil {
		if seam := next.Seam().Result; c.Result.Height > seam.Height || c.Result.Size > seam.Size {
			return fmt.Errorf("the committee of epoch %d ended at height %d and size %d", committee.Epoch, seam.Height, seam.Size)
		} else if !c.Result.mayLeadTo(&seam) {
			return fmt.Errorf("its result cannot lead to the one with which epoch %d ended", committee.Epoch)
		}
	}
	return committee.VerifyQuorum(PurposeCommit, c.Message(), c.Votes)
}

// mayLeadTo reports whether r, which has no greater height or size than end, can be in one history with it.
func (r *Result) mayLeadTo(end *Result) bool {
	if r.Height == end.Height {
		return *r == *end
	}
	return r.Time <= end.Time && r.Batches <= end.Batches && (r.Size < end.Size || r.Root == end.Root)
}
