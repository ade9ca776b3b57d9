package catchup

import (
	"crypto/sha256"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	// requestCost is charged on top of an answer's bytes, for the work of finding them.
	requestCost = 32 << 10
	// activeFor is how long after its last request a peer takes a share of the rate.
	activeFor = time.Second
	// A checkpoint that is no longer offered stays while it is being read, but
	// at most maxKept are in memory.
	keptFor = 5 * time.Second
	maxKept = maxOffers + 2
)

// server answers requests on the caller's goroutine.
type server struct {
	archive *archive.Archive
	rate    int
	served  atomic.Uint64
	passed  atomic.Uint64 // See Service.Passed.
	pace    *pace
	current func(peer int) bool
	decode  func([]byte) (*ledger.Checkpoint, error)

	mu      sync.Mutex
	clients []client
	// Both are oldest first.
	kept        []*kept
	uncertified []uncertified
	// The newest was withheld from each peer that asked from withheldSince to withheldAt, which were never long apart.
	withheldSince, withheldAt time.Duration
}

type client struct {
	bucket
	digests     bucket // of the bytes that are read for them
	activeUntil time.Duration
}

type kept struct {
	certificate *protocol.Certificate
	data        []byte
	offer       func() *offer // Hashes the chunks when a peer first asks.
	window      func() (span, error)
	keepUntil   time.Duration
}

func newServer(config Config, p *pace) *server {
	return &server{pace: p, current: config.Current, decode: config.decode, archive: config.Archive, rate: config.ServeRate, clients: make([]client, config.Genesis.N())}
}

func (s *server) offer(now time.Duration, certificate *protocol.Certificate, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.kept); len(data) == 0 || n > 0 && certificate.Result.Height <= s.kept[n-1].certificate.Result.Height {
		return
	}
	s.kept = append(s.kept, &kept{certificate: certificate, data: data, offer: sync.OnceValue(func() *offer {
		o := &offer{certificate: certificate, length: uint64(len(data))}
		for part := range slices.Chunk(data, chunkBytes) {
			o.chunks = append(o.chunks, sha256.Sum256(part))
		}
		return o
	}), window: sync.OnceValues(func() (span, error) {
		c, err := s.decode(data)
		if err != nil {
			return span{}, err
		}
		return span{From: c.Window, To: c.Size}, nil
	})})
	for i := len(s.kept) - maxOffers - 1; i >= 0; i-- {
		if s.kept[i].keepUntil <= now {
			s.kept = slices.Delete(s.kept, i, i+1)
		}
	}
	if len(s.kept) > maxKept {
		// The oldest has been read for longest, and is the nearest to done.
		s.kept = slices.Delete(s.kept, maxKept-maxOffers, maxKept-maxOffers+1)
	}
}

// answer returns the encoded answer to a request, or nil for none.
func (s *server) answer(now time.Duration, from int, request message) []byte {
	if m, ok := request.(*getDigest); ok {
		return encode(s.witness(now, from, m))
	}
	admitted := s.admit(now, from)
	var answer message
	cost := requestCost
	switch m := request.(type) {
	case *ask:
		if !admitted {
			return nil
		}
		answer = s.offers(now)
	case *getChunk:
		if !admitted {
			return encode(&refusal{id: m.id, code: protocol.CodeBusy})
		}
		answer = s.chunk(now, m)
	case *getEntries:
		if !admitted {
			return encode(&refusal{id: m.id, code: protocol.CodeBusy})
		}
		answer = s.entries(m)
		if e, ok := answer.(*entries); ok {
			cost += len(e.pages) * len(e.pages[0].Certificate.Votes) * voteBytes
			if !m.bodies && s.current(from) && e.namesBundle() {
				answer, cost = e.abridge(), cost+len(e.pages[0].Entries)*protocol.EntrySize/2 // they are as dear to read
			}
		}
	}
	data := encode(answer)
	s.served.Add(uint64(len(data)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients[from].tokens -= float64(cost + len(data))
	return data
}

// admit gives each active peer an equal share, so that none can starve another.
func (s *server) admit(now time.Duration, from int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients[from].activeUntil = now + activeFor
	active := 0
	for i := range s.clients {
		if s.clients[i].activeUntil > now {
			active++
		}
	}
	return s.pace.allows(now, &s.clients[from].bucket, s.rate/max(active, 2))
}

// offers names only what a peer could join from with this node's help alone.
func (s *server) offers(now time.Duration) message {
	s.mu.Lock()
	newest := slices.Clone(s.kept[max(0, len(s.kept)-maxOffers):])
	s.mu.Unlock()
	m := &offers{}
	for i, k := range newest {
		if window, err := k.window(); err == nil && len(s.archive.Holes(window)) == 0 {
			m.list = append(m.list, k.offer())
		} else if i == len(newest)-1 {
			s.withhold(now)
		}
	}
	return m
}

func (s *server) withhold(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.withheldAt == 0 || now-s.withheldAt > activeFor {
		s.withheldSince = now
	}
	s.withheldAt = now
}

func (s *server) awaited(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now-s.withheldAt <= activeFor && s.withheldAt-s.withheldSince >= activeFor
}

func (s *server) chunk(now time.Duration, m *getChunk) message {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range s.kept {
		if k.certificate.Result.Height == m.height && m.index <= uint64(len(k.data)-1)/chunkBytes {
			k.keepUntil = now + keptFor
			rest := k.data[m.index*chunkBytes:]
			return &chunk{m.id, m.index, rest[:min(len(rest), chunkBytes)]}
		}
	}
	return &refusal{m.id, protocol.CodePruned, span{To: math.MaxUint64}}
}

// pages returns a first part of what is asked, or nothing if the first position cannot be read.
func (s *server) pages(m *getEntries) (pages []*protocol.Proven) {
	if !m.bodies {
		if p, err := s.archive.Read(m.span, answerBytes, false); err == nil {
			pages = append(pages, p)
		}
		return pages
	}
	for rest, room := m.span, answerBytes; rest.From < rest.To && room > 0 && len(pages) < maxPages; {
		p, err := s.archive.ReadAsStored(rest, room)
		if err != nil {
			break
		}
		pages, rest.From, room = append(pages, p), p.End(), room-weigh(p)
	}
	return pages
}

func (s *server) entries(m *getEntries) message {
	if pages := s.pages(m); len(pages) > 0 {
		return &entries{id: m.id, pages: pages}
	}
	// Naming the whole hole saves the peer from asking for the rest of it.
	asked := func(hole span) bool { return hole.From <= m.From && m.From < hole.To }
	leftOut := s.archive.LeftOut()
	if i := slices.IndexFunc(leftOut, asked); i >= 0 {
		return &refusal{m.id, protocol.CodePruned, leftOut[i]}
	}
	passed, holes := s.passed.Load(), without(s.archive.Holes(span{To: math.MaxUint64}), leftOut)
	switch i := slices.IndexFunc(holes, asked); {
	case i < 0: // the read failed, or the position has only just come
		return &refusal{m.id, protocol.CodeBehind, m.span}
	case m.From < passed:
		return &refusal{m.id, protocol.CodeNotHeld, span{From: holes[i].From, To: min(holes[i].To, passed)}}
	default:
		return &refusal{m.id, protocol.CodeBehind, holes[i]}
	}
}
