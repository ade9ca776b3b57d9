package archive

import (
	"encoding/binary"
	"hash/crc32"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// A piece has one slot for each unit, as differences from the slot before. In a piece of bundledVersion, each is followed
// by how many calls of a bundle it stands for, or 0 in format 1. A bundle's then has the first one's index, and a checksum.

// Each of these bits of a slot says that a field is not the usual one, and follows.
const (
	newLength = 1 << iota // The usual is the previous slot's.
	newBatch              // The usual is one above the previous slot's.
	newTime               // The usual is the previous slot's.
	flagBits  = iota
)

// slot is what a position needs besides its body. Those of one bundle differ only in call.
type slot struct {
	loc    wal.Loc // Of the whole unit, like length.
	batch  uint64
	time   protocol.Stamp
	length uint32
	// No entry binds a bundle's signatures, so only its checksum shows damage to them.
	checksum uint32
	call     uint16
	bundled  bool
}

// continues reports whether s is the call after last, in the same copy of a bundle.
func (s slot) continues(last slot) bool {
	return s.bundled && s.loc == last.loc && s.call == last.call+1
}

func checksumOf(body []byte) uint32 { return crc32.Checksum(body, castagnoli) }

// appendSlots encodes the slots of the entries from low on, which are those of units.
func appendSlots(b []byte, entries []protocol.Entry, low int, units []unit, version byte) []byte {
	var last slot
	for i, u := range units {
		from, to := max(int(u.entry), low), len(entries)
		if i+1 < len(units) {
			to = int(units[i+1].entry)
		}
		next := slot{loc: u.loc, length: u.length, batch: entries[from].Batch, time: entries[from].Time}
		if b, last = appendSlot(b, last, next), next; u.calls > 0 {
			b = binary.AppendVarint(binary.AppendVarint(b, int64(to-from)), int64(int(u.call)+from-int(u.entry)))
			b = binary.AppendVarint(b, int64(u.checksum))
		} else if version == bundledVersion {
			b = append(b, 0)
		}
	}
	return b
}

func appendSlot(b []byte, last, next slot) []byte {
	head := (int64(next.loc) - int64(last.loc) - int64(last.length)) << flagBits
	if next.length != last.length {
		head |= newLength
	}
	if next.batch != last.batch+1 {
		head |= newBatch
	}
	if next.time != last.time {
		head |= newTime
	}
	b = binary.AppendVarint(b, head)
	if head&newLength != 0 {
		b = binary.AppendVarint(b, int64(next.length)-int64(last.length))
	}
	if head&newBatch != 0 {
		b = binary.AppendVarint(b, int64(next.batch-last.batch))
	}
	if head&newTime != 0 {
		b = binary.AppendVarint(b, int64(next.time-last.time))
	}
	return b
}

// decodeSlots fills in a slot for each position.
func decodeSlots(slots []slot, b []byte, version uint8) error {
	ok := true
	next := func() int64 {
		value, n := binary.Varint(b)
		ok, b = ok && n > 0, b[max(n, 0):]
		return value
	}
	var s slot
	for len(slots) > 0 && ok {
		head := next()
		s.loc += wal.Loc(s.length) + wal.Loc(head>>flagBits)
		if head&newLength != 0 {
			s.length += uint32(next())
		}
		if head&newBatch != 0 {
			s.batch += uint64(next())
		} else {
			s.batch++
		}
		if head&newTime != 0 {
			s.time += protocol.Stamp(next())
		}
		var calls int64
		if version == bundledVersion {
			calls = next()
		}
		if calls == 0 {
			ok = ok && int(s.length) >= protocol.TxOverhead && int(s.length) <= protocol.MaxTxSize
			slots[0], slots = s, slots[1:]
			continue
		}
		first, checksum := next(), next()
		if calls < 0 || calls > int64(len(slots)) || first < 0 || first > protocol.MaxBundleCalls-calls {
			return errMalformed
		}
		ok = ok && int(s.length) >= protocol.BundleHeaderSize && s.length <= protocol.MaxBundleSize
		for i := range calls {
			slots[i] = s
			slots[i].bundled, slots[i].call, slots[i].checksum = true, uint16(first+i), uint32(checksum)
		}
		slots = slots[calls:]
	}
	if !ok || len(b) > 0 {
		return errMalformed
	}
	return nil
}
