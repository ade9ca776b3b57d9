package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

// referenceTree is the Go checksum database's implementation of RFC 6962.
type referenceTree []tlog.Hash

func (r referenceTree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, i := range indexes {
		hashes = append(hashes, r[i])
	}
	return hashes, nil
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func sampleEntries(count int) (entries []Entry, reference referenceTree) {
	for i := range count {
		entry := Entry{Position: uint64(i), Batch: uint64(i / 3), Time: Stamp(i), ID: ID{byte(i)}, Ref: Ref{1, byte(i)}}
		entries = append(entries, entry)
		reference = append(reference, must(tlog.StoredHashes(int64(i), entry.Append(nil), reference))...)
	}
	return entries, reference
}

func spanOf(entries []Entry, start, end int) (*Span, *Certificate) {
	var edge Edge
	edge.Append(Leaves(entries[:start])...)
	span := edge.Extend(Leaves(entries[start:end]))
	return span, &Certificate{Commit: Commit{Result: Result{Size: edge.Size(), Root: edge.Root()}}}
}

func TestTreeMatchesReference(t *testing.T) {
	entries, reference := sampleEntries(70)
	for end := range len(entries) + 1 {
		root := Hash(must(tlog.TreeHash(int64(end), reference)))
		for start := range end + 1 {
			span, certificate := spanOf(entries, start, end)
			if span.Root() != root || certificate.Result.Root != root {
				t.Fatalf("[%d, %d): wrong root", start, end)
			}
			for position := start; position < end; position++ {
				want := must(tlog.ProveRecord(int64(end), int64(position), reference))
				receipt := Receipt{Entry: entries[position], Path: span.Path(uint64(position)), Certificate: certificate}
				if !slices.EqualFunc(receipt.Path, want, func(a Hash, b tlog.Hash) bool { return a == Hash(b) }) {
					t.Fatalf("[%d, %d): wrong path for %d", start, end, position)
				}
				if err := receipt.VerifyProof(); err != nil {
					t.Fatalf("[%d, %d) at %d: %v", start, end, position, err)
				}
			}
		}
	}
}

func TestMultiProofYieldsReceiptsAndRefusesChanges(t *testing.T) {
	entries, _ := sampleEntries(300)
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		start := random.IntN(len(entries))
		end := start + 1 + random.IntN(len(entries)-start)
		span, certificate := spanOf(entries, start, end)
		p := &Proven{Certificate: certificate}
		var positions []uint64
		for at := start + random.IntN(end-start); at < end; at += 1 + random.IntN(9) {
			positions, p.Entries = append(positions, uint64(at)), append(p.Entries, entries[at])
		}
		p.Proof = span.Prove(positions)
		p = must(DecodeProven(p.Append(nil)))
		for i, receipt := range must(p.Receipts()) {
			if !slices.Equal(receipt.Path, span.Path(positions[i])) {
				t.Fatalf("receipt %d of %v has the wrong path", i, positions)
			}
		}
		for name, change := range map[string]func(*Proven){
			"batch":       func(p *Proven) { p.Entries[0].Batch++ },
			"position":    func(p *Proven) { p.Entries[0].Position++ },
			"repeat":      func(p *Proven) { p.Entries = append(p.Entries, p.Entries[0]) },
			"omission":    func(p *Proven) { p.Entries = p.Entries[1:] },
			"longer":      func(p *Proven) { p.Proof = append(p.Proof, Hash{}) },
			"other proof": func(p *Proven) { p.Proof = append([]Hash{{}}, p.Proof[min(1, len(p.Proof)):]...) },
		} {
			changed := must(DecodeProven(p.Append(nil)))
			if change(changed); changed.VerifyProof(Hash{}) == nil {
				t.Fatalf("%s accepted for %v", name, positions)
			}
		}
	}
}

func TestPartOfAPageProvesItsOwnParts(t *testing.T) {
	entries, _ := sampleEntries(40)
	for size := 1; size <= len(entries); size++ {
		whole, certificate := spanOf(entries, 0, size)
		for from := range uint64(size) {
			for to := from + 1; to <= uint64(size); to++ {
				p := Proven{Certificate: certificate, Entries: entries[from:to], Proof: whole.ProveRange(from, to)}
				part := must(p.Span())
				before := NewReader(AppendEdge(nil, must(p.Before()))).Edge()
				if !before.Equal(whole.EdgeAt(from)) || !part.EdgeAt(to).Equal(whole.EdgeAt(to)) {
					t.Fatalf("[%d, %d) of %d: wrong edge", from, to, size)
				}
				for at := from; at < to; at++ {
					if !slices.Equal(part.Prove([]uint64{at}), whole.ProveRange(at, at+1)) {
						t.Fatalf("[%d, %d) of %d: wrong proof of %d", from, to, size, at)
					}
				}
			}
		}
	}
}

func BenchmarkExtend(b *testing.B) {
	entries, _ := sampleEntries(4000)
	var edge Edge
	for b.Loop() {
		edge.Extend(Leaves(entries))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(entries)), "ns/entry")
}

func TestExtendedSpansProveAgainstTheLastRoot(t *testing.T) {
	entries, _ := sampleEntries(70)
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		ends := make([]int, 2+random.IntN(8))
		for i := range ends {
			ends[i] = random.IntN(1 + random.IntN(len(entries)+1))
		}
		slices.Sort(ends)
		spans := make([]*Span, len(ends)-1)
		for i := range spans {
			spans[i], _ = spanOf(entries, ends[i], ends[i+1])
		}
		whole, _ := spanOf(entries, ends[0], ends[len(spans)])
		if end := ends[len(spans)]; random.IntN(2) == 0 && end > ends[0] && end < len(entries) {
			size, at := end+1+random.IntN(len(entries)-end), uint64(end-random.IntN(2))
			whole, _ = spanOf(entries, ends[0], size)
			beyond, _ := spanOfRun(at, Leaves(entries[at:at+1]), uint64(size), whole.ProveRange(at, at+1))
			spans = append(spans, beyond)
		}
		for i, s := range ExtendSpans(spans) {
			if s.Root() != whole.Root() || s.Start() != spans[i].Start() || s.End() != spans[i].End() {
				t.Fatalf("%v: span %d has another root or other positions", ends, i)
			}
			for at := s.Start(); at < s.End(); at++ {
				if !slices.Equal(s.Path(at), whole.Path(at)) || !slices.Equal(s.ProveRange(at, s.End()), whole.ProveRange(at, s.End())) {
					t.Fatalf("%v: wrong proof for %d", ends, at)
				}
			}
		}
	}
}
