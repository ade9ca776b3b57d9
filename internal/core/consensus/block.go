package consensus

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/protocol"
)

// version is that of the messages, the records and the hashed form of a block.
const version = 1

const (
	blockTag        = "tidewater/block"
	tipSize         = 8 + len(protocol.Hash{}) + 8
	blockHeaderSize = 8 + 8 + len(protocol.Hash{}) + 1
	// nextFlag, in the count of tips, says that a change follows them.
	nextFlag = 128
)

// Tip names the last segment that a block takes from one lane.
type Tip struct {
	Height   uint64
	Hash     protocol.Hash
	Frontier protocol.Stamp
}

// Block is a cut across all lanes. It is never changed once made.
type Block struct {
	View, Height uint64
	Parent       protocol.Hash
	// Edition says by which rules the block is ordered. It is zero on a network that
	// began before blocks named them, until its operators approve one.
	Edition protocol.Edition
	// Cut has one tip for each operator.
	Cut []Tip
	// Next is nil unless the block is a seam, or the echo of one.
	Next *protocol.Change
}

// GenesisBlock returns the block at height 0 of a network of n operators.
func GenesisBlock(n int) *Block { return &Block{Cut: make([]Tip, n)} }

// Hash computes the block's name.
func (b *Block) Hash() protocol.Hash {
	if b.Next != nil {
		return protocol.SeamHash(b.sum(), &b.Next.Committee)
	}
	return b.sum()
}

func (b *Block) sum() protocol.Hash {
	buffer := make([]byte, 0, len(blockTag)+1+b.size())
	return sha256.Sum256(b.Append(append(append(buffer, blockTag...), version)))
}

// Watermark returns the (n-f)-th highest frontier of the cut.
func (b *Block) Watermark() protocol.Stamp {
	var buffer [protocol.MaxOperators]protocol.Stamp
	frontiers := buffer[:0]
	for i := range b.Cut {
		frontiers = append(frontiers, b.Cut[i].Frontier)
	}
	slices.Sort(frontiers)
	return frontiers[(len(frontiers)-1)/4]
}

// Rank returns the block's view and height.
func (b *Block) Rank() Rank { return Rank{b.View, b.Height} }

func (b *Block) size() int {
	size := blockHeaderSize + len(b.Cut)*tipSize
	if b.Edition != 0 {
		size += 2
	}
	if b.Next != nil {
		size += len(b.Next.Append(nil))
	}
	return size
}

// Append appends the block's binary form to out: view and height (8 bytes each), parent (32), the byte 128
// and the edition if it names one, n (1), each tip's height (8), hash (32) and frontier (8), and any change.
func (b *Block) Append(out []byte) []byte {
	out = append(b.Edition.Append(append(b.Rank().append(out), b.Parent[:]...)), byte(len(b.Cut)))
	count := len(out) - 1
	for i := range b.Cut {
		tip := &b.Cut[i]
		out = append(binary.BigEndian.AppendUint64(out, tip.Height), tip.Hash[:]...)
		out = binary.BigEndian.AppendUint64(out, uint64(tip.Frontier))
	}
	if b.Next != nil {
		out[count] |= nextFlag
		out = b.Next.Append(out)
	}
	return out
}

// ReadBlock reads what Block.Append wrote. The caller checks r for errors.
func ReadBlock(r *protocol.Reader) *Block {
	b := &Block{View: r.Uint64(), Height: r.Uint64(), Parent: r.Hash(), Edition: r.Edition()}
	count := r.Uint8()
	b.Cut = make([]Tip, r.Fit(uint64(count&^nextFlag), tipSize, protocol.MaxOperators))
	if len(b.Cut) < protocol.MinOperators {
		r.Fail(fmt.Errorf("a cut has %d tips", len(b.Cut)))
	}
	for i := range b.Cut {
		b.Cut[i] = Tip{Height: r.Uint64(), Hash: r.Hash(), Frontier: protocol.Stamp(r.Uint64())}
		if frontier := b.Cut[i].Frontier; frontier < 0 || frontier > protocol.MaxStamp {
			r.Fail(fmt.Errorf("the frontier of lane %d is out of range", i))
		}
	}
	if count&nextFlag != 0 {
		b.Next = r.Change()
	}
	return b
}

// Rank orders blocks and their certificates: by view, then by height.
type Rank struct{ View, Height uint64 }

// Above reports whether r outranks other.
func (r Rank) Above(other Rank) bool {
	return cmp.Or(cmp.Compare(r.View, other.View), cmp.Compare(r.Height, other.Height)) > 0
}

func (r Rank) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, r.View), r.Height)
}

func readRank(r *protocol.Reader) Rank { return Rank{r.Uint64(), r.Uint64()} }

// Name identifies a block in a prepare vote.
type Name struct {
	Rank
	Block protocol.Hash
}

// Name computes the block's rank and hash.
func (b *Block) Name() Name { return Name{b.Rank(), b.Hash()} }

// Message returns the bytes that a vote with protocol.PurposePrepare signs.
func (n Name) Message() []byte { return n.append(make([]byte, 0, 16+len(n.Block))) }

func (n Name) append(b []byte) []byte { return append(n.Rank.append(b), n.Block[:]...) }

func readName(r *protocol.Reader) Name { return Name{readRank(r), r.Hash()} }

// Leader returns the operator that proposes in a view, as far as g knows.
func Leader(g *protocol.Genesis, view uint64) int {
	if committee, err := g.AtView(view); err == nil {
		g = committee
	}
	return g.Leaders[view%uint64(g.N())]
}
