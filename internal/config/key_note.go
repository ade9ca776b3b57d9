package config

import (
	"fmt"
	"time"

	"tidewater/internal/store/owner"
)

const (
	keyNoteInterval = time.Second
	keyNoteSuffix   = ".signed"
)

// KeyNote keeps the last report that an operator signed among its notes, where it
// is found whatever has become of the data. It is a replica.KeyNote.
type KeyNote struct {
	Markers
	note       note
	failed     func()
	err        error
	last       []byte
	next       chan []byte
	stop, done chan struct{}
}

// OpenKeyNote reads the file, and writes it once a second until Close. If a write fails it
// calls failed, which must stop the operator, and Close gives the cause.
func (s Settings) OpenKeyNote(of owner.Owner, markers Markers, failed func()) (*KeyNote, error) {
	w := &KeyNote{Markers: markers, note: s.note(of, keyNoteSuffix), failed: failed, next: make(chan []byte, 1), stop: make(chan struct{}), done: make(chan struct{})}
	var err error
	if w.last, _, err = w.note.read(); err != nil {
		return nil, fmt.Errorf("notes_dir: %w", err)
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
func (w *KeyNote) Close() error {
	close(w.stop)
	<-w.done
	return w.err
}

func (w *KeyNote) run() {
	defer close(w.done)
	for {
		var header []byte
		select {
		case header = <-w.next:
		case <-w.stop:
			if len(w.next) == 0 {
				return
			}
			continue
		}
		if w.err = w.note.write(header); w.err != nil {
			w.failed()
			return
		}
		select {
		case <-time.After(keyNoteInterval):
		case <-w.stop:
		}
	}
}
