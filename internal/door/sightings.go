package door

import (
	"encoding/binary"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/internal/door/seam"
	"tidewater/protocol"
)

// sightings remembers references. It may forget any, and only a forgery's is kept whole,
// so nothing but a charge rests on the others. Every repeat still goes to the desk.
type sightings struct {
	cells  []atomic.Uint32
	secret uint64
	forged *lru.Cache[protocol.Ref, struct{}]
}

func newSightings(cells int, secret uint64) *sightings {
	forged, _ := lru.New[protocol.Ref, struct{}](badVerdicts) // fails only for a size below one
	return &sightings{cells: make([]atomic.Uint32, cells), secret: secret | 1, forged: forged}
}

// cell mixes a secret into the hash that ends ref, so that nobody can choose whom to collide with.
func (s *sightings) cell(ref *protocol.Ref, scope uint64) (cell *atomic.Uint32, mark uint32) {
	place := (binary.LittleEndian.Uint64(ref[24:]) + scope) * s.secret
	return &s.cells[place>>32&uint64(len(s.cells)-1)], binary.LittleEndian.Uint32(ref[20:]) ^ uint32(scope)
}

// warm fetches the items' cells side by side. Each note would otherwise wait for memory in turn.
func (s *sightings) warm(items []seam.Item) {
	for i := range items {
		cell, _ := s.cell(&items[i].Ref, 0)
		cell.Load()
	}
}

// note records ref within a scope, and reports whether it was there.
func (s *sightings) note(ref *protocol.Ref, scope uint64) bool {
	cell, mark := s.cell(ref, scope)
	return cell.Swap(mark) == mark
}
