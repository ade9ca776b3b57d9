package gateway

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/archive"
	"tidewater/protocol"
)

// holePatience is how long a hole at a cursor is waited for. A page that comes
// in parts leaves one for a moment.
const holePatience = time.Second

// head returns the newest final result, or zero if there is none.
func (s *Server) head() protocol.Result {
	if certificate := s.archive.Head(); certificate != nil {
		return certificate.Result
	}
	return protocol.Result{}
}

// held reports whether the archive has position.
func (s *Server) held(position uint64) bool {
	return position < s.archive.Size() && len(s.archive.Holes(archive.Range{From: position, To: position + 1})) == 0
}

var closed = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// await returns a channel that is ready once position may be held.
func (s *Server) await(position uint64) <-chan struct{} {
	changed := s.archive.Changed()
	if s.held(position) {
		return closed
	}
	return changed
}

// feed returns a page with its transactions.
func (s *Server) feed(from, count uint64) (*protocol.Proven, error) {
	if from >= s.archive.Size() {
		return nil, protocol.Errorf(protocol.CodeNotFound, "the feed has not reached position %d", from)
	}
	if s.isReplay(from) {
		s.replays <- struct{}{}
		defer func() { <-s.replays }()
	}
	return s.archive.Read(archive.Range{From: from, To: from + count}, pageBytes, true)
}

// dispatch matches each new page against the watches.
func (s *Server) dispatch(ctx context.Context) {
	var giveUp <-chan time.Time
	for ctx.Err() == nil {
		changed, size := s.archive.Changed(), s.archive.Size()
		cursor := s.watches.next(size)
		if cursor >= size {
			giveUp = nil
		} else if page, err := s.archive.Around(cursor); err == nil {
			s.watches.match(page.Entries[cursor-page.Span.Start():])
			giveUp = nil
			continue
		} else if giveUp == nil {
			giveUp = time.After(holePatience)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-giveUp:
			giveUp = nil
			s.skipHole(cursor, size)
		}
	}
}

// skipHole moves the watches past what the archive cannot give at cursor.
func (s *Server) skipHole(cursor, size uint64) {
	holes := s.archive.Holes(archive.Range{From: cursor, To: size})
	if len(holes) > 0 && holes[0].From == cursor {
		size = holes[0].To
	}
	s.watches.skip(size)
}

// find returns the entry of id, perhaps with its transaction. hint is where to
// look first, or NoPosition.
func (s *Server) find(id protocol.ID, hint uint64) (*protocol.Proven, error) {
	s.readers <- struct{}{}
	defer func() { <-s.readers }()
	if hint != NoPosition {
		if page, err := s.archive.Around(hint); err == nil {
			if entry := page.Entries[hint-page.Span.Start():][:1]; entry[0].ID == id {
				return &protocol.Proven{Certificate: page.Certificate, Entries: entry, Proof: page.Span.ProveRange(hint, hint+1)}, nil
			}
		}
	}
	return s.archive.Lookup(id)
}

// resolve carries out a client's lookup. It returns the receipt, or else the
// refusal to send, which may be zero.
func (s *Server) resolve(box *inbox, l lookup) (*protocol.Proven, protocol.Code) {
	var before State
	if l.orElse != 0 {
		before = s.backend.State()
	}
	found, err := s.find(l.id, l.hint)
	if err == nil {
		s.watches.remove(box, l.id)
		return found, 0
	}
	code := l.orElse
	if code != 0 {
		if failure := s.readFailure(before, err); failure.Code != protocol.CodeNotFound {
			code = failure.Code
		}
	}
	if code != 0 {
		s.metrics.refused[code].Inc()
	}
	return nil, code
}

// readFailure turns the archive's error into the client's. A node that was
// behind before the read does not claim that something is absent.
func (s *Server) readFailure(before State, err error) *protocol.Error {
	failure := coded(err)
	switch failure.Code {
	case protocol.CodeInternal:
		s.logger.Warn("cannot read the archive for a client", "cause", err)
	case protocol.CodeNotFound:
		if reason := s.unready(before); reason != "" {
			return protocol.Errorf(protocol.CodeBehind, "not found, but this node is behind: %s", reason)
		}
	}
	return failure
}

// coded hides the text of an error that was not meant for clients.
func coded(err error) *protocol.Error {
	if failure, ok := errors.AsType[*protocol.Error](err); ok {
		return failure
	}
	return protocol.CodeInternal.Err()
}
