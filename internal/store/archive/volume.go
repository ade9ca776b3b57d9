package archive

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"tidewater/internal/ahead"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// maxVolumeItems bounds the tables of a volume, and its bundles.
const maxVolumeItems = 1 << 20

// Bundle says where a volume has the reports of some blocks.
type Bundle struct {
	Blocks Range
	Record wal.Span
	// Needs is the lowest position whose body it takes to read them, or the highest number.
	Needs uint64
	// Weight is what it counts for in the window of reports.
	Weight uint64
	// Sparse says that it lacks a checkpoint.
	Sparse bool
}

// volume is the summary of a wal volume. Once that is sealed, only spoilt changes.
type volume struct {
	bounds
	file    wal.Span
	tables  []*table
	bundles []Bundle
	head    *protocol.Certificate // The latest of its pieces', if it has any.
	spoilt  atomic.Bool           // A start could not read the summary.
}

// blocksTop returns the height after the last block whose reports it has.
func (v *volume) blocksTop() (top uint64) {
	for _, b := range v.bundles {
		top = max(top, b.Blocks.To)
	}
	return top
}

func (v *volume) appendSummary(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, FormatVersion), uint32(len(v.tables)))
	for _, t := range v.tables {
		b = t.appendSummary(b)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(v.bundles)))
	for _, p := range v.bundles {
		b = protocol.AppendFlag(appendUint64s(b, p.Blocks.From, p.Blocks.To, uint64(p.Record.From), uint64(p.Record.To), p.Needs, p.Weight), p.Sparse)
	}
	if v.head != nil {
		b = v.head.Append(b)
	}
	return b
}

func decodeSummary(b []byte) (*volume, error) {
	r := newRecordReader(b)
	v := &volume{tables: make([]*table, r.Count(80, maxVolumeItems))}
	for i := range v.tables {
		v.tables[i] = readTable(r, true)
		v.include(v.tables[i].bounds)
	}
	v.bundles = make([]Bundle, r.Count(49, maxVolumeItems))
	for i := range v.bundles {
		v.bundles[i] = Bundle{Range{r.Uint64(), r.Uint64()}, wal.Span{From: wal.Loc(r.Uint64()), To: wal.Loc(r.Uint64())}, r.Uint64(), r.Uint64(), r.Uint8() != 0}
		if blocks := v.bundles[i].Blocks; blocks.From == 0 || blocks.From >= blocks.To {
			r.Fail(errMalformed)
		}
	}
	if len(v.tables) > 0 {
		v.head = r.Certificate()
	}
	return v, r.Finish()
}

func readVolume(log *wal.Log, file wal.Span) (*volume, error) {
	record, err := log.Summary(file)
	if err != nil {
		return nil, err
	}
	v, err := decodeRecord(record, wal.KindSummary, decodeSummary)
	if err == nil {
		v.file = file
	}
	return v, err
}

// loadVolumes comes after the log is read, and takes the volumes in the order in which they were
// made. So a copy that was fetched in place of a damaged one is the one that counts.
func (a *Archive) loadVolumes() error {
	load := func(file wal.Span) func() error {
		v, err := readVolume(a.log, file)
		return func() error {
			if errors.Is(err, wal.ErrDamaged) {
				a.options.OnDamage(err)
				v = &volume{file: file}
				v.spoilt.Store(true)
			} else if err != nil {
				return err
			}
			a.adopt(v)
			return nil
		}
	}
	for adopt := range ahead.Map(slices.Values(a.log.Volumes()), load) {
		if err := adopt(); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) adopt(v *volume) {
	for _, t := range v.tables {
		for _, u := range t.runs {
			a.held.add(u.Range, t)
		}
	}
	a.volumes = append(a.volumes, v)
	a.inVolumes.include(v.bounds)
	a.advance(v.head)
}

// volumeAt returns the sealed volume that has an address, or nil.
func (a *Archive) volumeAt(loc wal.Loc) *volume {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := sort.Search(len(a.volumes), func(i int) bool { return a.volumes[i].file.To > loc }); i < len(a.volumes) && a.volumes[i].file.From <= loc {
		return a.volumes[i]
	}
	return nil
}

// tablesFor returns the sealed tables of volumes and of the draft that may have an expiry. The caller holds mu.
func (a *Archive) tablesFor(expiry protocol.Stamp) (tables []*table) {
	if a.inVolumes.mayHold(expiry) {
		for _, v := range a.volumes {
			if v.mayHold(expiry) {
				tables = append(tables, v.tables...)
			}
		}
	}
	if a.draft != nil {
		tables = append(tables, a.draft.tables...)
	}
	return tables
}

// Bundles lists those of the sealed volumes, in the order in which they were stored.
func (a *Archive) Bundles() (bundles []Bundle) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, v := range a.volumes {
		bundles = append(bundles, v.bundles...)
	}
	return bundles
}

// Spoilt reports whether an address lies in a volume that the next start could not open.
func (a *Archive) Spoilt(loc wal.Loc) bool {
	v := a.volumeAt(loc)
	return v != nil && v.spoilt.Load()
}

// inspectVolume is Inspect's look at a volume's first and last bytes, without which a start finds none of it.
func (a *Archive) inspectVolume(v *volume) error {
	_, err := readVolume(a.log, v.file)
	if errors.Is(err, wal.ErrPruned) {
		return nil
	} else if !errors.Is(err, wal.ErrDamaged) {
		return err
	}
	if !v.spoilt.Swap(true) {
		for _, t := range v.tables {
			_ = a.lose(t, everything, err) // Nobody is reading.
		}
	}
	return nil
}
