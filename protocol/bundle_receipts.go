package protocol

import "encoding/binary"

// Placement says where a bundle's calls are in the feed. They share a batch and a time.
type Placement struct {
	// Position is that of the first call. The others follow it.
	Position uint64
	Batch    uint64
	Time     Stamp
	Bundle   ID
	// Calls is how many calls are proven, counting from the first. The bundle may
	// have more: see BundleHeader.CallCount.
	Calls int
}

const placementSize = 3*8 + len(ID{}) + 2

// Entry returns the entry of one of the bundle's calls.
func (p *Placement) Entry(index int) Entry {
	return Entry{Position: p.Position + uint64(index), Batch: p.Batch, Time: p.Time, ID: p.Bundle.Call(index), Ref: Ref(p.Bundle)}
}

// BundleReceipts is Receipts for bundles, with one Placement in place of each bundle's entries.
// Its certificate is the last one sent on the stream.
type BundleReceipts struct {
	Certificate *Certificate
	// Placements is not empty, and is sorted by position. It covers at most
	// MaxProvenEntries calls.
	Placements []Placement
	// Proof is what Span.Prove gives for the positions of all the calls.
	Proof []Hash
}

// VerifyProof returns the entry of each call, having checked that they are in the certificate's tree.
// The caller must also verify the certificate.
func (b *BundleReceipts) VerifyProof() (*Proven, error) {
	calls, err := b.countCalls()
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, calls)
	for _, placement := range b.Placements {
		for index := range placement.Calls {
			entries = append(entries, placement.Entry(index))
		}
	}
	return foldEntries(b.Certificate, entries, b.Proof)
}

func foldEntries(certificate *Certificate, entries []Entry, proof []Hash) (*Proven, error) {
	proven := &Proven{Certificate: certificate, Entries: entries, Proof: proof}
	if err := proven.fold(nil); err != nil {
		return nil, err
	}
	return proven, nil
}

func (b *BundleReceipts) countCalls() (calls int, err error) {
	for _, placement := range b.Placements {
		if !placement.Bundle.InBundle() || placement.Calls < 1 || placement.Calls > MaxBundleCalls {
			return 0, Errorf(CodeMalformed, "a placement needs a bundle's ID, and 1 to %d calls", MaxBundleCalls)
		}
		calls += placement.Calls
	}
	if calls == 0 || calls > MaxProvenEntries {
		return 0, Errorf(CodeMalformed, "the receipts are of %d calls, not of 1 to %d", calls, MaxProvenEntries)
	}
	return calls, nil
}

// AppendFrame implements Frame. It leaves the certificate out.
func (b *BundleReceipts) AppendFrame(out []byte) []byte {
	out = binary.BigEndian.AppendUint32(append(out, byte(KindBundleReceipts)), uint32(len(b.Placements)))
	for _, p := range b.Placements {
		for _, field := range [...]uint64{p.Position, p.Batch, uint64(p.Time)} {
			out = binary.BigEndian.AppendUint64(out, field)
		}
		out = binary.BigEndian.AppendUint16(append(out, p.Bundle[:]...), uint16(p.Calls))
	}
	return appendHashes(binary.BigEndian.AppendUint32(out, uint32(len(b.Proof))), b.Proof)
}

func (r *Reader) bundleReceipts(certificate *Certificate) *BundleReceipts {
	b := &BundleReceipts{Certificate: certificate, Placements: make([]Placement, r.Count(placementSize, MaxProvenEntries))}
	for i := range b.Placements {
		b.Placements[i] = Placement{Position: r.Uint64(), Batch: r.Uint64(), Time: Stamp(r.Uint64()), Bundle: ID(r.Hash()), Calls: int(r.Uint16())}
	}
	b.Proof = r.hashes(r.Count(len(Hash{}), maxProofHashes))
	if _, err := b.countCalls(); err != nil {
		r.Fail(err)
	}
	return b
}
