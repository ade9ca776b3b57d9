package door

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/internal/prefetch"
	"tidewater/protocol"
)

// sightings remembers references, and the fingerprints of bundles. It may
// forget any. A cell holds only part of a name, so a match there can cause a
// charge but never a verdict. Every repeat still goes to the desk.
type sightings struct {
	cells  []atomic.Uint32
	secret uint64
	forged *lru.Cache[protocol.Ref, struct{}]

	mu   sync.Mutex
	good []protocol.Ref // those that passed their check, since clients retry most when time is shortest
}

func newSightings(cells int, secret uint64) *sightings {
	forged, _ := lru.New[protocol.Ref, struct{}](badVerdicts) // fails only for a size below one
	return &sightings{cells: make([]atomic.Uint32, cells), secret: secret | 1, forged: forged, good: make([]protocol.Ref, cells/4)}
}

// cell mixes a secret into the hash that ends ref, so that nobody can choose whom to collide with.
func (s *sightings) cell(ref *protocol.Ref, scope uint64) (cell *atomic.Uint32, mark uint32) {
	place := (binary.LittleEndian.Uint64(ref[24:]) + scope) * s.secret
	return &s.cells[place>>32&uint64(len(s.cells)-1)], binary.LittleEndian.Uint32(ref[20:]) ^ uint32(scope)
}

// expect starts to fetch a reference's cell. Each note would otherwise wait for memory in turn.
func (s *sightings) expect(ref *protocol.Ref) {
	cell, _ := s.cell(ref, 0)
	prefetch.Value(cell)
}

// note records ref within a scope, and reports whether it was there.
func (s *sightings) note(ref *protocol.Ref, scope uint64) bool {
	cell, mark := s.cell(ref, scope)
	return cell.Swap(mark) == mark
}

func (s *sightings) slot(ref *protocol.Ref) *protocol.Ref {
	return &s.good[binary.LittleEndian.Uint64(ref[24:])*s.secret>>32&uint64(len(s.good)-1)]
}

// noteGood records the references that have no code.
func (s *sightings) noteGood(refs []protocol.Ref, codes []protocol.Code) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range refs {
		if prefetch.Value(s.slot(&refs[min(i+ahead, len(refs)-1)])); codes[i] == 0 {
			*s.slot(&refs[i]) = refs[i]
		}
	}
}

// isGood reports whether these very bytes have passed a check.
func (s *sightings) isGood(ref *protocol.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *s.slot(ref) == *ref
}
