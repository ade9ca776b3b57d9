package clock

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/protocol"
)

// A probe is a version byte and one 8-byte stamp (a ping), or four and a byte for started (its answer).
const (
	probeVersion = 1
	pingSize     = 1 + 8
	answerSize   = 1 + 4*8 + 1

	// maxReading leaves room to add and subtract a few readings without overflow.
	maxReading protocol.Stamp = protocol.MaxStamp / 8
)

type probe struct {
	sent     protocol.Stamp // on the asker's monotonic clock
	answered bool
	// The answerer's three clocks, read together.
	monotonic, clock, wall protocol.Stamp
	// started says that its clock has been set by its peers', and is not just its wall clock.
	started bool
}

func (p probe) encode() []byte {
	stamps := []protocol.Stamp{p.sent, p.monotonic, p.clock, p.wall}
	if !p.answered {
		stamps = stamps[:1]
	}
	b := append(make([]byte, 0, answerSize), probeVersion)
	for _, stamp := range stamps {
		b = binary.BigEndian.AppendUint64(b, uint64(stamp))
	}
	switch {
	case p.started:
		return append(b, 1)
	case p.answered:
		return append(b, 0)
	}
	return b
}

func decodeProbe(b []byte) (probe, error) {
	if len(b) != pingSize && len(b) != answerSize {
		return probe{}, fmt.Errorf("clock: probe of %d bytes, want %d or %d", len(b), pingSize, answerSize)
	}
	if b[0] != probeVersion {
		return probe{}, fmt.Errorf("clock: probe version %d, want %d", b[0], probeVersion)
	}
	var stamps [4]protocol.Stamp
	for i := range len(b) / 8 {
		v := binary.BigEndian.Uint64(b[1+8*i:])
		if v > uint64(maxReading) {
			return probe{}, errors.New("clock: probe holds a time out of range")
		}
		stamps[i] = protocol.Stamp(v)
	}
	answered := len(b) == answerSize
	if answered && b[answerSize-1] > 1 {
		return probe{}, errors.New("clock: probe holds an unknown flag")
	}
	return probe{stamps[0], answered, stamps[1], stamps[2], stamps[3], answered && b[answerSize-1] == 1}, nil
}
