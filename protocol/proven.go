package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"sync"
)

const (
	// MaxProvenBytes bounds a Proven: EntrySize for each entry, plus its
	// transactions, must not exceed it.
	MaxProvenBytes = 4 << 20
	// MaxProvenEntries is the most entries that can fit.
	MaxProvenEntries = MaxProvenBytes / EntrySize
	maxProofHashes   = MaxProvenBytes / len(Hash{})
)

var errProof = errors.New("the Merkle proof does not lead to the certified root")

// Proven is some entries with one proof that they are in a certified tree. It is
// the shape of streamed receipts, of feed pages and of catching up.
type Proven struct {
	Certificate *Certificate `json:"certificate"`
	// Entries has at least one entry, and their positions rise.
	Entries []Entry `json:"entries"`
	// Txs is nil, or has each entry's transaction, with nil for a call of a
	// bundle. Use [Proven.All] to read both formats.
	Txs []Tx `json:"transactions,omitempty"`
	// Calls is nil unless some entries are calls of bundles: see Bodies. Append
	// leaves Calls out, so encode such a page as a BundlePage.
	Calls []BundledCall `json:"-"`
	// Proof is what Span.Prove gives for the entries' positions.
	Proof []Hash `json:"proof"`
}

// Verify checks the certificate, the proof and the transactions.
func (p *Proven) Verify(g *Genesis) error {
	if err := p.VerifyProof(g.Network()); err != nil {
		return err
	}
	return p.Certificate.Verify(g)
}

// VerifyProof checks that the entries are in the certificate's tree and that the
// transactions, if any, are theirs. The caller must also verify the certificate.
func (p *Proven) VerifyProof(network Hash) error {
	if err := p.fold(nil); err != nil {
		return err
	}
	if p.Txs == nil && p.Calls == nil {
		return nil
	}
	return p.VerifyBodies(network)
}

// A joinVisitor sees each inner node above the entries, children first. The
// entries [from, middle) are under left and [middle, to) are under right.
type joinVisitor func(from, middle, to int, left, right Hash)

// fold checks the proof against the certificate's root.
func (p *Proven) fold(visit joinVisitor) error {
	if p.Certificate == nil || len(p.Entries) == 0 {
		return errors.New("a proof needs a certificate and at least one entry")
	}
	result := &p.Certificate.Result
	if result.Size > maxTreeSize {
		return errTreeSize
	}
	for i := range p.Entries {
		if at := p.Entries[i].Position; at >= result.Size || i > 0 && at <= p.Entries[i-1].Position {
			return fmt.Errorf("position %d is out of order or outside the certified %d", at, result.Size)
		}
	}
	f := folder{entries: p.Entries, proof: p.Proof, visit: visit}
	if root := f.subtree(0, result.Size, 0, len(p.Entries)); f.used != len(p.Proof) || root != result.Root {
		return errProof
	}
	return nil
}

type folder struct {
	entries []Entry
	proof   []Hash
	used    int
	visit   joinVisitor
}

// subtree returns the hash of positions [low, high), which hold entries [from, to).
func (f *folder) subtree(low, high uint64, from, to int) Hash {
	if from == to {
		if f.used++; f.used > len(f.proof) {
			return Hash{}
		}
		return f.proof[f.used-1]
	}
	if high-low == 1 {
		return f.entries[from].Leaf()
	}
	if size := high - low; f.visit == nil && size == uint64(to-from) && size >= leastLevelled && bits.OnesCount64(size) == 1 {
		return fullSubtree(f.entries[from:to])
	}
	at := split(low, high)
	middle := from + sort.Search(to-from, func(i int) bool { return f.entries[from+i].Position >= at })
	left := f.subtree(low, at, from, middle)
	right := f.subtree(at, high, middle, to)
	if f.visit != nil {
		f.visit(from, middle, to, left, right)
	}
	return join(&left, &right)
}

// leastLevelled is the least subtree that is faster to hash a level at a time.
const leastLevelled = 16

var spareLevels = sync.Pool{New: func() any { return new([]Hash) }}

// fullSubtree returns the root of some entries, whose count is a power of two.
func fullSubtree(entries []Entry) Hash {
	levels := spareLevels.Get().(*[]Hash)
	defer spareLevels.Put(levels)
	all := AppendLeaves(slices.Grow((*levels)[:0], 2*len(entries)), entries)
	for width := len(entries); width > 1; width /= 2 {
		all = appendJoins(all, all[len(all)-width:])
	}
	*levels = all
	return all[len(all)-1]
}

// Start returns the first entry's position.
func (p *Proven) Start() uint64 { return p.Entries[0].Position }

// End returns the position after the last entry's.
func (p *Proven) End() uint64 { return p.Entries[len(p.Entries)-1].Position + 1 }

// Contiguous reports whether p has entries and no gap between them.
func (p *Proven) Contiguous() bool {
	return len(p.Entries) > 0 && p.End()-p.Start() == uint64(len(p.Entries))
}

// Before returns the edge of the tree before the first entry. It can be trusted
// once VerifyProof has passed.
func (p *Proven) Before() (Edge, error) {
	if len(p.Entries) == 0 || len(p.Proof) < bits.OnesCount64(p.Start()) {
		return Edge{}, errProof
	}
	return Edge{size: p.Start(), peaks: slices.Clone(p.Proof[:bits.OnesCount64(p.Start())])}, nil
}

// Span returns a Span that can prove any part of p against p's certificate. p
// must be contiguous, but may end before the certified tree does.
func (p *Proven) Span() (*Span, error) {
	if p.Certificate == nil || !p.Contiguous() {
		return nil, errors.New("only a certified run of positions has a span")
	}
	result := &p.Certificate.Result
	span, fits := spanOfRun(p.Start(), Leaves(p.Entries), result.Size, p.Proof)
	if !fits || span.Root() != result.Root {
		return nil, errProof
	}
	return span, nil
}

// spanOfRun returns the Span of the leaves from start on in a tree of the given size, if their proof has the right length.
func spanOfRun(start uint64, leaves []Hash, size uint64, proof []Hash) (_ *Span, fits bool) {
	end, peaks := start+uint64(len(leaves)), bits.OnesCount64(start)
	if size > maxTreeSize || start >= size || end > size || len(proof) != peaks+subtreesAfter(end, size) {
		return nil, false
	}
	return newSpan(Edge{size: start, peaks: proof[:peaks]}, leaves, size, proof[peaks:]), true
}

// subtreesAfter counts the largest subtrees that cover positions [end, size).
func subtreesAfter(end, size uint64) (count int) {
	for low, high := uint64(0), size; end < high; {
		if middle := split(low, high); middle >= end {
			count, high = count+1, middle
		} else {
			low = middle
		}
	}
	return count
}

// Append appends p's binary form, certificate included, to b.
func (p *Proven) Append(b []byte) []byte { return p.appendBody(p.Certificate.Append(b)) }

func (p *Proven) appendBody(b []byte) []byte {
	size := 3*4 + len(p.Entries)*EntrySize + len(p.Proof)*len(Hash{})
	for _, tx := range p.Txs {
		size += len(tx)
	}
	b = binary.BigEndian.AppendUint32(slices.Grow(b, size), uint32(len(p.Entries)))
	for i := range p.Entries {
		b = p.Entries[i].Append(b)
	}
	b = appendHashes(binary.BigEndian.AppendUint32(b, uint32(len(p.Proof))), p.Proof)
	return appendTxs(b, p.Txs)
}

// Proven reads what Proven.Append wrote, without copying the transactions. It
// verifies nothing.
func (r *Reader) Proven() *Proven {
	certificate := r.Certificate()
	p := r.provenBody()
	p.Certificate = certificate
	return &p
}

func (r *Reader) provenBody() (p Proven) {
	p.Entries = make([]Entry, r.Count(EntrySize, MaxProvenEntries))
	for i := range p.Entries {
		p.Entries[i] = r.Entry()
	}
	p.Proof = r.hashes(r.Count(len(Hash{}), maxProofHashes))
	p.Txs = r.txs(len(p.Entries))
	if len(p.Entries) == 0 {
		r.Fail(errors.New("there are no entries"))
	}
	return p
}

// DecodeProven reads a Proven that fills b, and keeps b. It verifies nothing.
func DecodeProven(b []byte) (*Proven, error) { return decode(b, "proven entries", (*Reader).Proven) }

func appendTxs(b []byte, txs []Tx) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(txs)))
	for _, tx := range txs {
		b = append(b, tx...)
	}
	return b
}

func (r *Reader) txs(limit int) []Tx {
	count := r.Count(TxOverhead, limit)
	if count == 0 {
		return nil
	}
	txs := make([]Tx, count)
	for i := range txs {
		txs[i] = r.Tx()
	}
	return txs
}
