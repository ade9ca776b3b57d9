package wal

import (
	"encoding/binary"
	"errors"
	"io"
)

// The sync marker has two slots for the floor too, which are written as those of the cut are.
const floorSlotBytes = 64

// Floor says what retention has deleted: the positions and the blocks below these.
type Floor struct {
	Position, Height uint64
}

// Hollowed says that the files below an address may have holes, which may have cost the blocks below a height.
type Hollowed struct {
	Below  Loc
	Height uint64
}

// floorRecord is a slot, but for its checksum. The higher turn counts.
type floorRecord struct {
	Turn uint64
	Floor
	Hollowed Hollowed
}

// Floor returns the last that was recorded, if any was.
func (l *Log) Floor() (floor Floor, recorded bool) {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	return l.floor.Floor, l.floor.Turn > 0
}

// Hollowed returns the last that was recorded.
func (l *Log) Hollowed() Hollowed {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	return l.floor.Hollowed
}

// RecordHollowed makes h durable, unless that takes free space and there is none.
func (l *Log) RecordHollowed(h Hollowed) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	return unlessFull(l.putFloor(l.floor.Floor, h))
}

// RecordFloor makes a floor durable, and then calls remove. Where even that takes
// free space, as on a file system that copies on write, it records the floor afterwards.
func (l *Log) RecordFloor(floor Floor, remove func() error) error {
	err := l.writeFloor(floor)
	if unlessFull(err) != nil {
		return err
	}
	if removeErr := remove(); removeErr != nil || err == nil {
		return removeErr
	}
	return unlessFull(l.writeFloor(floor))
}

func (l *Log) writeFloor(floor Floor) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	return l.putFloor(floor, l.floor.Hollowed)
}

// LowerFloor durably lowers the record, if it is higher. It is for history that has been fetched again.
func (l *Log) LowerFloor(to Floor) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	return l.putFloor(Floor{min(l.floor.Position, to.Position), min(l.floor.Height, to.Height)}, l.floor.Hollowed)
}

func (l *Log) putFloor(floor Floor, hollowed Hollowed) error {
	if floor == l.floor.Floor && hollowed == l.floor.Hollowed || errors.Is(l.Err(), ErrClosed) {
		return nil
	}
	next := floorRecord{l.floor.Turn + 1, floor, hollowed}
	b, _ := binary.Append(nil, binary.BigEndian, next) // Its size is fixed.
	_, err := l.syncMarker.WriteAt(appendChecksum(b), floorSlotBytes*int64(1+next.Turn%2))
	if err = errors.Join(err, l.syncMarker.Sync()); err == nil {
		l.floor = next
	}
	return err
}

func (l *Log) loadFloor() error {
	for slot := range int64(2) {
		var found floorRecord
		b := make([]byte, binary.Size(found)+4)
		if _, err := l.syncMarker.ReadAt(b, floorSlotBytes*(1+slot)); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if _, err := binary.Decode(b, binary.BigEndian, &found); err == nil && endsInChecksum(b) && found.Turn > l.floor.Turn {
			l.floor = found
		}
	}
	return nil
}
