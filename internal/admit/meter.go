package admit

import (
	"hash/maphash"
	"time"

	"tidewater/protocol"
)

const (
	meterCells = 1 << 16 // in each of two rows: 1 MiB in all
	seenCells  = 1 << 19 // 2 MiB, about a second of the heaviest load
	// rescaleAfter keeps the growing weight well inside a float32.
	rescaleAfter = 16 * time.Second
)

// meter estimates every account's rate over the last second or so, in fixed
// memory. It is a count-min sketch, so it can only overestimate, and by little:
// the total rate over meterCells. Its seed is secret, so nobody can pick keys
// that share both cells of a victim.
//
// Rather than make all cells fade, it gives newer transactions more weight.
type meter struct {
	seed   maphash.Seed
	origin time.Duration
	weight float32 // of a transaction that arrives now
	scale  float32 // 1/weight
	rows   [2][meterCells]cell
	seen   [seenCells]uint32
}

type cell struct{ offered, admitted float32 }

func newMeter() *meter { return &meter{seed: maphash.MakeSeed(), weight: 1, scale: 1} }

func (m *meter) advance(now time.Duration) {
	m.scale = min(m.scale, float32(decay(now-m.origin, time.Second)))
	if now-m.origin > rescaleAfter {
		for row := range m.rows {
			for i := range m.rows[row] {
				m.rows[row][i].offered *= m.scale
				m.rows[row][i].admitted *= m.scale
			}
		}
		m.origin, m.scale = now, 1
	}
	m.weight = 1 / m.scale
}

// firstSight reports whether id is new, as far as a table of recent IDs can tell.
func (m *meter) firstSight(id *protocol.ID) bool {
	hash := maphash.Bytes(m.seed, id[:])
	slot, mark := &m.seen[hash%seenCells], uint32(hash>>32)
	fresh := *slot != mark
	*slot = mark
	return fresh
}

// usage is one account's two cells.
type usage struct {
	meter         *meter
	first, second *cell
}

func (m *meter) account(key *protocol.PublicKey) usage {
	hash := maphash.Bytes(m.seed, key[:])
	return usage{m, &m.rows[0][hash%meterCells], &m.rows[1][hash>>32%meterCells]}
}

func (u usage) offer() {
	u.first.offered += u.meter.weight
	u.second.offered += u.meter.weight
}

func (u usage) admit() {
	u.first.admitted += u.meter.weight
	u.second.admitted += u.meter.weight
}

func (u usage) offered() float32  { return min(u.first.offered, u.second.offered) * u.meter.scale }
func (u usage) admitted() float32 { return min(u.first.admitted, u.second.admitted) * u.meter.scale }
