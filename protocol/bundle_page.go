package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// BundlePage is a Page that can hold bundles, and format 1 transactions among them. It carries no entries, since
// a reader must work them out from the bodies anyway. Its certificate is the last one sent on the stream.
//
// A page may begin and end inside a bundle. It still carries each bundle whole,
// so that a node that stores the page can serve it again.
type BundlePage struct {
	Certificate *Certificate
	// The page proves Count positions from Start. The first Skip calls of the
	// first unit lie before Start.
	Start       uint64
	Count, Skip int
	// Units holds the bodies of those positions, and no others. Their sizes, plus
	// PagedUnitOverhead each, add up to at most MaxProvenBytes.
	Units []PagedUnit
	// Proof is what Span.ProveRange gives for the positions.
	Proof []Hash
}

// PagedUnit is a bundle or a format 1 transaction, with the batch and time of
// its entries.
type PagedUnit struct {
	Batch uint64
	Time  Stamp
	// One of these is nil.
	Bundle Bundle
	Tx     Tx
}

// PagedUnitOverhead is what a unit takes in a page besides its body.
const PagedUnitOverhead = 2 * 8

var (
	errPageExtent = Errorf(CodeMalformed, "a page must prove 1 to %d positions, which begin in its first unit and end in its last", MaxProvenEntries)
	errPageSize   = Errorf(CodeTooLarge, "a page's units have at most %d bytes", MaxProvenBytes)
	errFormatBit  = Errorf(CodeMalformed, "a format 1 transaction may not have a bundle's format bit in its ID")
)

// Verify checks the proof, the certificate and the bundles' signatures, and
// returns the page's entries. The page is then safe to store or pass on. A bad
// signature is the fault of the node that sent the page, and another node may
// have a good copy. verifier must be empty, and is left empty.
func (p *BundlePage) Verify(g *Genesis, verifier *TxVerifier) (*Proven, error) {
	proven, err := p.VerifyProof(g.Network())
	if err != nil {
		return nil, err
	}
	if err := p.Certificate.Verify(g); err != nil {
		return nil, err
	}
	if err := proven.VerifyBundles(verifier); err != nil {
		return nil, err
	}
	return proven, nil
}

// VerifyProof returns the page's entries and bodies, having checked that its calls and transactions are in the certificate's tree.
// The caller must also verify the certificate. That is enough to execute the page, but not to store
// it, since no hash vouches for a bundle's signatures.
func (p *BundlePage) VerifyProof(network Hash) (*Proven, error) {
	proven, err := p.Unpack(network)
	if err == nil {
		err = proven.fold(nil)
	}
	if err != nil {
		return nil, err
	}
	return proven, nil
}

// Unpack computes the entries from the bodies, so the result needs no
// VerifyBodies. It does not check that the entries are in the feed.
func (p *BundlePage) Unpack(network Hash) (*Proven, error) {
	invalid := func(unit int, err error) error {
		return fmt.Errorf("unit %d of the page at position %d: %w", unit, p.Start, err)
	}
	for i := range p.Units {
		if err := p.Units[i].validate(network); err != nil {
			return nil, invalid(i, err)
		}
	}
	if err := p.checkExtent(); err != nil {
		return nil, err
	}
	bodies := Bodies{Txs: make([]Tx, 0, p.Count)}
	entries, skip := make([]Entry, 0, p.Count), p.Skip
	for _, unit := range p.Units {
		for index := skip; index < unit.positions() && len(entries) < p.Count; index++ {
			entries = append(entries, Entry{Position: p.Start + uint64(len(entries)), Batch: unit.Batch, Time: unit.Time})
			if unit.Bundle == nil {
				bodies.AddTx(unit.Tx)
			} else {
				bodies.AddCall(unit.Bundle, index)
			}
		}
		skip = 0
	}
	failed, err := bodies.Name(network, func(i int, id ID, ref Ref) error {
		entries[i].ID, entries[i].Ref = id, ref
		return nil
	})
	if err != nil {
		return nil, invalid(p.unitOf(failed), err)
	}
	return &Proven{Certificate: p.Certificate, Entries: entries, Proof: p.Proof, Txs: bodies.Txs, Calls: bodies.Calls}, nil
}

// unitOf returns the index of the unit that holds one of the page's entries.
func (p *BundlePage) unitOf(entry int) (unit int) {
	for entry += p.Skip; entry >= p.Units[unit].positions(); unit++ {
		entry -= p.Units[unit].positions()
	}
	return unit
}

// BundlePage returns p in the form that can carry bundles. p must be contiguous, and have its bodies.
func (p *Proven) BundlePage() *BundlePage {
	bodies := p.Bodies()
	page := &BundlePage{Certificate: p.Certificate, Start: p.Start(), Count: len(p.Entries), Skip: bodies.Call(0).Index, Proof: p.Proof}
	units := 0
	for i := range p.Entries {
		if i == 0 || bodies.Call(i).Index == 0 {
			units++
		}
	}
	page.Units = slices.Grow(page.Units, units)
	for i := range p.Entries {
		if call := bodies.Call(i); i == 0 || call.Index == 0 {
			page.Units = append(page.Units, PagedUnit{Batch: p.Entries[i].Batch, Time: p.Entries[i].Time, Bundle: call.Bundle, Tx: p.Txs[i]})
		}
	}
	return page
}

func (p *BundlePage) checkExtent() error {
	if len(p.Units) == 0 || p.Count < 1 || p.Count > MaxProvenEntries || p.Skip < 0 || p.Skip >= p.Units[0].positions() {
		return errPageExtent
	}
	spare, size := -p.Skip-p.Count, 0
	for _, unit := range p.Units {
		spare += unit.positions()
		size += unit.size()
	}
	if spare < 0 || spare >= p.Units[len(p.Units)-1].positions() {
		return errPageExtent
	}
	if size > MaxProvenBytes {
		return errPageSize
	}
	return nil
}

func (u *PagedUnit) size() int { return PagedUnitOverhead + len(u.Bundle) + len(u.Tx) }

func (u *PagedUnit) positions() int {
	if u.Bundle == nil {
		return 1
	}
	return u.Bundle.Header().CallCount()
}

// validate leaves out a bundle's calls.
func (u *PagedUnit) validate(network Hash) error {
	if u.Bundle != nil {
		if len(u.Bundle) < BundleHeaderSize {
			return errBundleCut
		}
		return u.Bundle.Header().Validate(network)
	}
	if err := u.Tx.Validate(network); err != nil {
		return err
	}
	if u.Tx[txExpiry]&formatBit != 0 {
		return errFormatBit
	}
	return nil
}

// AppendFrame implements Frame. It leaves the certificate out.
func (p *BundlePage) AppendFrame(b []byte) []byte {
	return p.appendBody(append(b, byte(KindBundlePage)))
}

// Append appends p's binary form, certificate included, to b.
func (p *BundlePage) Append(b []byte) []byte { return p.appendBody(p.Certificate.Append(b)) }

// BundlePage reads what BundlePage.Append wrote, without copying the units. It verifies nothing.
func (r *Reader) BundlePage() *BundlePage { return r.bundlePageBody(r.Certificate()) }

func (p *BundlePage) appendBody(b []byte) []byte {
	size := 8 + 4 + 2 + 4 + 4 + len(p.Proof)*len(Hash{})
	for i := range p.Units {
		size += p.Units[i].size()
	}
	b = binary.BigEndian.AppendUint64(slices.Grow(b, size), p.Start)
	b = binary.BigEndian.AppendUint32(b, uint32(p.Count))
	b = binary.BigEndian.AppendUint16(b, uint16(p.Skip))
	b = binary.BigEndian.AppendUint32(b, uint32(len(p.Units)))
	for _, unit := range p.Units {
		b = binary.BigEndian.AppendUint64(b, unit.Batch)
		b = binary.BigEndian.AppendUint64(b, uint64(unit.Time))
		b = append(append(b, unit.Bundle...), unit.Tx...)
	}
	return appendHashes(binary.BigEndian.AppendUint32(b, uint32(len(p.Proof))), p.Proof)
}

func (r *Reader) bundlePageBody(certificate *Certificate) *BundlePage {
	p := &BundlePage{Certificate: certificate, Start: r.Uint64(), Count: int(r.Uint32()), Skip: int(r.Uint16())}
	p.Units = make([]PagedUnit, r.Count(PagedUnitOverhead+TxOverhead, MaxProvenEntries))
	for i := range p.Units {
		unit := &p.Units[i]
		unit.Batch, unit.Time = r.Uint64(), Stamp(r.Uint64())
		if r.Len() > 0 && r.data[r.at] == BundleFormat {
			unit.Bundle = r.Bundle()
		} else {
			unit.Tx = r.Tx()
		}
	}
	p.Proof = r.hashes(r.Count(len(Hash{}), maxProofHashes))
	if err := p.checkExtent(); err != nil {
		r.Fail(err)
	}
	return p
}
