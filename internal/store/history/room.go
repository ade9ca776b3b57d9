package history

import (
	"cmp"
	"errors"
	"fmt"
)

// FullRoom is the memory in which either end of a copy works at its best. A sender's runs take half of its room. So at a
// reader with as much, a quarter is left for the bundle that it is making, and a quarter for the block that it is reading.
const FullRoom = 256 << 20

// What the parts of a copy take in memory at most, in bytes.
const (
	runWeight, txWeight, entryWeight = 256, 224, 48
	// Of each byte in a frame or a bundle: as it is gathered and copied, and once it is decoded.
	gatheredWeight, decodedWeight = 3, 5
)

// ErrNoRoom means that a copy was broken off to spare memory. Its sender may be honest, since that decides when runs are forgotten.
var ErrNoRoom = errors.New("the reports do not fit in the memory that this node has for them")

func weighRuns(runs, txs int) int { return runs*runWeight + txs*txWeight }

// load is what a reader holds.
type load struct {
	runs  int // Those that later segments may name.
	block int // The parts of the next block.
	// admit, if set, fails if the reader may not hold so much.
	admit func(bytes int) error
}

// expect comes before a frame is read.
func (l *load) expect(kind byte, size int) error {
	if l.admit == nil {
		return nil
	}
	weight := size * (gatheredWeight + decodedWeight)
	if kind == frameCheckpoint || kind == frameFork {
		l.block, weight = l.block+size*gatheredWeight, 0
	}
	return l.admit(l.runs + l.block + weight)
}

// bundleRoom is the size at which a bundle ends, at the next certificate. Bundles are stored condensed, in about
// a twelfth, and each must name again the runs that straddle its start. So they are as large as the room allows.
func (m *Importer) bundleRoom() int {
	return min(cmp.Or(m.Room, FullRoom), FullRoom) / 4 / (gatheredWeight + decodedWeight)
}

// admit fails if the Importer has no room for what its reader holds.
func (m *Importer) admit(reading int) error {
	held := reading + m.buffer.Len()*gatheredWeight + min(m.buffer.Len(), 2*m.bundleRoom())*decodedWeight
	if m.Room == 0 || held <= max(m.Room, m.enlarged) {
		return nil
	}
	if m.proven == 0 && m.enlarged == 0 && m.Enlarge != nil {
		if m.enlarged = m.Enlarge(); held <= m.enlarged {
			return nil
		}
	}
	return fmt.Errorf("%w, which is %d MiB", ErrNoRoom, max(m.Room, m.enlarged)>>20)
}
