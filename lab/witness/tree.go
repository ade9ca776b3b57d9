package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"
)

func (e *entry) leaf() hash {
	b := make([]byte, 1, 1+entryBytes)
	b = big.AppendUint64(big.AppendUint64(big.AppendUint64(b, e.Position), e.Batch), e.Time)
	return sha256.Sum256(append(append(b, e.ID[:]...), e.Ref[:]...))
}

func inner(left, right hash) hash {
	return sha256.Sum256(append(append(append(make([]byte, 0, 65), 1), left[:]...), right[:]...))
}

// split is where the leaves [low, high) divide.
func split(low, high uint64) uint64 { return low + 1<<(bits.Len64(high-low-1)-1) }

// climb returns the root to which an audit path leads from a leaf, and whether the path fits the tree.
func climb(leaf hash, index, size uint64, path []hash) (hash, bool) {
	if size <= 1 || len(path) == 0 {
		return leaf, size == 1 && index == 0 && len(path) == 0
	}
	middle, last := split(0, size), len(path)-1
	if index < middle {
		left, fits := climb(leaf, index, middle, path[:last])
		return inner(left, path[last]), fits
	}
	right, fits := climb(leaf, index-middle, size-middle, path[:last])
	return inner(path[last], right), fits
}

// proven is a frame of receipts or a page of the feed.
type proven struct {
	Certificate  *certificate   `json:"certificate"`
	Entries      []entry        `json:"entries"`
	Transactions []hexBytes     `json:"transactions"`
	Bundles      []placedBundle `json:"bundles"`
	Proof        []hash         `json:"proof"`
}

// verify checks all but the certificate's votes.
func (p *proven) verify(g *network) error {
	if p.Certificate == nil || len(p.Entries) == 0 {
		return errors.New("a proof has no certificate or no entries")
	}
	result := p.Certificate.Result
	for i, e := range p.Entries {
		if e.Position >= result.Size || i > 0 && e.Position <= p.Entries[i-1].Position {
			return fmt.Errorf("position %d is out of order or beyond its certificate", e.Position)
		}
	}
	used := 0
	var subtree func(entries []entry, low, high uint64) hash
	subtree = func(entries []entry, low, high uint64) hash {
		if len(entries) == 0 {
			if used++; used > len(p.Proof) {
				return hash{}
			}
			return p.Proof[used-1]
		}
		if high-low == 1 {
			return entries[0].leaf()
		}
		middle := split(low, high)
		cut := sort.Search(len(entries), func(i int) bool { return entries[i].Position >= middle })
		left := subtree(entries[:cut], low, middle)
		return inner(left, subtree(entries[cut:], middle, high))
	}
	if subtree(p.Entries, 0, result.Size) != result.Root || used != len(p.Proof) {
		return fmt.Errorf("the proof of position %d does not give the certified root", p.Entries[0].Position)
	}
	if len(p.Transactions) != 0 && len(p.Transactions) != len(p.Entries) {
		return errors.New("a proof has transactions for only some entries")
	}
	if err := p.parseBundles(g); err != nil {
		return err
	}
	for i, tx := range p.Transactions {
		if e := p.Entries[i]; len(tx) > 0 {
			if err := g.verifyBody(tx, e); err != nil {
				return err
			}
		} else if b, index := p.bundleAt(e.Position); b == nil || e.Ref != b.id || e.ID != b.id.callID(index) {
			return fmt.Errorf("the page lacks the bundle of position %d", e.Position)
		}
	}
	return nil
}

func (g *network) verifyBody(tx []byte, e entry) error {
	if !g.wellFormed(tx) {
		return fmt.Errorf("position %d holds a malformed transaction", e.Position)
	}
	if id, ref := g.names(tx); id != e.ID || ref != e.Ref {
		return fmt.Errorf("the transaction given for position %d is not its entry's", e.Position)
	}
	return nil
}

type receipt struct {
	Version     int          `json:"version"`
	Entry       entry        `json:"entry"`
	Path        []hash       `json:"path"`
	Certificate *certificate `json:"certificate"`
}

// proven rearranges an audit path, which runs from the leaf up, into a proof,
// which runs from left to right.
func (r *receipt) proven() *proven {
	p := &proven{Certificate: r.Certificate, Entries: []entry{r.Entry}}
	if r.Certificate == nil || r.Version != 1 {
		return &proven{}
	}
	var right []hash
	low, high := uint64(0), r.Certificate.Result.Size
	for _, sibling := range slices.Backward(r.Path) {
		if high-low < 2 {
			return &proven{}
		}
		if middle := split(low, high); r.Entry.Position < middle {
			right, high = append(right, sibling), middle
		} else {
			p.Proof, low = append(p.Proof, sibling), middle
		}
	}
	slices.Reverse(right)
	p.Proof = append(p.Proof, right...)
	return p
}

// tree grows leaf by leaf, and keeps the roots of its perfect subtrees.
type tree struct {
	size  uint64
	peaks []hash
}

// treeBefore returns the tree of all that comes before a verified page.
func treeBefore(page *proven) tree {
	size := page.Entries[0].Position
	return tree{size, slices.Clone(page.Proof[:bits.OnesCount64(size)])}
}

func (t *tree) add(h hash) {
	for carry := t.size; carry&1 == 1; carry >>= 1 {
		last := len(t.peaks) - 1
		h, t.peaks = inner(t.peaks[last], h), t.peaks[:last]
	}
	t.peaks = append(t.peaks, h)
	t.size++
}

func (t *tree) root() hash {
	if t.size == 0 {
		return sha256.Sum256(nil)
	}
	root := t.peaks[len(t.peaks)-1]
	for _, peak := range slices.Backward(t.peaks[:len(t.peaks)-1]) {
		root = inner(peak, root)
	}
	return root
}
