package door

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// sightings remembers references, and the fingerprints of bundles. It may
// forget any. A cell holds only part of a name, so a match there can cause a
// charge but never a verdict. Every repeat still goes to the desk.
type sightings struct {
	cells  []atomic.Uint64 // a mark, and below it a place
	secret uint64
	forged *lru.Cache[protocol.Ref, struct{}]
	places atomic.Uint32 // given out so far

	// good is a ring of those that passed their check, since clients retry most when time is
	// shortest. A place only says where to look: the whole fingerprint must be there.
	mu   sync.Mutex
	good []protocol.Ref
}

func newSightings(cells int, secret uint64) *sightings {
	forged, _ := lru.New[protocol.Ref, struct{}](badVerdicts) // fails only for a size below one
	return &sightings{cells: make([]atomic.Uint64, cells), secret: secret | 1, forged: forged, good: make([]protocol.Ref, cells/4)}
}

// cell mixes a secret into the hash that ends ref, so that nobody can choose whom to collide with.
func (s *sightings) cell(ref *protocol.Ref, scope uint64) (cell *atomic.Uint64, mark uint64) {
	at := (binary.LittleEndian.Uint64(ref[24:]) + scope) * s.secret
	return &s.cells[at>>32&uint64(len(s.cells)-1)], uint64(binary.LittleEndian.Uint32(ref[20:]) ^ uint32(scope))
}

// expect starts to fetch a reference's cell. Each note would otherwise wait for memory in turn.
func (s *sightings) expect(ref *protocol.Ref) {
	cell, _ := s.cell(ref, 0)
	prefetch.Value(cell)
}

// note records ref within a scope other than zero, and reports whether it was there.
func (s *sightings) note(ref *protocol.Ref, scope uint64) bool {
	cell, mark := s.cell(ref, scope)
	return cell.Swap(mark<<32)>>32 == mark
}

// see records ref, reports whether it was there, and returns the place for its verdict.
func (s *sightings) see(ref *protocol.Ref) (place uint32, again bool) {
	cell, mark := s.cell(ref, 0)
	if old := cell.Load(); old>>32 == mark {
		return uint32(old), true
	}
	place = s.places.Add(1)
	return place, cell.Swap(mark<<32|uint64(place))>>32 == mark
}

func (s *sightings) slot(place uint32) *protocol.Ref { return &s.good[place&uint32(len(s.good)-1)] }

// noteGood records the fingerprints that have no code.
func (s *sightings) noteGood(prints []protocol.Ref, places []uint32, codes []protocol.Code) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range prints {
		if prefetch.Value(s.slot(places[min(i+ahead, len(places)-1)])); codes[i] == 0 {
			*s.slot(places[i]) = prints[i]
		}
	}
}

// isGood reports whether these very bytes have passed a check.
func (s *sightings) isGood(fingerprint *protocol.Ref, place uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *s.slot(place) == *fingerprint
}
