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
	// History names the rules that made the events before Next. Give it with Next, and a copy that has others refuses the stream.
	History string `json:"history"`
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
	from   *cursor // or nil
	// A reader is live once it has been idle. Before that, it is old if one message could not take all its events.
	live, old bool
}

// join adds a reader, unless the mail is not open or has no room. With no cursor, the reader must first call skipOld.
func (m *mail) join(owner tag, from *cursor) *reader {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.ready || m.streams == m.room {
		return nil
	}
	r := &reader{owner: owner, next: m.Next, block: -1, wake: make(chan struct{}, 1), from: from}
	if from != nil {
		r.next = from.number
	}
	if m.watches[owner] == nil {
		m.watches[owner] = &watch{after: m.Next}
	}
	m.watches[owner].readers++
	m.streams++
	m.serving.Add(1)
	return r
}

// skipOld waits until the copy has caught up, and moves a reader past the events that may have been told before it joined.
func (m *mail) skipOld(ctx context.Context, r *reader) error {
	select {
	case <-m.caughtUp:
		r.next = max(r.next, m.firstNew)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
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
		r.idle, r.live, w.idle = true, true, append(w.idle, r)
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
	if r.from != nil {
		if err := m.check(r.from); err != nil {
			m.mu.Unlock()
			return result, err
		}
	}
	message, eras := Message[any]{Events: []Numbered[any]{}, Executed: m.executed}, m.Eras
	if m.rest(r) {
		message.Next, message.History = r.next, eras.nameAt(r.next)
		m.mu.Unlock()
		text, err := json.Marshal(message)
		return reading{text, true, true}, err
	}
	var bucket []byte
	turns, blocks, first, end := m.oldTurns, m.Blocks, m.First, m.Next
	block := m.inMemory(r)
	if block != nil {
		if bucket, first, end = block.Buckets[r.owner.bucket()], block.First, block.Next; r.live || !r.old {
			turns = m.liveTurns
		}
	}
	m.mu.Unlock()
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	if block == nil {
		if bucket, first, end, err = m.readSealed(r, blocks, first); err != nil {
			return result, err
		}
	}
	upTo, size := end, 0
	for r.offset < len(bucket) {
		e, length := cutRecord(bucket[r.offset:], first)
		if size >= messageBytes {
			upTo, r.old = e.number, true
			break
		}
		if r.offset += length; e.owner == r.owner && e.number >= r.next {
			message.Events, size = append(message.Events, Numbered[any]{e.number, e.position, decode(e.data)}), size+length
		}
	}
	if r.next = max(r.next, upTo); r.block < blocks && r.next >= end {
		r.block, r.offset = r.block+1, 0
	}
	message.Next, message.History, result.empty = r.next, eras.nameAt(r.next), size == 0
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
