package catchup

import (
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/protocol"
)

// bundlePages is how entries travel if any of their bodies is a bundle.
type bundlePages struct {
	id    uint64
	pages []*protocol.BundlePage
}

func (m *entries) holdsBundle() bool {
	return slices.ContainsFunc(m.pages, func(p *protocol.Proven) bool { return p.Calls != nil })
}

func (m *entries) pack() *bundlePages {
	packed := &bundlePages{id: m.id}
	for _, p := range m.pages {
		packed.pages = append(packed.pages, p.BundlePage())
	}
	return packed
}

// unpack works out the entries, which hashes every body. Proofs, certificates and signatures are left for the job to verify.
func (m *bundlePages) unpack(network protocol.Hash) (*entries, error) {
	unpacked := &entries{id: m.id}
	for _, page := range m.pages {
		p, err := page.Unpack(network)
		if err != nil {
			return nil, err
		}
		unpacked.pages = append(unpacked.pages, p)
	}
	return unpacked, nil
}

func (m *bundlePages) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(appendFields(b, kindBundlePages, m.id), uint32(len(m.pages)))
	for _, p := range m.pages {
		b = p.Append(b)
	}
	return b
}

func readBundlePages(r *protocol.Reader) *bundlePages {
	m := &bundlePages{r.Uint64(), make([]*protocol.BundlePage, r.Count(protocol.CommitSize, maxPages))}
	if len(m.pages) == 0 {
		r.Fail(errors.New("an answer has no pages"))
	}
	for i := range m.pages {
		m.pages[i] = r.BundlePage()
	}
	return m
}
