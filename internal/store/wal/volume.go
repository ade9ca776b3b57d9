package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"strings"

	"tidewater/internal/store/disk"
)

// A volume is a file of records that is written once, apart from the log, and deleted whole. Volumes have addresses
// far above the log's, so ReadAt, Read, Limit and Scrub serve both. The last record of one names its summary.
const (
	// FirstVolume is the lowest address in a volume.
	FirstVolume Loc = 1 << 56
	// volumeSpacing is the distance between volumes, and more than one in a log's folder can take.
	volumeSpacing = 1 << 30
	// A volume's addresses stay below maxVolume.
	maxVolume = 1 << 59
	// Releases that kept no record of their volumes' addresses never reached unrecordedVolumes.
	unrecordedVolumes Loc = 1 << 57
	// The sync marker has two slots for the newest volume's address, which are written in turn.
	volumeSlots = 3 * floorSlotBytes

	volumeSuffix = ".volume"
	draftSuffix  = ".draft"
	trailerBytes = 8
)

// Span is the bytes from one address up to another.
type Span struct{ From, To Loc }

// findVolumes lists the volumes among a folder's names, and salvages any draft that a crash has left.
func (l *Log) findVolumes(names []string) error {
	if err := l.loadNextVolume(); err != nil {
		return err
	}
	for _, name := range names {
		sealed, isDraft := strings.CutSuffix(name, draftSuffix)
		base, ok := parseFileName(sealed)
		if !ok || base < FirstVolume {
			continue
		}
		if l.nextVolume = max(l.nextVolume, base+volumeSpacing); isDraft {
			if kept, err := l.salvage(base); err != nil {
				return err
			} else if !kept {
				continue
			}
		}
		size, err := l.fileSize(base)
		if err != nil {
			return err
		}
		size = min(size, volumeSpacing)
		l.volumes, l.volumeBytes = append(l.volumes, Span{base, base + Loc(size)}), l.volumeBytes+size
	}
	return nil
}

// recordVolume comes before a volume is made, so that no other gets its address once it is deleted. Saved addresses outlive their volumes.
func (l *Log) recordVolume(base Loc) error {
	_, err := l.syncMarker.WriteAt(encodeSyncMarker(base), volumeSlots+cutSlotBytes*int64(base/volumeSpacing%2))
	return errors.Join(err, l.syncMarker.Sync())
}

// loadNextVolume comes after loadFloor.
func (l *Log) loadNextVolume() error {
	first, firstErr := l.readSyncMarker(volumeSlots)
	second, secondErr := l.readSyncMarker(volumeSlots + cutSlotBytes)
	switch newest := max(first, second); {
	case newest != 0:
		l.nextVolume = newest + volumeSpacing
	case l.floor.Turn > 0:
		l.nextVolume = unrecordedVolumes
	default:
		l.nextVolume = FirstVolume
	}
	return cmp.Or(firstErr, secondErr)
}

// openFile opens a file of the log, or a volume. A draft may be renamed at any moment, so that name is tried first.
func (l *Log) openFile(base Loc) (disk.File, error) {
	if d := l.draft.Load(); d != nil && d.base == base {
		if file, err := l.fsys.Open(l.path(base) + draftSuffix); !errors.Is(err, fs.ErrNotExist) {
			return file, err
		}
	}
	return l.fsys.Open(l.path(base))
}

// volumeAbove returns the first volume that ends above an address. The caller holds mu.
func (l *Log) volumeAbove(loc Loc) (Span, bool) {
	if i := sort.Search(len(l.volumes), func(i int) bool { return l.volumes[i].To > loc }); i < len(l.volumes) {
		return l.volumes[i], true
	}
	return Span{}, false
}

// volumeExtent is extent for a volume or the draft. The caller holds mu.
func (l *Log) volumeExtent(loc Loc) (base, limit Loc, err error) {
	v, ok := l.volumeAbove(loc)
	if d := l.draft.Load(); !ok && d != nil {
		v = d.Span()
	}
	if loc < v.From || loc >= v.To {
		return 0, 0, ErrPruned
	}
	return v.From, v.To, nil
}

// Volumes lists the sealed volumes, in the order in which they were made.
func (l *Log) Volumes() []Span {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.volumes)
}

// Summary returns the record that a volume was sealed with.
func (l *Log) Summary(v Span) (Record, error) {
	damage := &DamageError{File: l.path(v.From), At: v.From, Resume: v.To, Cause: errors.New("the volume has no end")}
	if v.To-v.From < fileHeaderBytes+headerBytes+trailerBytes {
		return Record{}, damage
	}
	trailer, err := l.Read(v.To - trailerBytes)
	if err != nil {
		return Record{}, err
	}
	if trailer.Kind != kindTrailer || len(trailer.Data) != trailerBytes {
		return Record{}, damage
	}
	loc := Loc(binary.BigEndian.Uint64(trailer.Data))
	if loc < v.From+fileHeaderBytes+headerBytes || loc >= v.To {
		return Record{}, damage
	}
	return l.Read(loc)
}

// RemoveVolume deletes a sealed volume. Like Prune it needs no free space.
func (l *Log) RemoveVolume(v Span) error {
	l.mu.Lock()
	i := slices.Index(l.volumes, v)
	if i < 0 || errors.Is(l.failure, ErrClosed) {
		l.mu.Unlock()
		return nil
	}
	l.volumes, l.volumeBytes = slices.Delete(l.volumes, i, i+1), l.volumeBytes-int64(v.To-v.From)
	l.deletions++
	l.mu.Unlock()
	return l.unlink(v.From)
}

// Size returns the bytes of the log, the volumes and the draft.
func (l *Log) Size() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	size := int64(l.end-l.files[0]) + l.volumeBytes
	if d := l.draft.Load(); d != nil {
		size += d.size.Load()
	}
	return size
}

// Written returns the bytes appended to the log and to volumes since Open.
func (l *Log) Written() uint64 { return uint64(l.End()-l.opened) + l.drafted.Load() }

// OpenVolume returns a log that has nothing but one volume from elsewhere. It serves only
// ReadAt, Read, Limit and Summary, to which any address outside the volume is damage.
func OpenVolume(source io.ReaderAt, size int64) (*Log, Span, error) {
	b := make([]byte, fileHeaderBytes)
	if _, err := io.ReadFull(io.NewSectionReader(source, 0, size), b); err != nil && size >= fileHeaderBytes && !errors.Is(err, io.EOF) {
		return nil, Span{}, err
	}
	base := Loc(binary.BigEndian.Uint64(b[8:]))
	if base < FirstVolume || base >= maxVolume || size >= maxVolume {
		return nil, Span{}, fmt.Errorf("%w: the file is no volume", ErrDamaged)
	}
	v := Span{base, base + Loc(size)}
	l := &Log{files: []Loc{firstBase}, end: firstBase, volumes: []Span{v}, foreign: true}
	l.readers.byBase = map[Loc]*handle{base: {file: readOnly{source: source}, users: 1}}
	return l, v, nil
}

type readOnly struct {
	disk.File
	source io.ReaderAt
}

func (f readOnly) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.source.ReadAt(p, offset)
	if n == len(p) && errors.Is(err, io.EOF) {
		err = nil
	}
	return n, err
}
