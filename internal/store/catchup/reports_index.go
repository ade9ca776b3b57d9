package catchup

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	// indexVersion is that of the index's records. Those of version 1 have no weights.
	indexVersion = 2
	// sparseFlag is in the byte before a place, which earlier releases left 0 and ignore.
	sparseFlag = 1
	// expectedMark stands for both blocks of a place that is none. Its addresses are instead a range of blocks that volumes have,
	// or that are being mended. 0.4.0 drops it as a bundle that is not held.
	expectedMark = math.MaxUint64
	// indexEvery bounds the log that is surveyed again after a restart, in multiples of startEvery.
	indexEvery = 8
	// maxIndexItems is more than a record has room for.
	maxIndexItems = wal.MaxRecordBytes / 16
)

var errUnweighed = errors.New("the index has no weights")

// reportsIndex is the state of the chain of records that spares a restart the
// survey of the whole log. Each record says what is held, and adds some places.
type reportsIndex struct {
	last    wal.Loc // The newest record, or 0.
	covered wal.Loc // How far the log was surveyed then.
	unsaved []place
	spoilt  bool // The chain was of no use at the start.
}

func (r *Reports) save() {
	x := &r.index
	b := appendFields(nil, indexVersion, uint64(x.last), r.top, r.floor)
	logged := without(r.held, r.apart)
	b = binary.BigEndian.AppendUint32(b, uint32(len(logged)))
	for _, s := range logged {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, s.From), s.To)
	}
	for _, p := range x.unsaved {
		var flags byte
		if p.sparse {
			flags = sparseFlag
		}
		b = appendFields(b, flags, p.From, p.To, uint64(p.loc), uint64(p.end), uint64(p.bytes))
	}
	for _, s := range Union(slices.Concat(r.apart, r.mending())) {
		b = appendFields(b, 0, expectedMark, expectedMark, s.From, s.To, 0)
	}
	*x, r.lost = reportsIndex{last: r.log.Append(wal.KindReportsIndex, b), covered: r.surveyed, spoilt: x.spoilt}, false
	r.log.SetMark(wal.OwnerReports, x.last)
}

// load takes in the whole chain, or nothing. Of one that lacks weights it keeps the floor, which no survey could tell.
// The volumes' bundles that it lists go into settled.
func (r *Reports) load(settled map[wal.Loc]bool) error {
	var places [][]place
	var top, floor uint64
	var held, expected []span
	newest := r.log.Mark(wal.OwnerReports)
	for loc := newest; loc >= r.log.First(); {
		record, err := r.log.Read(loc)
		if err != nil {
			return err
		}
		in := protocol.NewReader(record.Data)
		version, previous, itsTop, itsFloor := in.Uint8(), wal.Loc(in.Uint64()), in.Uint64(), in.Uint64()
		if record.Kind != wal.KindReportsIndex || version == 0 || version > indexVersion || previous >= loc {
			in.Fail(errors.New("the index is malformed"))
		}
		if in.Err() == nil && version < indexVersion {
			r.floor = max(floor, itsFloor, 1)
			return errUnweighed
		}
		spans := make([]span, in.Count(16, maxIndexItems))
		for i := range spans {
			spans[i] = span{From: in.Uint64(), To: in.Uint64()}
		}
		var added []place
		for in.Len() > 0 && in.Err() == nil {
			sparse := in.Uint8()&sparseFlag != 0
			p := place{span{From: in.Uint64(), To: in.Uint64()}, wal.Loc(in.Uint64()), wal.Loc(in.Uint64()), int64(in.Uint64()), 0, sparse}
			if p.From != expectedMark {
				added = append(added, p)
			} else if loc == newest {
				expected = append(expected, span{From: uint64(p.loc), To: uint64(p.end)})
			}
		}
		if err := in.Finish(); err != nil {
			return errors.Join(wal.ErrDamaged, err)
		}
		if loc == newest {
			top, floor, held = itsTop, itsFloor, spans
		}
		places, loc = append(places, added), previous
	}
	r.top, r.floor, r.held, r.index = top, max(floor, 1), held, reportsIndex{last: newest}
	r.damaged = Union(expected) // Whatever the volumes prove to have is mended already.
	slices.Reverse(places)
	for _, p := range slices.Concat(places...) {
		switch {
		case p.loc >= wal.FirstVolume:
			settled[p.loc] = true
		case p.To != 0:
			r.shelveLogged(p)
		default:
			r.starts = append(r.starts, p)
		}
	}
	r.dropUnheldBundles()
	return nil
}
