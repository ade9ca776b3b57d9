package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"go.etcd.io/bbolt"

	"tidewater/protocol"
)

// store keeps a state and its event log in one folder. After a crash at any
// point, the log is cut back to the saved state and the feed supplies the rest
// again, so each event stands in it exactly once.
type store struct {
	state
	dir   string
	lock  *flock.Flock
	log   *os.File
	shelf shelf
}

func openStore(dir string, network protocol.Hash) (_ *store, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	s := &store{state: state{Version: stateVersion, Network: network, Book: newBook()}, dir: dir, lock: flock.New(filepath.Join(dir, "lock"))}
	if locked, err := s.lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("%s is in use", dir)
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	text, err := os.ReadFile(filepath.Join(dir, "state.json"))
	fresh := errors.Is(err, os.ErrNotExist)
	if err == nil {
		s.state, err = decodeState(text)
	}
	if err != nil && !fresh {
		return nil, fmt.Errorf("the state in %s: %w", dir, err)
	}
	if s.Network != network {
		return nil, fmt.Errorf("%s belongs to another network", dir)
	}
	if s.log, err = os.OpenFile(filepath.Join(dir, "events.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err != nil {
		return nil, err
	}
	if info, err := s.log.Stat(); err != nil || info.Size() < s.Logged {
		return nil, errors.Join(fmt.Errorf("the event log in %s has lost its end", dir), err)
	} else if fresh && info.Size() > 0 {
		return nil, fmt.Errorf("%s has an event log but has lost its state: restore the folder, or empty it to replay the feed", dir)
	}
	if err := s.openShelf(); err != nil {
		return nil, fmt.Errorf("the grants in %s: %w", dir, err)
	}
	if fresh { // a state before the first event, so that a log without one means damage
		return s, errors.Join(s.commit(nil), syncDir(filepath.Join(dir, "..")))
	}
	return s, s.log.Truncate(s.Logged)
}

func (s *store) openShelf() (err error) {
	if s.shelf.db, err = bbolt.Open(filepath.Join(s.dir, "grants.db"), 0o644, nil); err != nil {
		return err
	}
	s.Book.Keys.Shelf = &s.shelf
	if err := s.shelve(s.Book.Keys.Records()); err != nil { // a crash may have come first
		return err
	}
	if s.shelf.sum() != s.Shelved || s.shelf.err != nil {
		return cmp.Or(s.shelf.err, errDamaged)
	}
	return nil
}

func (s *store) shelve(records map[string][]byte) error {
	if err := s.shelf.put(records); err != nil {
		return err
	}
	s.Book.Keys.Shelved()
	return nil
}

// commit makes events durable, then the state that they led to, and then moves its grants to the shelf.
func (s *store) commit(events []byte) error {
	records := s.Book.Keys.Records()
	if s.Shelved += s.shelf.change(records); s.shelf.err != nil {
		return fmt.Errorf("the grants in %s: %w", s.dir, s.shelf.err)
	}
	if err := writeDurably(s.log, events); err != nil {
		return err
	}
	s.Logged += int64(len(events))
	text, err := s.encode()
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(s.dir, "state.json.new"))
	if err != nil {
		return err
	}
	if err := errors.Join(writeDurably(file, text), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(s.dir, "state.json")); err != nil {
		return err
	}
	if err := syncDir(s.dir); err != nil {
		return err
	}
	return s.shelve(records)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func writeDurably(file *os.File, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.Sync()
}

func (s *store) close() {
	_ = s.log.Close() // all that counts is synced
	if s.Book.Keys.Shelf = nil; s.shelf.db != nil {
		_ = s.shelf.db.Close()
	}
	_ = s.lock.Unlock()
}
