package doortest

import (
	"context"
	"slices"

	"tidewater/internal/door/desk"
	"tidewater/internal/recency"
	"tidewater/protocol"
)

// seated is a backend with one operator's key. Unless its state has a horizon, that is the time of the last block.
type seated struct {
	desk.Backend
	sequencer *Sequencer
	seat      int
}

func (s *seated) State() desk.State {
	state := s.Backend.State()
	if head := s.sequencer.Archive.Head(); head != nil && state.Horizon == 0 {
		state.Horizon = head.Result.Time
	}
	state.Notary = s
	return state
}

// Seek leaves all to the archive.
func (*seated) Seek(protocol.ID, uint64) (position uint64, placed bool) { return 0, false }

func (s *seated) SignNevers(lists [][]protocol.ID) []protocol.Never {
	return s.sequencer.SignNevers(s.seat, lists)
}

// SignNevers signs as one of the operators, whether or not it is true.
func (s *Sequencer) SignNevers(seat int, lists [][]protocol.ID) []protocol.Never {
	s.seating.Lock()
	defer s.seating.Unlock()
	return s.Genesis.Latest().SignNevers(seat, s.keys[seat], lists)
}

func (s *seated) SignClock(nonce protocol.Hash, time protocol.Stamp) (protocol.SignedClock, bool) {
	return s.sequencer.SignClock(s.seat, nonce, time), true
}

// SignClock signs as one of the operators, whatever the time is.
func (s *Sequencer) SignClock(seat int, nonce protocol.Hash, time protocol.Stamp) protocol.SignedClock {
	s.seating.Lock()
	defer s.seating.Unlock()
	return s.Genesis.Latest().SignClock(seat, s.keys[seat], nonce, time)
}

func (s *seated) SignSection(section *protocol.Section) (protocol.SectionVote, bool) {
	return s.sequencer.SignSection(s.seat, section), true
}

// SignSection signs as one of the operators, whatever the feed holds.
func (s *Sequencer) SignSection(seat int, section *protocol.Section) protocol.SectionVote {
	s.seating.Lock()
	defer s.seating.Unlock()
	return s.Genesis.Latest().SignSection(seat, s.keys[seat], section)
}

// clocksBeside stands in for the doors of all seats but one.
func (s *Sequencer) clocksBeside(seat int) func() []recency.Source {
	return func() (sources []recency.Source) {
		for other := range s.Genesis.N() {
			if other != seat {
				sources = append(sources, func(_ context.Context, nonce protocol.Hash, _ int) ([]protocol.SignedClock, error) {
					return []protocol.SignedClock{s.SignClock(other, nonce, s.State().Clock)}, nil
				})
			}
		}
		return sources
	}
}

// corroborate has every seat deny what one has. They all share one state.
func (s *Sequencer) corroborate(_ context.Context, ids []protocol.ID, found func(*protocol.NeverProof)) {
	for part := range slices.Chunk(ids, protocol.MaxNeverIDs) {
		for seat := range s.Genesis.N() {
			found(&protocol.NeverProof{Statements: []*protocol.Never{&s.SignNevers(seat, [][]protocol.ID{part})[0]}})
		}
	}
}
