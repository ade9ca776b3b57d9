package archive

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	// maxGapBytes is as much as can be copied for the price of a system call.
	maxGapBytes  = 8 << 10
	maxReadBytes = 256 << 10
)

var readBuffers = sync.Pool{New: func() any { return new([maxReadBytes]byte) }}

// rooms take the bodies that are read only to be hashed.
var rooms = sync.Pool{New: func() any { return new([]byte) }}

// stretch is bodies that follow each other both in the log and in the answer.
type stretch struct {
	loc  wal.Loc
	into []byte
}

func (s stretch) end() wal.Loc { return s.loc + wal.Loc(len(s.into)) }

// readBodies returns the slots' bodies, unverified but for checksums. Bodies lie in the order of
// their arrival, which is close to that of the feed, so few reads get them all.
// They are put in room, which grows to fit them, unless it is nil.
func readBodies(log *wal.Log, slots []slot, room *[]byte) (*protocol.Bodies, error) {
	total := 0
	for i, s := range slots {
		if i == 0 || !s.continues(slots[i-1]) {
			total += int(s.length)
		}
	}
	if room == nil {
		room = new([]byte)
	}
	if len(*room) < total {
		*room = make([]byte, total)
	}
	all, offset := *room, 0
	bodies, stretches := &protocol.Bodies{Txs: make([]protocol.Tx, 0, len(slots))}, []stretch(nil)
	for i, s := range slots {
		if i > 0 && s.continues(slots[i-1]) {
			bodies.AddCall(bodies.Call(i-1).Bundle, int(s.call))
			continue
		}
		end := offset + int(s.length)
		unit := all[offset:end:end]
		if s.bundled {
			bodies.AddCall(unit, int(s.call))
		} else {
			bodies.AddTx(unit)
		}
		if n := len(stretches) - 1; n >= 0 && stretches[n].end() == s.loc && len(stretches[n].into)+len(unit) <= maxReadBytes {
			stretches[n].into = all[offset-len(stretches[n].into) : end]
		} else {
			stretches = append(stretches, stretch{s.loc, unit})
		}
		offset = end
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return cmp.Compare(a.loc, b.loc) })

	buffer := readBuffers.Get().(*[maxReadBytes]byte)
	defer readBuffers.Put(buffer)
	for len(stretches) > 0 {
		count, err := readNeighbours(log, stretches, buffer[:])
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = damagef("%w", err)
		}
		if err != nil {
			return nil, err
		}
		stretches = stretches[count:]
	}
	for i, call := range bodies.Calls {
		if call.Bundle != nil && !bodies.Continues(i) && checksumOf(call.Bundle) != slots[i].checksum {
			return nil, damagef("the bundle at log address %d has a wrong checksum", slots[i].loc)
		}
	}
	return bodies, nil
}

// readNeighbours fills as many stretches as one read can, and counts them.
func readNeighbours(log *wal.Log, stretches []stretch, buffer []byte) (int, error) {
	start, end := stretches[0].loc, stretches[0].end()
	limit, err := log.Limit(start)
	if err != nil {
		return 0, err
	}
	limit = min(limit, start+wal.Loc(len(buffer)))
	count := 1
	for ; count < len(stretches) && stretches[count].loc <= end+maxGapBytes && stretches[count].loc < limit && stretches[count].end() <= limit; count++ {
		end = max(end, stretches[count].end())
	}
	if count == 1 {
		return 1, log.ReadAt(stretches[0].into, start)
	}
	if err := log.ReadAt(buffer[:end-start], start); err != nil {
		return 0, err
	}
	for _, s := range stretches[:count] {
		copy(s.into, buffer[s.loc-start:])
	}
	return count, nil
}
