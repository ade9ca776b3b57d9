package admit

import (
	"hash/maphash"
	"slices"
	"time"
)

const (
	meterCells = 1 << 16 // in each of two rows: 4 MiB in all
	seenCells  = 1 << 19 // 2 MiB, about a second of the heaviest load
	lookAhead  = 16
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

// lucks is how many classes of luck are metered.
const lucks = 7

// A cell's offered[k] counts what came in frames whose luck was under 2^-k.
type cell struct {
	offered  [lucks]float32
	admitted float32
}

// classOf returns the last class that a frame's luck counts in.
func classOf(luck float32) (class int) {
	for ; class < lucks-1 && luck < 0.5; luck *= 2 {
		class++
	}
	return class
}

func newMeter() *meter { return &meter{seed: maphash.MakeSeed(), weight: 1, scale: 1} }

func (m *meter) advance(now time.Duration) {
	m.scale = min(m.scale, float32(decay(now-m.origin, time.Second)))
	if now-m.origin > rescaleAfter {
		for row := range m.rows {
			for i := range m.rows[row] {
				cell := &m.rows[row][i]
				for class := range cell.offered {
					cell.offered[class] *= m.scale
				}
				cell.admitted *= m.scale
			}
		}
		m.origin, m.scale = now, 1
	}
	m.weight = 1 / m.scale
}

// usage is one request's view of its account's two cells.
type usage struct {
	meter         *meter
	first, second *cell
	// fresh is false if a table of recent IDs has the request's.
	fresh bool
	// The Controller sets lucky, to the rate of earlier frames as lucky as this.
	lucky float32
}

// look appends each request's usage. The table of IDs is read in a loop of its
// own, so that the cache misses overlap.
func (m *meter) look(usages []usage, requests []Request) []usage {
	var ids [lookAhead]uint64
	for chunk := range slices.Chunk(requests, lookAhead) {
		first := len(usages)
		for i := range chunk {
			hash := maphash.Bytes(m.seed, chunk[i].Account[:])
			usages = append(usages, usage{meter: m, first: &m.rows[0][hash%meterCells], second: &m.rows[1][hash>>32%meterCells]})
			ids[i] = maphash.Bytes(m.seed, chunk[i].ID[:])
		}
		for i, hash := range ids[:len(chunk)] {
			slot, mark := &m.seen[hash%seenCells], uint32(hash>>32)
			usages[first+i].fresh, *slot = *slot != mark, mark
		}
	}
	return usages
}

func (u usage) offer(class int) {
	for k := range class + 1 {
		u.first.offered[k] += u.meter.weight
		u.second.offered[k] += u.meter.weight
	}
}

func (u usage) admit() {
	u.first.admitted += u.meter.weight
	u.second.admitted += u.meter.weight
}

func (u usage) offered(class int) float32 {
	return min(u.first.offered[class], u.second.offered[class]) * u.meter.scale
}

func (u usage) admitted() float32 { return min(u.first.admitted, u.second.admitted) * u.meter.scale }
