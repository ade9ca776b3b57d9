package history

import (
	"errors"
	"fmt"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// CheckChain checks that b follows parent, with exactly the segments between
// their cuts.
func (b Block) CheckChain(g *protocol.Genesis, parent *consensus.Block) error {
	height := b.Block.Height
	if height > parent.Height+1 {
		return fmt.Errorf("the reports lack blocks %d to %d", parent.Height+1, height-1)
	}
	committee, err := committeeOf(g, b.Block)
	if err != nil {
		return fmt.Errorf("block %d in the reports: %w", height, err)
	}
	if height != parent.Height+1 || b.Block.Parent != parent.Hash() {
		return fmt.Errorf("block %d in the reports does not follow block %d", height, parent.Height)
	}
	for i, segments := range b.Segments {
		if len(segments) > 0 && segments[0].Height < lane.LeastHeight(committee, i) {
			return fmt.Errorf("block %d in the reports, lane %d: segment %d is of a retired key", height, i, segments[0].Height)
		}
		if err := checkLane(g, parent.Cut[i], b.Block.Cut[i], segments); err != nil {
			return fmt.Errorf("block %d in the reports, lane %d: %w", height, i, err)
		}
	}
	return b.CheckEvidence(g)
}

// committeeOf returns the committee that a block's view names, if the block lies between that one's seams.
func committeeOf(g *protocol.Genesis, b *consensus.Block) (*protocol.Genesis, error) {
	committee, err := g.AtView(b.View)
	if err != nil {
		return nil, err
	}
	next, _ := g.At(committee.Term() + 1)
	if began := committee.Seam(); began != nil && b.Height <= began.Result.Height || next != nil && b.Height > next.Seam().Result.Height {
		return nil, fmt.Errorf("its height is not of epoch %d, and its view is", committee.Epoch)
	}
	return committee, nil
}

// checkLane follows a lane from one tip to the next. The hashes then bind every
// segment to the new tip, so a restart must come first: nothing would bind the
// segments before it.
func checkLane(g *protocol.Genesis, from, to consensus.Tip, segments []*lane.Segment) error {
	for i, s := range segments {
		if s.Height <= from.Height || s.Parent != from.Hash && (i > 0 || !s.Restarts()) {
			return fmt.Errorf("segment %d does not follow segment %d", s.Height, from.Height)
		}
		if !s.Verify(g) {
			return fmt.Errorf("segment %d is not signed by its operator", s.Height)
		}
		from = consensus.Tip{Height: s.Height, Hash: s.Hash}
	}
	if from.Hash != to.Hash {
		return errors.New("the segments do not end at the block's tip")
	}
	return nil
}

// CheckEvidence checks b's forks, and its certificate if it has one.
func (b Block) CheckEvidence(g *protocol.Genesis) error {
	for _, fork := range b.Forks {
		if err := fork.Verify(g); err != nil {
			return fmt.Errorf("false evidence in the reports: %w", err)
		}
	}
	if b.Certificate == nil {
		return nil
	}
	if b.Certificate.Block != b.Block.Hash() {
		return fmt.Errorf("block %d in the reports has the certificate of another block", b.Block.Height)
	}
	if err := b.Certificate.Verify(g); err != nil {
		return fmt.Errorf("the certificate of block %d in the reports: %w", b.Block.Height, err)
	}
	return nil
}
