package catchup

import (
	"io"
	"math"

	"tidewater/internal/core/consensus"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

const (
	// MaxParcelBytes bounds a Parcel's room. The page or the bundle that fills it comes on top.
	MaxParcelBytes = 32 << 20
	// ProvingBlocks is how far a copy may have to go on past what is wanted, to reach a certificate.
	ProvingBlocks = 64
)

// Parcel gathers in memory either a run of positions or a run of blocks, for a volume that goes past the disk.
type Parcel struct {
	Genesis *protocol.Genesis
	// Memory is the node's setting, of which a copy takes a share.
	Memory int64
	// Room is how many more bytes it takes.
	Room              int
	Positions, Blocks archive.Range
	// Last is of a final block that ends all that it has, or nil while it is empty.
	Last *protocol.Result

	pages   []*protocol.Proven
	bundles [][]byte
}

// AddPage takes the next verified page. It returns an error once the parcel is full, or reaches a position.
func (p *Parcel) AddPage(page *protocol.Proven, end uint64) error {
	if p.Last == nil {
		p.Positions.From = page.Start()
	}
	if p.Last == nil || p.Last.Height < page.Certificate.Result.Height {
		p.Last = &page.Certificate.Result
	}
	p.pages, p.Positions.To, p.Room = append(p.pages, page), page.End(), p.Room-weigh(page)
	if p.Room <= 0 || page.End() >= end {
		return errEnough
	}
	return nil
}

// AddCopy takes the first run that a copy proves of some blocks, up to a certificate. See history.Importer for strict.
func (p *Parcel) AddCopy(source io.Reader, blocks archive.Range, strict bool) error {
	importer := history.Importer{Genesis: p.Genesis, From: blocks.From, To: math.MaxUint64, Strict: strict, Gaps: 1, Room: copyMemoryOf(p.Memory).largest,
		Final: func(*consensus.Block) bool { return false }, Store: func(bundle []byte) error { return p.addBundle(bundle, blocks.To) }}
	return importer.Import(source)
}

func (p *Parcel) addBundle(bundle []byte, end uint64) error {
	from, to, err := history.BundleRange(bundle)
	if err != nil {
		return err
	} else if p.Room <= 0 || from >= end || p.Last != nil && from != p.Blocks.To {
		return errEnough
	}
	var last *protocol.Certificate
	if err := history.ReadBundle(bundle, p.Genesis, nil, func(b history.Block) error { last = b.Certificate; return nil }); err != nil || last == nil {
		return err
	}
	if p.Last == nil {
		p.Blocks.From = from
	}
	p.bundles, p.Blocks.To, p.Room, p.Last = append(p.bundles, bundle), to+1, p.Room-len(bundle), &last.Result
	return nil
}

// WriteVolume is the package's WriteVolume for all that the parcel has.
func (p *Parcel) WriteVolume(w io.Writer, label []byte) error {
	return archive.ExportPages(w, label, p.pages, func(add func(archive.Bundle, []byte) error) error {
		for _, bundle := range p.bundles {
			b, data, err := condense(bundle, nil, p.Genesis, &history.Stubs{Find: func(protocol.ID) (uint64, bool) { return 0, false }})
			if err == nil {
				err = add(b, data)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
