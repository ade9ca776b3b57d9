package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"tidewater/protocol"
)

// stateVersion rises with every change of the book's rules, as well as of the file.
const stateVersion = 4

var errDamaged = errors.New("the file is damaged: restore the folder, or empty it to replay the feed")

// state is saved as one file, so the cursor can never be ahead of the book or
// behind it.
type state struct {
	Version int           `json:"version"`
	Network protocol.Hash `json:"network"`
	// Next is the cursor: the first position that Book has not executed.
	Next uint64 `json:"next"`
	// Logged is the size that the event log had at that point.
	Logged int64 `json:"logged"`
	// Shelved is the sum of the shelf, once it has the grants that are still in Book.
	Shelved uint32 `json:"shelved,omitempty"`
	Book    book   `json:"book"`
	// earlierRules is true of a state that an earlier program saved. A replay would not reach it.
	earlierRules bool
}

// summed is a state with its checksum. Before version 3, the file was the bare state.
type summed struct {
	// Version repeats the state's, so that earlier programs refuse the file.
	Version int             `json:"version"`
	State   json.RawMessage `json:"state"`
	CRC32   uint32          `json:"crc32"`
}

func (s *state) encode() ([]byte, error) {
	text, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	return json.Marshal(summed{stateVersion, text, crc32.ChecksumIEEE(text)})
}

func decodeState(text []byte) (state, error) {
	s, file := state{Book: newBook()}, summed{}
	if err := json.Unmarshal(text, &file); err != nil {
		return s, err
	}
	if file.State != nil {
		if text = file.State; crc32.ChecksumIEEE(text) != file.CRC32 {
			return s, errDamaged
		}
	}
	if err := json.Unmarshal(text, &s); err != nil {
		return s, err
	}
	if s.Version < 1 || s.Version > stateVersion {
		return s, fmt.Errorf("it has version %d, and this program reads 1 to %d", s.Version, stateVersion)
	}
	if s.Version == 1 { // version 1 saved no spent nonces
		for _, o := range slices.Concat(s.Book.Bids, s.Book.Asks) {
			_ = s.Book.Spent.add(o.Account, o.Nonce) // a refused nonce is as good as spent
		}
	}
	if s.Version < 3 { // it had no shelf
		for name, record := range s.Book.Keys.Records() {
			s.Shelved += checksum([]byte(name), record)
		}
	}
	// Version 4 changed only what granted keys do, so a book that had none has the results of a replay.
	s.Version, s.earlierRules = stateVersion, s.Version < 3 && s.Next > 0 || s.Version == 3 && s.Shelved != 0
	return s, nil
}

// checkRules refuses a state that other rules made, unless the venue has chosen to keep its results.
func (s *state) checkRules(keepResults bool) error {
	if s.earlierRules && !keepResults {
		return fmt.Errorf("earlier rules executed its first %d positions, so a copy that replays the feed may disagree with it: "+
			"run once with -keep-results and start every other copy from a copy of this folder, or empty it to replay the feed", s.Next)
	}
	return nil
}
