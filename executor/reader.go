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

// reader is a place in one owner's events.
type reader struct {
	owner tag
	next  uint64
	// next's event is not before this offset in the owner's bucket of this block. The block is -1 until it is found.
	block  int64
	offset int
	wake   chan struct{}
	due    bool // the batch that is being filed will wake it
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
	m.readers[owner] = append(m.readers[owner], r)
	m.streams++
	m.serving.Add(1)
	return r
}

func (m *mail) leave(r *reader) {
	m.mu.Lock()
	defer m.mu.Unlock()
	isIt := func(other *reader) bool { return other == r }
	if m.readers[r.owner] = slices.DeleteFunc(m.readers[r.owner], isIt); len(m.readers[r.owner]) == 0 {
		delete(m.readers, r.owner)
	}
	m.streams--
	m.serving.Done()
}

// reading is the result of one step of a reader.
type reading struct {
	message []byte
	empty   bool // it has no event
	current bool // no filed event is left
}

// read takes a reader through at most one block.
func (m *mail) read(ctx context.Context, r *reader, decode func([]byte) any) (result reading, err error) {
	m.mu.Lock()
	blocks, first, bucket, filed := m.Blocks, m.First, m.Buckets[r.owner.bucket()], m.Next
	message := Message[any]{Events: []Numbered[any]{}, Executed: m.executed}
	m.mu.Unlock()
	if r.next >= first && r.block != blocks {
		r.block, r.offset = blocks, 0
	}
	turns, end := m.liveTurns, filed
	if r.block != blocks {
		turns, bucket = m.diskTurns, nil
	}
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	if r.block != blocks {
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
	message.Next, result.empty, result.current = r.next, size == 0, r.next >= filed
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
