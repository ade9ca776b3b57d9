package config

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"tidewater/internal/store/disk"
)

const (
	keyNoteInterval = time.Second
	maxKeyNoteBytes = 16 << 10
)

// KeyNote keeps the last report that an operator signed in a file beside its key, where it
// is found whatever has become of the data. It is a replica.KeyNote.
type KeyNote struct {
	Markers
	name       string
	logger     *slog.Logger
	last       []byte
	next       chan []byte
	stop, done chan struct{}
}

// OpenKeyNote reads the file, and writes it once a second until Close.
func (s Settings) OpenKeyNote(markers Markers, logger *slog.Logger) (*KeyNote, error) {
	w := &KeyNote{Markers: markers, name: s.Key + ".signed", logger: logger, next: make(chan []byte, 1), stop: make(chan struct{}), done: make(chan struct{})}
	var err error
	if w.last, err = disk.ReadFile(disk.OS{}, w.name, maxKeyNoteBytes); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("key: %w", err)
	}
	go w.run()
	return w, nil
}

// Last returns what the file held when it was opened.
func (w *KeyNote) Last() []byte { return w.last }

// Keep replaces what is to be written next. It is for one goroutine at a time.
func (w *KeyNote) Keep(header []byte) {
	select {
	case <-w.next:
	default:
	}
	w.next <- header
}

// Close writes the last that Keep was given.
func (w *KeyNote) Close() {
	close(w.stop)
	<-w.done
}

func (w *KeyNote) run() {
	defer close(w.done)
	for failed := false; ; {
		var header []byte
		select {
		case header = <-w.next:
		case <-w.stop:
			if len(w.next) == 0 {
				return
			}
			continue
		}
		err := replaceFile(w.name, header)
		if err != nil && !failed {
			w.logger.Warn("the key's folder cannot be written, so only its peers can tell a later start that its disk is empty or old", "error", err)
		}
		failed = err != nil
		select {
		case <-time.After(keyNoteInterval):
		case <-w.stop:
		}
	}
}
