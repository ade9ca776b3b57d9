package protocol

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Receipt proves one transaction's final position to anyone who has the genesis.
type Receipt struct {
	Entry Entry `json:"entry"`
	// Path is the entry's RFC 6962 audit path, from the leaf up.
	Path []Hash `json:"path"`
	// Certificate is of the block that gave the position, or of any later one.
	Certificate *Certificate `json:"certificate"`
	// ReachedTooFew is set by the submitting client if it failed to get the
	// transaction to more than f operators, or they held it back. The position is then
	// final, but may not be fair. The field is not part of the proof or its JSON.
	ReachedTooFew bool `json:"-"`
}

// Verify checks the path and the certificate.
func (r *Receipt) Verify(g *Genesis) error {
	if err := r.VerifyProof(); err != nil {
		return err
	}
	return r.Certificate.Verify(g)
}

// VerifyProof checks only that the path leads to the certificate's root.
func (r *Receipt) VerifyProof() error {
	p, err := r.Proven()
	if err != nil {
		return err
	}
	return p.fold(nil)
}

// Proven returns r in the shape that streams carry.
func (r *Receipt) Proven() (*Proven, error) {
	if r.Certificate == nil {
		return nil, errors.New("the receipt has no certificate")
	}
	position, size := r.Entry.Position, r.Certificate.Result.Size
	if position >= size {
		return nil, fmt.Errorf("position %d is outside the certified %d", position, size)
	}
	// A proof lists its hashes from left to right, so a walk down from the root
	// fills it from both ends inward.
	proof, path := make([]Hash, len(r.Path)), r.Path
	gap := proof
	for low, high := uint64(0), size; high-low > 1; path = path[:len(path)-1] {
		if len(path) == 0 {
			return nil, errProof
		}
		if middle := split(low, high); position < middle {
			gap[len(gap)-1], gap, high = path[len(path)-1], gap[:len(gap)-1], middle
		} else {
			gap[0], gap, low = path[len(path)-1], gap[1:], middle
		}
	}
	if len(path) > 0 {
		return nil, errProof
	}
	return &Proven{Certificate: r.Certificate, Entries: []Entry{r.Entry}, Proof: proof}, nil
}

// Receipt returns the receipt of p.Entries[i]. It hashes all of p, so use
// Receipts to get many.
func (p *Proven) Receipt(i int) (*Receipt, error) {
	receipts, err := p.receipts(i, i+1)
	if err != nil {
		return nil, err
	}
	return &receipts[0], nil
}

// Part returns a proof of only p.Entries[first:end], without bodies. Those
// entries must have consecutive positions. Part hashes all of p.
func (p *Proven) Part(first, end int) (*Proven, error) {
	var before, after []Hash
	err := p.fold(func(from, middle, to int, left, right Hash) {
		if middle <= first && first < to {
			before = append(before, left)
		}
		if from < end && end <= middle {
			after = append(after, right)
		}
	})
	if err != nil {
		return nil, err
	}
	slices.Reverse(before)
	return &Proven{Certificate: p.Certificate, Entries: p.Entries[first:end], Proof: append(before, after...)}, nil
}

// Receipts returns the receipt of each entry.
func (p *Proven) Receipts() ([]Receipt, error) { return p.receipts(0, len(p.Entries)) }

func (p *Proven) receipts(first, end int) ([]Receipt, error) {
	receipts := make([]Receipt, end-first)
	for i := range receipts {
		receipts[i] = Receipt{Entry: p.Entries[first+i], Path: []Hash{}, Certificate: p.Certificate}
	}
	extend := func(from, to int, sibling Hash) {
		for i := max(from, first); i < min(to, end); i++ {
			receipts[i-first].Path = append(receipts[i-first].Path, sibling)
		}
	}
	err := p.fold(func(from, middle, to int, left, right Hash) {
		extend(from, middle, right)
		extend(middle, to, left)
	})
	if err != nil {
		return nil, err
	}
	return receipts, nil
}

// Path returns the RFC 6962 audit path of a position in [Start, End).
func (s *Span) Path(position uint64) []Hash {
	path := []Hash{}
	for low, high := uint64(0), s.size; high-low > 1; {
		if middle := split(low, high); position < middle {
			path, high = append(path, s.subtree(middle, high)), middle
		} else {
			path, low = append(path, s.subtree(low, middle)), middle
		}
	}
	slices.Reverse(path)
	return path
}

// climb follows an audit path from leaf number index, in a tree of count
// leaves. It returns the root, and whether the path has the right length.
func climb(leaf Hash, index, count uint64, path []Hash) (root Hash, fits bool) {
	if count <= 1 || len(path) == 0 {
		return leaf, index == 0 && count == 1 && len(path) == 0
	}
	middle, sibling, below := split(0, count), &path[len(path)-1], path[:len(path)-1]
	if index < middle {
		root, fits = climb(leaf, index, middle, below)
		return join(&root, sibling), fits
	}
	root, fits = climb(leaf, index-middle, count-middle, below)
	return join(sibling, &root), fits
}

// receiptFields is Receipt without its methods.
type receiptFields Receipt

type receiptFile struct {
	Version int `json:"version"`
	receiptFields
}

// MarshalJSON adds the format's version.
func (r Receipt) MarshalJSON() ([]byte, error) {
	return json.Marshal(receiptFile{Version, receiptFields(r)})
}

// maxReceiptText bounds the JSON of a receipt, with any fields of later versions.
const maxReceiptText = 1 << 20

// UnmarshalJSON refuses a version that it does not know, repeated or wrongly cased keys,
// and fields that are missing or not written as MarshalJSON would. It verifies nothing.
func (r *Receipt) UnmarshalJSON(data []byte) error {
	if len(data) > maxReceiptText {
		return fmt.Errorf("the receipt is over %d bytes", maxReceiptText)
	}
	var file receiptFile
	if err := json.Unmarshal(data, &file); err != nil {
		return err
	}
	if file.Version != Version {
		return Errorf(CodeUnsupportedVersion, "the receipt has version %d, and this program reads version %d", file.Version, Version)
	}
	if err := checkKeys(data); err != nil {
		return err
	}
	if err := checkFields(data, file); err != nil {
		return err
	}
	*r = Receipt(file.receiptFields)
	return nil
}
