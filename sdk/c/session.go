package main

// #include "exports.h"
import "C"

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"tidewater/client"
	"tidewater/protocol"
)

// maxSearches bounds a session's searches. One that has ended holds a receipt of a few kilobytes.
const maxSearches = 1 << 14

// session is a client, and its searches for outcomes. A search outlasts the call that began it, or a program that polls would never learn.
type session struct {
	*client.Client
	await func(context.Context, protocol.ID) (*protocol.Receipt, error)

	mu       sync.Mutex
	searches map[protocol.ID]*search
	unread   map[protocol.ID]bool // the searches that have ended, which make room for new ones
}

type search struct {
	ended   chan struct{}
	receipt *protocol.Receipt
	err     error
	// earlier is why the search before it learnt nothing, or nil.
	earlier error
}

func newSession(c *client.Client) *session {
	return &session{Client: c, await: c.Await, searches: map[protocol.ID]*search{}, unread: map[protocol.ID]bool{}}
}

func (s *session) outcome(id protocol.ID, timeout C.int64_t) (*protocol.Receipt, error) {
	found := s.search(id)
	if found == nil {
		return nil, &client.UnknownError{ID: id, Cause: fmt.Errorf("the client is already looking for %d IDs, which is the limit", maxSearches)}
	}
	if _, inTime := receive(found.ended, timeout); !inTime {
		cause := context.DeadlineExceeded
		if found.earlier != nil {
			cause = fmt.Errorf("%w; an earlier search ended so: %w", cause, found.earlier)
		}
		return nil, &client.UnknownError{ID: id, Cause: cause}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.searches[id] == found {
		s.forget(id)
	}
	return found.receipt, found.err
}

// search returns the search for an ID, which it begins if need be, or nil if there is no room.
func (s *session) search(id protocol.ID) *search {
	s.mu.Lock()
	defer s.mu.Unlock()
	fresh := &search{ended: make(chan struct{})}
	if begun := s.searches[id]; begun != nil {
		if !s.unread[id] {
			return begun
		}
		unknown, learntNothing := errors.AsType[*client.UnknownError](begun.err)
		if !learntNothing {
			return begun
		}
		fresh.earlier = unknown.Cause // that was so before this call, and may be no longer
		s.forget(id)
	}
	for other := range s.unread {
		if len(s.searches) < maxSearches {
			break
		}
		s.forget(other)
	}
	if len(s.searches) >= maxSearches {
		return nil
	}
	s.searches[id] = fresh
	go func() {
		fresh.receipt, fresh.err = s.await(context.Background(), id)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unread[id] = true
		close(fresh.ended)
	}()
	return fresh
}

func (s *session) forget(id protocol.ID) {
	delete(s.searches, id)
	delete(s.unread, id)
}
