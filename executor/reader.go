package executor

import (
	"context"
	"encoding/json"
	"slices"
)

// messageBytes is how much of an owner's filed events one message takes, besides its last event.
const messageBytes = 16 << 10

// MaxMessage is more than a Message takes, unless Config.Decode makes an event over 40 times as long. Let a WebSocket read that much.
const MaxMessage = 1 << 20

// Message is one message of an owner's stream, as JSON. E is the type that Config.Decode gives, by default a string.
type Message[E any] struct {
	Events []Numbered[E] `json:"events"`
	// Next is where to resume: the reader now has all its owner's events with lower numbers, from where it began.
	Next uint64 `json:"next"`
	// Executed is how many positions the venue has executed.
	Executed uint64 `json:"executed"`
}

// Numbered is an event in a stream. All owners' events share one series of numbers, which is the same on every copy.
type Numbered[E any] struct {
	Number   uint64 `json:"number"`
	Position uint64 `json:"position"`
	Event    E      `json:"event"`
}

// watch is an owner that has readers.
type watch struct {
	readers int
	// after is above the number of each of its filed events.
	after uint64
	// idle readers have all those. The publisher moves them to the owner's next event, so a quiet owner's readers scan nothing.
	idle []*reader
}

// reader is a place in one owner's events. While it is idle, the place changes only under the mail's lock.
type reader struct {
	owner tag
	next  uint64
	// next's event is not before this offset in the owner's bucket of this block. The block is -1 until it is found.
	block  int64
	offset int
	wake   chan struct{}
	idle   bool
}

// join adds a reader, unless the mail is not open or has maxStreams. With no number, the reader gets only new events.
func (m *mail) join(owner tag, from *uint64) *reader {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.ready || m.streams == maxStreams {
		return nil
	}
	r := &reader{owner: owner, next: m.Next, block: -1, wake: make(chan struct{}, 1)}
	if from != nil {
		r.next = *from
	}
	if m.watches[owner] == nil {
		m.watches[owner] = &watch{after: m.Next}
	}
	m.watches[owner].readers++
	m.streams++
	m.serving.Add(1)
	return r
}

func (m *mail) leave(r *reader) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.watches[r.owner]
	w.idle = slices.DeleteFunc(w.idle, func(other *reader) bool { return other == r })
	if w.readers--; w.readers == 0 {
		delete(m.watches, r.owner)
	}
	m.streams--
	m.serving.Done()
}

// reading is the result of one step of a reader.
type reading struct {
	message []byte
	empty   bool // it has no event
	idle    bool // no filed event is left
}

func (m *mail) skipToEnd(r *reader) {
	r.next, r.block, r.offset = max(r.next, m.Next), m.Blocks, len(m.Buckets[r.owner.bucket()])
}

// rest makes a reader idle if it has all its owner's events, and reports whether it has.
func (m *mail) rest(r *reader) bool {
	w := m.watches[r.owner]
	if r.next < w.after {
		return false
	}
	if m.skipToEnd(r); !r.idle {
		r.idle, w.idle = true, append(w.idle, r)
	}
	return true
}

// inMemory returns a reader's block, or nil if it must read the disk.
func (m *mail) inMemory(r *reader) *mailState {
	if r.next >= m.First && r.block != m.Blocks {
		r.block, r.offset = m.Blocks, 0
	}
	switch age := m.Blocks - r.block; {
	case age == 0:
		return &m.mailState
	case r.block >= 0 && age <= int64(len(m.recent)):
		return &m.recent[len(m.recent)-int(age)]
	}
	return nil
}

// read takes a reader through at most one block.
func (m *mail) read(ctx context.Context, r *reader, decode func([]byte) any) (result reading, err error) {
	m.mu.Lock()
	message := Message[any]{Events: []Numbered[any]{}, Executed: m.executed}
	if m.rest(r) {
		message.Next = r.next
		m.mu.Unlock()
		text, err := json.Marshal(message)
		return reading{text, true, true}, err
	}
	var bucket []byte
	turns, blocks, first, end := m.diskTurns, m.Blocks, m.First, m.Next
	if block := m.inMemory(r); block != nil {
		turns, bucket, first, end = m.liveTurns, block.Buckets[r.owner.bucket()], block.First, block.Next
	}
	m.mu.Unlock()
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	if turns == m.diskTurns {
		if bucket, first, end, err = m.readSealed(r, blocks, first); err != nil {
			return result, err
		}
	}
	upTo, size := end, 0
	for r.offset < len(bucket) {
		e, length := cutRecord(bucket[r.offset:], first)
		if size >= messageBytes {
			upTo = e.number
			break
		}
		if r.offset += length; e.owner == r.owner && e.number >= r.next {
			message.Events, size = append(message.Events, Numbered[any]{e.number, e.position, decode(e.data)}), size+length
		}
	}
	if r.next = max(r.next, upTo); r.block < blocks && r.next >= end {
		r.block, r.offset = r.block+1, 0
	}
	message.Next, result.empty = r.next, size == 0
	result.message, err = json.Marshal(message)
	return result, err
}

// readSealed returns a reader's bucket of its sealed block, and the numbers at which that block begins and ends.
func (m *mail) readSealed(r *reader, blocks int64, openFirst uint64) (bucket []byte, first, end uint64, err error) {
	if r.block < 0 {
		if r.block, err = m.blockOf(r.next, blocks); err != nil {
			return nil, 0, 0, err
		}
	}
	if first, err = m.firstOf(r.block); err != nil {
		return nil, 0, 0, err
	}
	if end = openFirst; r.block+1 < blocks {
		if end, err = m.firstOf(r.block + 1); err != nil {
			return nil, 0, 0, err
		}
	}
	bucket, err = m.bucketOf(r.block, r.owner.bucket())
	return bucket, first, end, err
}
