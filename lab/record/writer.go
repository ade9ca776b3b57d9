package record

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
)

// maxBacklog is how far the disk may fall behind a Writer before Write waits for it.
const maxBacklog = 128 << 20

// Writer appends to one stream. It is safe for concurrent use. It writes in the background, so that a disk which
// stalls does not show up in the times being recorded. Flush and Close report the first failed write.
type Writer[T any] struct {
	walk func(*codec, *T)
	file *os.File

	mu      sync.Mutex
	idle    sync.Cond // signalled after each write to the file
	codec   codec
	backlog []byte
	spare   []byte
	writing bool
	count   uint64
	failure error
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
	w := &Writer[T]{walk: s.walk, file: file}
	w.idle.L = &w.mu
	return w, nil
}

// Write buffers the items.
func (w *Writer[T]) Write(items ...T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.writing && len(w.backlog) > maxBacklog {
		w.idle.Wait()
	}
	for i := range items {
		w.codec.buf = w.codec.buf[:0]
		w.walk(&w.codec, &items[i])
		w.backlog = append(binary.AppendUvarint(w.backlog, uint64(len(w.codec.buf))), w.codec.buf...)
	}
	w.count += uint64(len(items))
	if len(w.backlog) >= bufferBytes && !w.writing {
		w.startWriting()
	}
}

// startWriting needs w.mu, and no write under way.
func (w *Writer[T]) startWriting() {
	chunk := w.backlog
	w.backlog, w.writing = w.spare[:0], true
	go func() {
		_, err := w.file.Write(chunk)
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.failure == nil {
			w.failure = err
		}
		w.spare, w.writing = chunk, false
		w.idle.Broadcast()
	}()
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
	for w.writing || len(w.backlog) > 0 {
		if !w.writing {
			w.startWriting()
		}
		w.idle.Wait()
	}
	return w.failure
}

// Close flushes and closes the file.
func (w *Writer[T]) Close() error { return errors.Join(w.Flush(), w.file.Close()) }
