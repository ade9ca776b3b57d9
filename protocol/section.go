package protocol

import (
	"encoding/binary"
	"fmt"
)

const (
	// SectionsPath is where a node serves operators' signatures of a section.
	SectionsPath = "/v1/sections"
	// MaxSectionCalls and MaxSectionBytes bound a section. Its last call may take it past the bytes.
	MaxSectionCalls = 1 << 16
	MaxSectionBytes = 16 << 20
	// MaxSectionHops is the most nodes that may pass on a request for signatures.
	MaxSectionHops = 8
)

// SectionCall returns the path and query that ask for signatures of the positions [from, to). It may be passed on hops times.
func SectionCall(from, to uint64, hops int) string {
	return fmt.Sprintf("%s?from=%d&to=%d&hops=%d", SectionsPath, from, to, hops)
}

// Section stands for the calls at the positions [From, To), sorted by account and by topic.
// It depends only on the final feed, so one honest operator's signature proves it.
type Section struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Time is that of its last entry.
	Time Stamp `json:"time"`
	// Root is that of a tree of so many Leaves.
	Leaves uint32 `json:"leaves"`
	Root   Hash   `json:"root"`
}

func (s *Section) appendHead(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.From), s.To)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(s.Time)), s.Leaves)
}

func (s *Section) message() []byte { return append(s.appendHead(nil), s.Root[:]...) }

// SectionVote is one operator's signature of a Section.
type SectionVote struct {
	Epoch uint64 `json:"epoch"`
	Vote
}

// SignedSection is the answer at SectionsPath.
type SignedSection struct {
	Section
	Votes []SectionVote `json:"votes"`
}

// SignSection signs a section of the final feed. key must be the operator's key in g's epoch.
func (g *Genesis) SignSection(operator int, key *PrivateKey, s *Section) SectionVote {
	return SectionVote{g.Epoch, Vote{operator, g.Sign(key, PurposeSection, s.message())}}
}

// Verify checks that v signs s, with a key of the latest committee that g knows. That committee
// signs all history, so no retired key counts. If g has yet to learn v's committee, it fails with ErrUnknownCommittee.
func (v *SectionVote) Verify(g *Genesis, s *Section) error {
	committee, err := g.atEpoch(v.Epoch)
	switch {
	case err != nil:
		return err
	case !committee.Verify(v.Operator, PurposeSection, s.message(), v.Signature):
		return fmt.Errorf("operator %d did not sign this account of positions %d to %d", v.Operator, s.From, s.To-1)
	case g.retired(v.Operator, v.Epoch):
		return Errorf(CodeBehind, "operator %d's key of epoch %d is retired", v.Operator, v.Epoch)
	}
	return nil
}

// Verify checks that s has exactly f+1 votes, which are valid and of different operators.
func (s *SignedSection) Verify(g *Genesis) error {
	operators := map[int]bool{}
	for _, vote := range s.Votes {
		operators[vote.Operator] = true
	}
	if len(s.Votes) != g.F()+1 || len(operators) != len(s.Votes) {
		return fmt.Errorf("a section needs one vote each from %d operators", g.F()+1)
	}
	for i := range s.Votes {
		if err := s.Votes[i].Verify(g, &s.Section); err != nil {
			return err
		}
	}
	return nil
}
