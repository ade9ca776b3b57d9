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
	directBytes      = 256<<10 + SectorBytes
)

// Aligned returns the part of room that can be written directly at an offset. It is less than a sector shorter.
func Aligned(room []byte, offset int64) []byte {
	return room[(uintptr(offset)-uintptr(unsafe.Pointer(unsafe.SliceData(room))))%SectorBytes:]
}

var directBuffers = sync.Pool{New: func() any { return new([directBytes + SectorBytes]byte) }}

// ReadUncached implements FS.
func (OS) ReadUncached(name string, p []byte, offset int64) (n int, err error) {
	file, err := os.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	makeDirect(file) // a file system that refuses still reads
	room := directBuffers.Get().(*[directBytes + SectorBytes]byte)
	defer directBuffers.Put(room)
	buffer := Aligned(room[:], 0)[:directBytes]
	for n < len(p) {
		skip := int((offset + int64(n)) % SectorBytes)
		length := min((skip+len(p)-n+SectorBytes-1)&^(SectorBytes-1), directBytes)
		// os.File.ReadAt would follow a short read with one that is not aligned.
		got, err := unix.Pread(int(file.Fd()), buffer[:length], offset+int64(n-skip))
		if err != nil {
			return n, &fs.PathError{Op: "read", Path: name, Err: err}
		} else if got <= skip {
			return n, io.EOF
		}
		n += copy(p[n:], buffer[skip:got])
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
