package protocol

import (
	"errors"
	"fmt"
	"math/bits"
)

// Retired keys can sign any tree that is smaller than their epoch's last. So a reader has a node show that the tree begins
// the seam's. The receipts of a few later positions do that, since a path holds the edge of the tree before its entry.

var errPrefix = errors.New("retired keys signed it, and its tree does not begin the one with which their epoch ended")

// Prefix is a certificate's claim that the tree of Result begins that of Seam.
type Prefix struct{ Result, Seam *Result }

// Doubted returns what a certificate has yet to prove besides its votes, if it is Forgeable.
func (c *Certificate) Doubted(g *Genesis) (_ Prefix, doubted bool) {
	next, err := g.At(TermOfView(c.View) + 1)
	if err != nil {
		return Prefix{}, false
	}
	seam := &next.Seam().Result
	return Prefix{&c.Result, seam}, 0 < c.Result.Size && c.Result.Size < seam.Size && c.Forgeable(g)
}

// Forgeable reports whether so many of its votes are by retired keys that they and f faulty operators could have
// forged it. A seam's result is proved by its handover.
func (c *Certificate) Forgeable(g *Genesis) bool {
	next, err := g.At(TermOfView(c.View) + 1)
	if err != nil || c.Result == next.Seam().Result {
		return false
	}
	faulty := g.F()
	for _, vote := range c.Votes {
		if vote.Operator < g.N() && g.retired(vote.Operator, next.Epoch-1) {
			faulty++
		}
	}
	return faulty >= 2*g.Quorum()-g.N()
}

// peakEnd returns where the peak that holds the last position of p.Result ends, in a tree of at least that size.
func (p Prefix) peakEnd(size uint64) uint64 {
	below := bits.Len64(size^(p.Result.Size-1)) - 1
	return size >> below << below
}

// Positions returns those whose receipts Verify needs. They fall, and none is in p.Result.
func (p Prefix) Positions() (positions []uint64) {
	for end := p.Seam.Size; end > p.Result.Size; end = p.peakEnd(end - 1) {
		positions = append(positions, end-1)
	}
	return positions
}

// Step takes the receipt of the first of Positions. If that leads to the root of p.Seam, it puts the smaller tree that this proves in its place.
func (p *Prefix) Step(receipt *Receipt) error {
	position := p.Seam.Size - 1
	if receipt == nil || receipt.Entry.Position != position {
		return fmt.Errorf("the receipt of position %d is missing", position)
	}
	proven, err := receipt.Proven()
	if err != nil {
		return err
	}
	before, err := proven.Before()
	if err != nil {
		return err
	}
	after := before
	if after.Append(receipt.Entry.Leaf()); after.Root() != p.Seam.Root {
		return fmt.Errorf("the receipt of position %d does not lead to the root with which its epoch ended", position)
	}
	end := p.peakEnd(position)
	p.Seam = &Result{Size: end, Root: Edge{end, before.peaks[:bits.OnesCount64(end)]}.Root()}
	return nil
}

// Verify takes a receipt for each of Positions. Their certificates need not be true.
func (p Prefix) Verify(receipts []*Receipt) error {
	for i := range p.Positions() {
		var receipt *Receipt
		if i < len(receipts) {
			receipt = receipts[i]
		}
		if err := p.Step(receipt); err != nil {
			return err
		}
	}
	if p.Seam.Root != p.Result.Root {
		return errPrefix
	}
	return nil
}
