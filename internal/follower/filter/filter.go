// Package filter serves a follower's feed filtered by account. journal/account-filter.md has its design.
package filter

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/store/archive"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

const (
	// IndexSize positions take 250 MB. Earlier ones are searched on disk.
	IndexSize = 50_000_000
	// searchTime is how long one answer searches. It always finishes one stretch, or proves one call.
	searchTime = 100 * time.Millisecond
	// An answer ends once its JSON may have pageBytes. Clients take twice that.
	pageBytes = 512 << 10
)

// Desk is what a Filter needs of a desk.Desk.
type Desk interface {
	Unready() string
	Permits(slots int) permits
}

type permits = func(ctx context.Context, address uint32) (end func(), _ error)

// Filter answers GET /v1/calls. The door's limit on callers bounds how many wait.
type Filter struct {
	index   *Index
	archive *archive.Archive
	desk    Desk
	// Searches of the disk have their own permits, so that they hold up no reader that is current.
	ofIndex, ofDisk permits
}

// New returns a Filter. Its owner adds each page to the archive, and then to the index.
func New(index *Index, feed *archive.Archive, desk Desk) *Filter {
	return &Filter{index, feed, desk, desk.Permits(tune.Cores()), desk.Permits(max(tune.Cores()/4, 1))}
}

// query asks for the calls from a position on, or else for those before it with the latest first.
type query struct {
	account        protocol.PublicKey
	position       uint64
	backward, wait bool
}

func parseQuery(r *http.Request) (query, error) {
	values := r.URL.Query()
	from, fromErr := answer.Number(r, "from", 0)
	position, beforeErr := answer.Number(r, "before", from)
	wait, waitErr := answer.Boolean(r, "wait")
	q := query{position: position, backward: values.Has("before"), wait: wait}
	if err := q.account.UnmarshalText([]byte(values.Get("account"))); err != nil {
		return q, protocol.Errorf(protocol.CodeMalformed, "account must be a public key of 64 hex digits")
	}
	if q.backward && values.Has("from") {
		return q, protocol.Errorf(protocol.CodeMalformed, "give from or before, not both")
	}
	return q, cmp.Or(fromErr, beforeErr, waitErr)
}

// Answer is an answer.Call.
func (f *Filter) Answer(r *http.Request) (any, error) {
	q, err := parseQuery(r)
	if err != nil {
		return nil, err
	}
	if reason := f.desk.Unready(); reason != "" && q.backward && q.position > f.index.coverage().To { // old calls would pass for the latest
		return nil, &protocol.Error{Code: protocol.CodeBehind, Message: reason}
	}
	waiting, cancel := context.WithTimeout(r.Context(), protocol.AccountWait)
	defer cancel()
	for {
		s, err := f.search(r, q)
		if err != nil {
			return nil, err
		}
		if len(s.calls) > 0 || !s.done() {
			return s.page(), nil
		}
		if reason := f.desk.Unready(); reason != "" { // an empty page would pass for an idle account
			return nil, &protocol.Error{Code: protocol.CodeBehind, Message: reason}
		}
		if q.backward || !q.wait || waiting.Err() != nil {
			return s.page(), nil
		}
		q.position = f.index.await(waiting, f.index.tagOf(q.account), s.left.From)
	}
}

// search looks through the feed as far as it goes now. It fails only if it gets nowhere.
func (f *Filter) search(r *http.Request, q query) (*search, error) {
	indexed := f.index.coverage()
	whole := archive.Range{From: q.position, To: indexed.To}
	if q.backward {
		whole = archive.Range{To: min(q.position, indexed.To)}
	}
	s := &search{Filter: f, query: q, left: whole, calls: []protocol.Found{}}
	if s.done() {
		return s, nil
	}
	permit := f.ofIndex
	if whole.From < indexed.From {
		permit = f.ofDisk
	}
	end, err := permit(r.Context(), deskapi.AddressOf(r))
	if err != nil {
		return nil, err
	}
	defer end()
	if err := s.run(time.Now().Add(searchTime)); err != nil && s.left == whole {
		return nil, err
	}
	return s, nil
}

// search is the work of one answer.
type search struct {
	*Filter
	query
	left  archive.Range // still to be searched
	calls []protocol.Found
	bytes int
}

func (s *search) done() bool { return s.left.From >= s.left.To }

func (s *search) page() *protocol.AccountPage {
	if s.backward {
		return &protocol.AccountPage{Calls: s.calls, Next: s.left.To}
	}
	return &protocol.AccountPage{Calls: s.calls, Next: s.left.From}
}

// pass notes that the search has come to the far side of part.
func (s *search) pass(part archive.Range) {
	if s.backward {
		s.left.To = part.From
	} else {
		s.left.From = part.To
	}
}

// nextPart returns what is left of the nearest stretch, up to any hole, so that all that is held is given before a failure.
func (s *search) nextPart() archive.Range {
	if !s.backward {
		part := archive.Range{From: s.left.From, To: min(s.left.To, (s.left.From/stretchSize+1)*stretchSize)}
		if holes := s.archive.Holes(part); len(holes) > 0 && holes[0].From > part.From {
			part.To = holes[0].From
		}
		return part
	}
	part := archive.Range{From: (s.left.To - 1) / stretchSize * stretchSize, To: s.left.To}
	if holes := s.archive.Holes(part); len(holes) > 0 && holes[len(holes)-1].To < part.To {
		part.From = holes[len(holes)-1].To
	}
	return part
}

func (s *search) run(deadline time.Time) error {
	for !s.done() {
		part := s.nextPart()
		positions, err := s.candidates(part)
		if err != nil {
			return err
		}
		if s.backward {
			slices.Reverse(positions)
		}
		for _, position := range positions {
			if err := s.prove(position); err != nil {
				return err
			}
			s.pass(archive.Range{From: position, To: position + 1})
			if len(s.calls) == protocol.MaxAccountCalls || s.bytes > pageBytes || time.Now().After(deadline) {
				return nil
			}
		}
		if s.pass(part); time.Now().After(deadline) {
			break
		}
	}
	return nil
}

// candidates returns the positions of part that may be the account's.
func (s *search) candidates(part archive.Range) ([]uint64, error) {
	positions, indexed := s.index.match(s.index.tagOf(s.account), part)
	for !indexed && part.From < part.To {
		page, err := s.archive.Read(part, archive.FeedBytes, true)
		if err != nil {
			return nil, err
		}
		for entry, call := range page.All() {
			if call.Account == s.account {
				positions = append(positions, entry.Position)
			}
		}
		part.From = page.End()
	}
	return positions, nil
}

// prove adds the call at a position, if it is the account's.
func (s *search) prove(position uint64) error {
	const voteBytes, otherBytes = 170, 8 << 10 // as JSON, at most
	page, err := s.archive.At(position)
	if err != nil {
		return err
	}
	found, err := page.Found(0)
	if err == nil && found.Body().Account == s.account {
		s.calls = append(s.calls, *found)
		s.bytes += 2*len(found.Body().Payload) + voteBytes*len(page.Certificate.Votes) + otherBytes
	}
	return err
}
