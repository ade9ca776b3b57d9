package protocol

import (
	"slices"
	"testing"
)

// prefixVectors is an epoch whose keys have all retired.
type prefixVectors struct {
	Genesis *Genesis `json:"genesis"`
	// Receipts has one for each position, in blocks of three. Forged has one too, each from a history that differs there.
	Receipts []*Receipt `json:"receipts"`
	Forged   []*Receipt `json:"forged"`
}

// retiredEpoch has so many positions, and then gives so many seats new keys.
func retiredEpoch(size uint64, retired int) *prefixVectors {
	l, v := newLineage(), new(prefixVectors)
	entries := make([]Entry, size)
	for i := range entries {
		entries[i] = Entry{Position: uint64(i), ID: ID{1, byte(i)}}
	}
	receipt := func(entries []Entry, position uint64) *Receipt {
		span := NewSpan(Edge{}, Leaves(entries))
		return &Receipt{Entry: entries[position], Path: span.Path(position), Certificate: l.certify(0, Commit{Result: Result{Height: 1, Size: span.Size(), Root: span.Root()}})}
	}
	for position := range size {
		v.Receipts = append(v.Receipts, receipt(entries[:min(position/3*3+3, size)], position))
		forged := slices.Clone(entries[:position+1])
		forged[position].Batch++
		v.Forged = append(v.Forged, receipt(forged, position))
	}
	h := &Handover{Committee: l.Successor()}
	for seat := range retired {
		h.Committee.Operators[seat].Key = l.key(1, seat)
	}
	h.Certificate = l.certify(0, Commit{Block: SeamHash(h.Block, &h.Committee), Result: Result{Height: 2, Size: size, Root: v.Receipts[size-1].Certificate.Result.Root}})
	if err := l.Learn(h); err != nil {
		panic(err)
	}
	v.Genesis = l.Genesis
	return v
}

// believes checks a receipt as a reader does whose node gives these.
func (v *prefixVectors) believes(receipt *Receipt, given []*Receipt) bool {
	if receipt.Verify(v.Genesis) != nil {
		return false
	}
	prefix, doubted := receipt.Certificate.Doubted(v.Genesis)
	if !doubted {
		return true
	}
	var later []*Receipt
	for _, position := range prefix.Positions() {
		later = append(later, given[position])
	}
	return prefix.Verify(later) == nil
}

func TestOnlyATrueTreeLeadsToTheSeam(t *testing.T) {
	for size := uint64(1); size <= 35; size++ {
		v := retiredEpoch(size, 5)
		for position := range size {
			if !v.believes(v.Receipts[position], v.Receipts) || v.believes(v.Forged[position], v.Receipts) || v.believes(v.Forged[position], v.Forged) {
				t.Fatalf("position %d of %d is misjudged", position, size)
			}
		}
	}
}

func TestACertificateIsDoubtedOnceRetiredAndFaultyKeysCouldForgeIt(t *testing.T) {
	for retired, want := range []bool{false, false, true, true} {
		v := retiredEpoch(7, retired)
		if _, doubted := v.Receipts[0].Certificate.Doubted(v.Genesis); doubted != want {
			t.Errorf("with %d retired keys, doubted is %v", retired, doubted)
		}
	}
}

func TestPrefixesMatchTheVectors(t *testing.T) {
	matchFile(t, "testdata/prefixes.json", retiredEpoch(11, 5))
}
