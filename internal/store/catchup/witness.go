package catchup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/set"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// No certificate covers a bundle's signatures, and to check them is most of a refill's work. But an honest operator
// stores only good ones. So if f peers besides the source have the very same, they are good.
// Whatever else happens, they are checked after all. See journal/witnessed-signatures.md.

const (
	// An answer with fewer signatures is quicker to check than to ask about.
	leastWitnessed = 64
	// maxHearings answers may wait for their witnesses.
	maxHearings = 96
	// answerMemory is about what an answer takes once it is unpacked.
	answerMemory = 2 * answerBytes
	// maxWitnessedBytes bounds the bodies that a witness reads for one digest.
	maxWitnessedBytes = 2 * answerBytes
	// A peer may have a witness read at witnessFactor times the rate of serving. The nearest are asked about all that the rest serve.
	witnessFactor = 4
)

// LimitMemory keeps backfill's answers to their share of a node's memory. It counts those that
// wait for witnesses or a turn, and those that are asked for and not late.
func (s *Service) LimitMemory(memory int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b, most := s.backfill, int(cmp.Or(memory, usualMemory)/refillParts/answerMemory)
	b.crowded = func(now time.Duration) bool {
		answers, late := len(b.hearings), s.scheduler.late()
		for _, peer := range s.scheduler.sources {
			for _, r := range peer.open {
				if r.job == job(b) && (r.arrived || now-r.sent < late) {
					answers++
				}
			}
		}
		return answers >= most
	}
}

// getDigest asks for the digest of the signatures in a run of positions.
type getDigest struct {
	id uint64
	span
}

type digest struct {
	id  uint64
	sum protocol.Hash
}

func (m *getDigest) append(b []byte) []byte {
	return appendFields(b, kindGetDigest, m.id, m.From, m.To)
}

func (m *digest) append(b []byte) []byte {
	return append(appendFields(b, kindDigest, m.id), m.sum[:]...)
}

// signatures gathers those of adjoining pages, each bundle's after the first position that it has in them.
type signatures struct {
	list, last []byte
	count      int
}

func (s *signatures) add(p *protocol.Proven) {
	for i, call := range p.Calls {
		if call.Bundle == nil || p.Bodies().Continues(i) {
			continue
		}
		// A page that begins inside a bundle has its own copy of it.
		if own := call.Bundle.Signatures(); call.Index == 0 || !bytes.Equal(own, s.last) {
			s.list = append(binary.BigEndian.AppendUint64(s.list, p.Entries[i].Position), own...)
			s.last, s.count = own, s.count+call.Bundle.Header().AccountCount()
		}
	}
}

func (s *signatures) sum() protocol.Hash { return sha256.Sum256(s.list) }

// witness answers a request for a digest. That sends next to nothing, so it has a budget of its own.
func (s *server) witness(now time.Duration, from int, m *getDigest) message {
	budget, read := &s.clients[from].digests, 0
	s.mu.Lock()
	admitted := s.pace.allows(now, budget, witnessFactor*s.rate)
	s.mu.Unlock()
	if !admitted {
		return &refusal{id: m.id, code: protocol.CodeBusy}
	}
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		budget.tokens -= float64(requestCost + read)
	}()
	var held signatures
	for rest := m.span; rest.From < rest.To; {
		p, err := s.archive.ReadUnits(rest)
		if err != nil || read > maxWitnessedBytes {
			return &refusal{m.id, protocol.CodeBehind, rest}
		}
		held.add(p)
		rest.From, read = p.End(), read+p.Bodies().Size()
	}
	return &digest{m.id, held.sum()}
}

// hearing is an answer whose proofs hold, and which waits for witnesses of its signatures.
type hearing struct {
	id uint64
	span
	source int
	pages  []archive.Proved
	sum    protocol.Hash
	sent   time.Duration

	awaited, dissenting set.Set
	closed              bool // it is being stored
}

// keep stores the pages, unless their signatures are bad.
func (h *hearing) keep(witnessed bool) error {
	for _, p := range h.pages {
		if !witnessed {
			if err := p.VerifySignatures(); err != nil {
				return err
			}
		}
		p.Keep()
	}
	return nil
}

// witness is what is known of a peer as one.
type witness struct {
	open int
	wait time.Duration // lately
	rest rest          // No digest shortens it, or a liar could earn back each failure at once.
}

// takeBundles is backfill's check of an answer that has bundles. It may leave the pages to a hearing.
func (s *Service) takeBundles(from int, asked span, m *entries) (end uint64, err error) {
	if _, err := entriesOf(asked, m); err != nil {
		return 0, err
	}
	h := &hearing{span: m.span(), source: from}
	var offered signatures
	for _, p := range m.pages {
		proved, err := s.config.Archive.Prove(p)
		if err != nil {
			return 0, err
		}
		h.pages = append(h.pages, proved)
		offered.add(p)
	}
	if h.sum = offered.sum(); offered.count < leastWitnessed || !s.summon(h) {
		err = h.keep(false)
	}
	return h.To, err
}

// summon asks the f quickest peers to witness an answer, and reports whether there were so many.
func (s *Service) summon(h *hearing) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	b, now, f := s.backfill, time.Duration(s.now.Load()), s.config.Genesis.F()
	able := slices.DeleteFunc(slices.Clone(s.scheduler.order), func(peer int) bool {
		return peer == h.source || !b.witnesses[peer].rest.over(now) || s.scheduler.banned(now, peer) || !s.config.Current(peer)
	})
	if f == 0 || len(able) < f || len(b.hearings) >= maxHearings {
		return false
	}
	delay := func(peer int) time.Duration {
		return time.Duration(b.witnesses[peer].open+1) * cmp.Or(b.witnesses[peer].wait, busyPause)
	}
	slices.SortStableFunc(able, func(x, y int) int { return cmp.Compare(delay(x), delay(y)) })
	s.scheduler.lastID++
	h.id, h.sent, b.hearings = s.scheduler.lastID, now, append(b.hearings, h)
	for _, peer := range able[:f] {
		h.awaited.Add(peer)
		b.witnesses[peer].open++
		s.config.Send(peer, encode(&getDigest{h.id, h.span}))
	}
	return true
}

// testify takes a peer's digest, or its refusal if that is nil.
func (s *Service) testify(now time.Duration, from int, id uint64, sum *protocol.Hash) {
	s.mu.Lock()
	b := s.backfill
	i := slices.IndexFunc(b.hearings, func(h *hearing) bool { return h.id == id && h.awaited.Has(from) && !h.closed })
	if i < 0 {
		s.mu.Unlock()
		return
	}
	h, w := b.hearings[i], &b.witnesses[from]
	h.awaited = h.awaited.Without(set.Of(from))
	w.open, w.wait = w.open-1, (cmp.Or(w.wait, now-h.sent)+now-h.sent)/2
	if sum == nil || *sum != h.sum {
		h.dissenting.Add(from)
	}
	h.closed = h.awaited.Len() == 0
	closed := h.closed
	s.mu.Unlock()
	if closed {
		s.conclude(h)
	}
}

// overdue closes the hearings that have waited long enough, and returns them. Digests may be held
// up behind answers that wait for a turn, so it is patient while any does. The caller holds the lock.
func (b *backfill) overdue(now time.Duration) (due []*hearing) {
	for _, h := range b.hearings {
		if h.closed || now-h.sent < firstLate || now-h.sent < maxLate && b.unchecked > 0 {
			continue
		}
		for peer := range h.awaited.All() {
			h.dissenting.Add(peer)
			b.witnesses[peer].open--
		}
		h.closed, due = true, append(due, h)
	}
	return due
}

// conclude stores a closed hearing's pages, in a turn. If their signatures are bad the source is
// to blame. Otherwise those who did not confirm them rest, so that liars can make few answers dear.
func (s *Service) conclude(h *hearing) {
	s.later(h.source, func() error {
		err := h.keep(h.dissenting.Len() == 0)
		now := time.Duration(s.now.Load())
		s.mu.Lock()
		b := s.backfill
		b.hearings = slices.DeleteFunc(b.hearings, func(other *hearing) bool { return other == h })
		for peer := range h.dissenting.All() {
			if err == nil {
				b.witnesses[peer].rest.fail(now)
			}
		}
		if h.dissenting.Len() == 0 {
			s.status.Witnessed += h.To - h.From
		}
		s.mu.Unlock()
		return s.handled(now, h.source, err)
	})
}
