package record

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// A file is this header, whose last byte is the version, and then items, each behind its length as a uvarint.
const header = "tidelab\x01"

const (
	maxItemBytes = 64 << 20
	bufferBytes  = 256 << 10
)

// Stream is one file of a folder and the type of its items.
type Stream[T any] struct {
	name string
	walk func(*codec, *T)
}

// The streams of a generator's folder, and from Samples on, of an operator's.
var (
	Txs          = Stream[Tx]{"txs.bin", walkTx}
	Frames       = Stream[Frame]{"frames.bin", walkFrame}
	Certificates = Stream[Certificate]{"certificates.bin", walkCertificate}
	Lookups      = Stream[Lookup]{"lookups.bin", walkLookup}
	Samples      = Stream[Sample]{"samples.bin", walkSample}
	Races        = Stream[Race]{"races.bin", walkRace}
)

// Feed is the stream of one feed reader's pages.
func Feed(reader int) Stream[Page] {
	return Stream[Page]{fmt.Sprintf("feed-%d.bin", reader), walkPage}
}

// Read calls visit for each item in turn, and stops at its first error. The item is reused after the call, but the
// slices in it are not. A stream that was never written is empty; one that is cut short is an error.
func (s Stream[T]) Read(ctx context.Context, source Source, visit func(*T) error) error {
	file, err := source.open(ctx, s.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		defer file.Close()
		err = s.decode(file, visit)
	}
	if err != nil {
		return fmt.Errorf("%s of %s: %w", s.name, source, err)
	}
	return nil
}

func (s Stream[T]) decode(file io.Reader, visit func(*T) error) error {
	in := bufio.NewReaderSize(file, bufferBytes)
	buf := make([]byte, len(header))
	if _, err := io.ReadFull(in, buf); err != nil || string(buf) != header {
		return errors.New("not a record, or one of another version")
	}
	item, c := new(T), &codec{reading: true}
	for {
		size, err := binary.ReadUvarint(in)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case size > maxItemBytes:
			return fmt.Errorf("an item of %d bytes is over the limit", size)
		case size > uint64(cap(buf)):
			buf = make([]byte, size)
		}
		c.buf = buf[:size]
		if _, err := io.ReadFull(in, c.buf); err != nil {
			return fmt.Errorf("an item is cut short: %w", err)
		}
		if s.walk(c, item); c.damaged || len(c.buf) > 0 {
			return errors.New("an item is damaged")
		}
		if err := visit(item); err != nil {
			return err
		}
	}
}

// Writer appends to one stream. It is safe for concurrent use. Flush and Close report the first failed write.
type Writer[T any] struct {
	mu    sync.Mutex
	walk  func(*codec, *T)
	file  *os.File
	out   *bufio.Writer
	codec codec
	count uint64
}

// Append opens the stream in a folder, after any items that it already holds. It makes the folder if need be.
func (s Stream[T]) Append(folder string) (*Writer[T], error) {
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(folder, s.name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		_, err = file.WriteString(header)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer[T]{walk: s.walk, file: file, out: bufio.NewWriterSize(file, bufferBytes)}, nil
}

// Write buffers the items.
func (w *Writer[T]) Write(items ...T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range items {
		w.codec.buf = w.codec.buf[:0]
		w.walk(&w.codec, &items[i])
		// A bufio.Writer keeps its first error for Flush.
		_, _ = w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(w.codec.buf))))
		_, _ = w.out.Write(w.codec.buf)
	}
	w.count += uint64(len(items))
}

// Count is the number of items written through w.
func (w *Writer[T]) Count() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count
}

// Flush hands the buffered items to the system, where they survive the death of this process.
func (w *Writer[T]) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.out.Flush()
}

// Close flushes and closes the file.
func (w *Writer[T]) Close() error { return errors.Join(w.Flush(), w.file.Close()) }
