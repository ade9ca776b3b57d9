package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"tidewater/protocol"
)

const stateVersion = 2

// state is saved as one file, so the cursor can never be ahead of the book or
// behind it.
type state struct {
	Version int           `json:"version"`
	Network protocol.Hash `json:"network"`
	// Next is the cursor: the first position that Book has not executed.
	Next uint64 `json:"next"`
	// Logged is the size that the event log had at that point.
	Logged int64 `json:"logged"`
	Book   book  `json:"book"`
}

// store keeps a state and its event log in one folder. After a crash at any
// point, the log is cut back to the saved state and the feed supplies the rest
// again, so each event stands in it exactly once.
type store struct {
	state
	dir  string
	lock *flock.Flock
	log  *os.File
}

func openStore(dir string, network protocol.Hash) (_ *store, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	s := &store{state: state{Version: stateVersion, Network: network, Book: newBook()}, dir: dir, lock: flock.New(filepath.Join(dir, "lock"))}
	if locked, err := s.lock.TryLock(); !locked {
		return nil, errors.Join(fmt.Errorf("%s is in use", dir), err)
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	text, err := os.ReadFile(filepath.Join(dir, "state.json"))
	if err == nil {
		err = json.Unmarshal(text, &s.state)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("the state in %s: %w", dir, err)
	}
	if s.Version == 1 { // version 1 saved no spent nonces
		for _, o := range slices.Concat(s.Book.Bids, s.Book.Asks) {
			_ = s.Book.Spent.add(o.Account, o.Nonce) // a refused nonce is as good as spent
		}
		s.Version = stateVersion
	}
	if s.Version != stateVersion || s.Network != network {
		return nil, fmt.Errorf("%s belongs to another network or version", dir)
	}
	if s.log, err = os.OpenFile(filepath.Join(dir, "events.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err != nil {
		return nil, err
	}
	if info, err := s.log.Stat(); err != nil || info.Size() < s.Logged {
		return nil, errors.Join(fmt.Errorf("the event log in %s has lost its end", dir), err)
	}
	return s, s.log.Truncate(s.Logged)
}

// commit makes events durable, and then the state that they led to.
func (s *store) commit(events []byte) error {
	if err := writeDurably(s.log, events); err != nil {
		return err
	}
	s.Logged += int64(len(events))
	text, err := json.Marshal(s.state)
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
	dir, err := os.Open(s.dir)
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
	_ = s.lock.Unlock()
}
