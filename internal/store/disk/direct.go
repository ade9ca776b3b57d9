package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// SectorBytes divides the offset, length and address in memory of a direct read or write.
	SectorBytes = 4096
	// LeastDirectBytes is the shortest direct write. Below that, the copy that it saves costs less than its trip to the disk.
	LeastDirectBytes = 64 << 10
	// largestSector is the most that Linux lets a disk have.
	largestSector = 64 << 10
	directBytes   = 256<<10 + largestSector
)

// Aligned returns the part of room that can be written directly at an offset. It is less than a sector shorter.
func Aligned(room []byte, offset int64) []byte { return alignedTo(SectorBytes, room, offset) }

func alignedTo(sector uintptr, room []byte, offset int64) []byte {
	return room[(uintptr(offset)-uintptr(unsafe.Pointer(unsafe.SliceData(room))))%sector:]
}

var directBuffers = sync.Pool{New: func() any { return new([directBytes + largestSector]byte) }}

// ReadUncached implements FS.
func (OS) ReadUncached(name string, p []byte, offset int64) (int, error) {
	file, err := os.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	makeDirect(file) // a file system that refuses still reads
	// os.File.ReadAt would follow a short read with one that is not aligned.
	n, err := readSectors(func(p []byte, offset int64) (int, error) { return unix.Pread(int(file.Fd()), p, offset) }, p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		err = &fs.PathError{Op: "read", Path: name, Err: err}
	}
	return n, err
}

// readSectors fills p with reads of whole sectors. A disk refuses a part of one, so it finds their size by doubling.
func readSectors(read readFunc, p []byte, offset int64) (n int, _ error) {
	room := directBuffers.Get().(*[directBytes + largestSector]byte)
	defer directBuffers.Put(room)
	buffer := alignedTo(largestSector, room[:], 0)[:directBytes]
	for sector := SectorBytes; n < len(p); {
		skip := int((offset + int64(n)) % int64(sector))
		length := min((skip+len(p)-n+sector-1)&^(sector-1), directBytes)
		switch got, err := read(buffer[:length], offset+int64(n-skip)); {
		case errors.Is(err, unix.EINVAL) && sector < largestSector:
			sector *= 2
		case err != nil:
			return n, err
		case got <= skip:
			return n, io.EOF
		default:
			n += copy(p[n:], buffer[skip:got])
		}
	}
	return n, nil
}

// BypassCache opens the file a second time. If that fails, writes stay as they were.
func (f *osFile) BypassCache() {
	direct, err := os.OpenFile(f.Name(), os.O_WRONLY, 0)
	if err != nil {
		return
	}
	if opened, err := direct.Stat(); err != nil || !os.SameFile(opened, f.opened) || !makeDirect(direct) {
		direct.Close()
		return
	}
	f.direct = direct
}

// WriteAt writes only whole sectors directly, and the ends through the cache, in the file's order. So a file
// that grows has its exact size, and no sector that is written directly can have been cached by a reader.
func (f *osFile) WriteAt(p []byte, offset int64) (int, error) {
	from := int(-offset & (SectorBytes - 1))
	to := from + (len(p)-from)&^(SectorBytes-1)
	if f.direct == nil || to-from < LeastDirectBytes || len(Aligned(p, offset)) != len(p) {
		return f.File.WriteAt(p, offset)
	}
	if n, err := f.File.WriteAt(p[:from], offset); err != nil {
		return n, err
	}
	n, err := f.direct.WriteAt(p[from:to], offset+int64(from))
	if errors.Is(err, unix.EINVAL) { // the disk has larger sectors, or a short write left the rest unaligned
		err = f.closeDirect()
	}
	if n += from; err != nil {
		return n, err
	}
	rest, err := f.File.WriteAt(p[n:], offset+int64(n))
	return n + rest, err
}

func (f *osFile) closeDirect() error {
	direct := f.direct
	if direct == nil {
		return nil
	}
	f.direct = nil
	return direct.Close()
}

func (f *osFile) Close() error { return errors.Join(f.closeDirect(), f.File.Close()) }
