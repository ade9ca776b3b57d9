package archive

import (
	"errors"
	"io"
	"sync"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Export writes a volume of some positions, which must be held, to another place. After them it
// calls more, which may add bundles. It keeps no more than a page and an index in memory.
func (a *Archive) Export(w io.Writer, label []byte, r Range, more func(add func(Bundle, []byte) error) error) error {
	d := a.newDraft(wal.NewDraft(w, label), new(sync.Mutex))
	for r.From < r.To && d.out.Err() == nil {
		page, err := a.storedPage(r)
		if err != nil {
			return err
		}
		part := Range{r.From, r.From + uint64(len(page.Entries))}
		d.add(&page, part, func(Range, *table) {})
		r.From = part.To
	}
	return d.finish(more)
}

// ExportPages is Export for verified pages that no archive holds.
func ExportPages(w io.Writer, label []byte, pages []*protocol.Proven, more func(add func(Bundle, []byte) error) error) error {
	d := new(Archive).newDraft(wal.NewDraft(w, label), new(sync.Mutex))
	for _, p := range pages {
		span, err := p.Span()
		if err != nil {
			return err
		}
		d.add(new(unloggedPage(p, span)), Range{p.Start(), p.End()}, func(Range, *table) {})
	}
	return d.finish(more)
}

func (d *draft) finish(more func(add func(Bundle, []byte) error) error) error {
	err := more(func(b Bundle, data []byte) error {
		d.addBundle(b, data)
		return d.out.Err()
	})
	if err != nil {
		return err
	}
	return d.seal()
}

// storedPage reads a first part of r, under the certificate that it has.
func (a *Archive) storedPage(r Range) (Page, error) {
	p, err := a.ReadAsStored(r, FeedBytes)
	if err != nil {
		return Page{}, err
	}
	span, err := p.Span()
	return unloggedPage(p, span), err
}

// Volume reads what Export wrote, and trusts none of it. Its methods are the Archive's, and verify the signatures of bundles
// too. A position that is false or absent gives CodeNotHeld from then on. An error of the source is returned as it is.
type Volume struct{ a *Archive }

// OpenVolume reads a volume's summary.
func OpenVolume(source io.ReaderAt, size int64, genesis *protocol.Genesis) (*Volume, error) {
	log, file, err := wal.OpenVolume(source, size)
	var v *volume
	if err == nil {
		v, err = readVolume(log, file)
	}
	if err != nil {
		return notHeld[*Volume](nil, err)
	}
	a := newArchive(log, genesis, Options{})
	a.foreign = true
	a.adopt(v)
	return &Volume{a}, nil
}

// notHeld keeps a volume from speaking for the feed, as by saying that a position is not final.
func notHeld[T any](value T, err error) (T, error) {
	if errors.Is(err, wal.ErrDamaged) || err != nil && !undecided(err) {
		err = protocol.Errorf(protocol.CodeNotHeld, "a volume is damaged, or lacks what was asked of it: %s", err.Error())
	}
	return value, err
}

// Read returns a first part of r under one certificate.
func (v *Volume) Read(r Range, maxBytes int, bodies bool) (*protocol.Proven, error) {
	return notHeld(v.a.read(r, budget{bytes: maxBytes, bodies: bodies}))
}

// ReadAsStored is Read, with bodies, under the certificate that they were stored with.
func (v *Volume) ReadAsStored(r Range, maxBytes int) (*protocol.Proven, error) {
	return notHeld(v.a.ReadAsStored(r, maxBytes))
}

// Around returns a page that holds position.
func (v *Volume) Around(position uint64) (Page, error) { return notHeld(v.a.around(position)) }

// Lookup returns the entry that has an ID. An index proves no absence, so a miss is CodePruned.
func (v *Volume) Lookup(id protocol.ID) (*protocol.Proven, error) {
	miss := protocol.Errorf(protocol.CodePruned, "transaction %v is not in the index of a volume", id)
	p, err := v.a.lookup(id, func() error { return miss })
	if err == error(miss) { //nolint:errorlint // Errors of one code match each other.
		return nil, err
	}
	return notHeld(p, err)
}

// Bundles lists the volume's bundles, as it claims them to be.
func (v *Volume) Bundles() []Bundle { return v.a.Bundles() }

// ReadBundle returns one of those, unverified.
func (v *Volume) ReadBundle(b Bundle) ([]byte, error) {
	record, err := v.a.log.Read(b.Record.From)
	return notHeld(record.Data, err)
}
