package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/store/disk"
)

// draftStep is how much of a draft is written between two syncs, as votes wait behind that.
const draftStep = 4 << 20

// The first cachedDraftBytes of volumes stay in the page cache.
const cachedDraftBytes = 512 << 20

// Draft is a volume that is being written. It belongs to one goroutine at a time. Its first failure is sticky.
type Draft struct {
	base   Loc
	size   atomic.Int64
	salt   uint32
	out    io.Writer
	buffer []byte
	err    error

	// These are set if it lies in a log's folder.
	log  *Log
	file disk.File
	// Paced says that its writers call Pace, which Append otherwise does.
	Paced  bool
	listed bool // Its name is durable.

	syncing sync.Mutex
	synced  atomic.Int64 // or being synced
	syncErr atomic.Pointer[error]
}

// NewDraft begins a volume that goes elsewhere. Its label, if it has one, is for ReadLabel alone: no summary names it.
func NewDraft(out io.Writer, label []byte) *Draft {
	d := (&Draft{base: FirstVolume, out: out}).begin()
	if label != nil {
		d.Append(kindLabel, label)
	}
	return d
}

// LabelAt is where a volume's label begins.
const LabelAt = fileHeaderBytes + headerBytes

// ReadLabel takes a volume's first bytes, up to the end of its label. It returns nil if they have no sound one.
func ReadLabel(start []byte) []byte {
	l, v, err := OpenVolume(bytes.NewReader(start), int64(len(start)))
	if err != nil {
		return nil
	}
	if record, err := l.Read(v.From + LabelAt); err == nil && record.Kind == kindLabel {
		return record.Data
	}
	return nil
}

// NewDraft begins a volume in the log's folder, which may have one draft at a time. Its records can
// be read at once, and are durable after Secure or Seal. A crash before that leaves no trace of them.
func (l *Log) NewDraft() *Draft {
	l.mu.Lock()
	d := &Draft{log: l, base: l.nextVolume, err: l.failure}
	l.nextVolume += volumeSpacing
	l.mu.Unlock()
	if d.err == nil {
		d.err = l.recordVolume(d.base)
	}
	if d.err == nil {
		d.file, d.err = l.fsys.Create(l.path(d.base) + draftSuffix)
	}
	if d.err == nil {
		d.out = io.NewOffsetWriter(d.file, 0)
		l.draft.Store(d)
	}
	return d.begin()
}

func (d *Draft) begin() *Draft {
	d.salt = newSalt()
	d.write(encodeFileHeader(d.base, d.salt))
	return d
}

// Span returns the addresses that it has so far.
func (d *Draft) Span() Span { return Span{d.base, d.base + Loc(d.size.Load())} }

// Err returns the failure, if there was one.
func (d *Draft) Err() error {
	if failure := d.syncErr.Load(); failure != nil {
		d.err = cmp.Or(d.err, *failure)
	}
	if d.err != nil {
		return fmt.Errorf("write a volume: %w", d.err)
	}
	return nil
}

// Append is like the log's, but waits for the disk.
func (d *Draft) Append(kind Kind, parts ...[]byte) Loc {
	at, b := d.Span().To, slices.Grow(d.buffer[:0], headerBytes)[:headerBytes]
	for _, part := range parts {
		b = append(b, part...)
	}
	payload := b[headerBytes:]
	header{length: uint32(len(payload)), kind: kind, lag: unknownLag, sum: checksum(payload)}.encode(b, at, d.salt)
	if len(payload) == 0 {
		b = append(b, 0)
	} else if len(payload) > MaxRecordBytes {
		d.err = cmp.Or(d.err, fmt.Errorf("a record of %d bytes is over the limit of %d", len(payload), MaxRecordBytes))
	}
	d.buffer = b
	d.write(b)
	return at + headerBytes
}

func (d *Draft) write(b []byte) {
	if d.err == nil {
		_, d.err = d.out.Write(b)
	}
	d.size.Add(int64(len(b)))
	if d.err != nil || d.log == nil {
		return
	}
	if d.log.drafted.Add(uint64(len(b))); !d.Paced {
		d.Pace()
		_ = d.Err() // which keeps a failure
	}
}

// Pace syncs once draftStep bytes wait. Any goroutine may call it, while another appends, and after Seal.
func (d *Draft) Pace() {
	due := func() bool { return d.file != nil && d.size.Load()-d.synced.Load() >= draftStep }
	if !due() {
		return
	}
	d.syncing.Lock()
	defer d.syncing.Unlock()
	if due() {
		d.sync(d.size.Load())
	}
}

// sync needs the lock on syncing.
func (d *Draft) sync(size int64) {
	if d.synced.Store(size); d.syncErr.Load() == nil {
		if err := d.file.Sync(); err != nil {
			d.syncErr.Store(&err)
		}
	}
}

// Secure makes a draft in a log's folder durable, and leaves it open. After a crash it is a volume with this summary.
func (d *Draft) Secure(summary []byte) error {
	if d.end(summary); d.Err() == nil && !d.listed {
		d.listed, d.err = true, d.log.fsys.SyncDir(d.log.dir)
	}
	return d.Err()
}

// Seal ends the volume with its summary.
func (d *Draft) Seal(summary []byte) error {
	if d.end(summary); d.Err() == nil && d.log != nil {
		d.err = d.shelve()
	}
	return d.Err()
}

// end writes the two records that make a volume of all before them, and syncs.
func (d *Draft) end(summary []byte) {
	loc := d.Append(KindSummary, summary)
	d.Append(kindTrailer, binary.BigEndian.AppendUint64(nil, uint64(loc)))
	if d.Err() == nil && d.log != nil {
		d.syncing.Lock()
		defer d.syncing.Unlock()
		d.sync(d.size.Load())
	}
}

// shelve gives the file its lasting name. All of it must be durable.
func (d *Draft) shelve() error {
	l, name := d.log, d.log.path(d.base)
	if err := cmp.Or(d.file.CheckName(), l.Err()); err != nil {
		return err
	}
	if err := l.fsys.Rename(name+draftSuffix, name); err != nil {
		return err
	}
	if err := l.fsys.SyncDir(l.dir); err != nil {
		return err
	}
	if l.drafted.Load() > cachedDraftBytes {
		_ = d.file.Evict(d.size.Load()) // only speed depends on it
	}
	l.mu.Lock()
	l.volumes, l.volumeBytes = append(l.volumes, d.Span()), l.volumeBytes+d.size.Load()
	open := l.draft.CompareAndSwap(d, nil)
	l.mu.Unlock()
	if !open {
		return ErrClosed
	}
	return d.file.Close()
}

// dropDraft closes the draft's file. The next Open keeps what was secured of it.
func (l *Log) dropDraft(err error) error {
	if d := l.draft.Swap(nil); d != nil {
		return errors.Join(err, d.file.Close())
	}
	return err
}
