package wal

import (
	"slices"

	"tidewater/protocol/prefetch"
)

// maxSpareBatches bounds the lists that are kept for AppendLater. A sync serves about twenty calls of it.
const maxSpareBatches = 64

// batch is records that have their addresses and their memory, and are yet to be copied there.
type batch struct {
	at       Loc
	salt     uint32
	synced   Loc
	kind     Kind
	prefix   []byte
	payloads [][]byte
	room     [][]byte
}

// AppendLater is Append of prefix and each payload, for a caller that has no time to read them. It adds
// their addresses to locs. The first Sync or read that needs the records copies them, so none may ever change.
func (l *Log) AppendLater(locs []Loc, kind Kind, prefix []byte, payloads [][]byte) []Loc {
	if len(payloads) == 0 {
		return locs
	}
	length, longest := 0, 0
	for _, payload := range payloads {
		length, longest = length+headerBytes+len(prefix)+len(payload), max(longest, len(prefix)+len(payload))
	}
	if len(prefix) == 0 {
		panic("wal: a record that is copied later has no prefix")
	}
	l.mu.Lock()
	l.makeRoom(kind, longest, length)
	at, b := l.end, l.memory.newBatch()
	*b = batch{at, l.salt, l.synced, kind, prefix, append(b.payloads, payloads...), l.extend(b.room, length)}
	if l.failure == nil {
		l.memory.beginCopy(at)
		l.memory.later = append(l.memory.later, b)
	}
	l.mu.Unlock()
	for _, payload := range payloads {
		locs, at = append(locs, at+headerBytes), at+Loc(headerBytes+len(prefix)+len(payload))
	}
	return locs
}

func (m *memory) newBatch() (b *batch) {
	last := len(m.spareBatches) - 1
	if last < 0 {
		return new(batch)
	}
	b, m.spareBatches = m.spareBatches[last], m.spareBatches[:last]
	return b
}

// copyBatches copies those that begin below an address. It lets go of the lock meanwhile.
func (m *memory) copyBatches(below Loc) {
	for len(m.later) > 0 && m.later[0].at < below {
		b, at := m.later[0], m.later[0].at
		m.later[0], m.later = nil, m.later[1:]
		m.copied.L.Unlock()
		b.copy()
		m.copied.L.Lock()
		if m.endCopy(at); len(m.spareBatches) < maxSpareBatches {
			m.spareBatches = append(m.spareBatches, b)
		}
	}
}

// copy leaves b empty.
func (b *batch) copy() {
	const ahead, warmBytes = 4, 1 << 10 // the processor fetches the rest of a long payload by itself
	var few [2][2][]byte
	var encoded [headerBytes]byte
	at, room := b.at, b.room
	for i, payload := range b.payloads {
		if i+ahead < len(b.payloads) {
			next := b.payloads[i+ahead]
			prefetch.FarList(next[:min(len(next), warmBytes)])
		}
		h := header{length: uint32(len(b.prefix) + len(payload)), kind: b.kind, lag: uint32(min(at-b.synced, unknownLag))}
		head, body := cutRoom(few[0][:0], &room, headerBytes), cutRoom(few[1][:0], &room, int(h.length))
		h.sum = scatter(body, b.prefix, payload)
		h.encode(encoded[:], at, b.salt)
		scatter(head, encoded[:])
		at += headerBytes + Loc(h.length)
	}
	*b = batch{payloads: slices.Delete(b.payloads, 0, len(b.payloads)), room: slices.Delete(b.room, 0, len(b.room))}
}

// cutRoom moves the first length bytes of room to the end of part.
func cutRoom(part [][]byte, room *[][]byte, length int) [][]byte {
	for length > 0 {
		first := &(*room)[0]
		count := min(length, len(*first))
		part, *first, length = append(part, (*first)[:count]), (*first)[count:], length-count
		if len(*first) == 0 {
			*room = (*room)[1:]
		}
	}
	return part
}
