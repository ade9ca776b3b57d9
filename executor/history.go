package executor

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math"
	"slices"

	"tidewater/protocol"
)

// Where the rules change, event numbers skip ahead by an amount that depends on the position. A copy that changed elsewhere,
// or not at all, then uses numbers that this one does not. The amounts leave 500 changes below 2^53, which JavaScript holds exactly.
const (
	leastSkip, skips = 1 << 36, 1 << 45
	// farAhead is further than a reader waits for a copy to catch up.
	farAhead = 1 << 32
)

var (
	errOtherHistory = errors.New("that cursor is from another history than this copy's: a change of rules has replaced those events")
	errFarAhead     = errors.New("this copy is far from that cursor: it is behind, or has another history")
)

// era is the cursors from First to Last, between two changes of rules.
type era struct {
	Name  string `json:"name"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

func newEra(history protocol.Hash, first uint64) era {
	return era{hex.EncodeToString(history[:8]), first, math.MaxUint64}
}

// eras rise, and the last has no end.
type eras []era

// nameAt returns the name of a cursor's era, or nothing if it is in none.
func (all eras) nameAt(cursor uint64) string {
	for _, e := range slices.Backward(all) {
		if e.First <= cursor && cursor <= e.Last {
			return e.Name
		}
	}
	return ""
}

// beginEra skips numbers. A block has those of one era, so it seals the open one.
func (m *mail) beginEra(history protocol.Hash) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.seal(); err != nil {
		return err
	}
	first := m.Next + leastSkip + binary.BigEndian.Uint64(history[8:])%skips
	all := slices.Concat(m.Eras, eras{newEra(history, first)}) // readers and snapshots share the old ones
	all[len(all)-2].Last = m.Next
	m.Eras, m.First, m.Next = all, first, first
	return nil
}

// cursor is where a reader asked to begin. The history may be empty.
type cursor struct {
	number  uint64
	history string
}

// check refuses a cursor that this copy would not have given. A copy that is behind may learn that only later.
func (m *mail) check(c *cursor) error {
	switch name := m.Eras.nameAt(c.number); {
	case c.number > m.Next+farAhead:
		return errFarAhead
	case name == "" || c.history != "" && c.history != name:
		return errOtherHistory
	}
	return nil
}
