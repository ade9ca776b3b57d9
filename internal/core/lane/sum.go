package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"sync"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

const (
	// An entry is hashed as its stamp, its length and its run's digest.
	summedBytes = 8 + 2 + len(protocol.Hash{})
	sumSpan     = 64
)

// summer hashes a segment's entries, as far as their runs are known. While it has
// each run in the cache, it also counts it, sets the entry's number and fills a triage.
type summer struct {
	byID       bool
	triage     *Triage // or nil
	done       int     // entries
	txs, calls int

	digest hash.Hash
}

var sumBuffers = sync.Pool{New: func() any { return new([sumSpan * summedBytes]byte) }}

var sumPrefix = []byte("tidewater/entries/1")

func newSummer(h *Header, triage *Triage) *summer {
	s := &summer{byID: h.ByID, triage: triage, digest: sha256.New()}
	s.digest.Write(sumPrefix)
	return s
}

// add takes the entries after those that are done.
func (s *summer) add(reports []Report, runs []*pool.Run) {
	buffer := sumBuffers.Get().(*[sumSpan * summedBytes]byte)
	defer sumBuffers.Put(buffer)
	for from := s.done; from < len(runs); from += sumSpan {
		to := min(from+sumSpan, len(runs))
		part, txs, calls := runs[from:to], 0, 0
		pool.WarmNames(part)
		for i, run := range part {
			report, b := &reports[from+i], (*[summedBytes]byte)(buffer[i*summedBytes:])
			binary.BigEndian.PutUint64(b[:], uint64(report.Stamp))
			binary.BigEndian.PutUint16(b[8:], uint16(run.Len()))
			name := run.Digest // or the copy would be a call
			*(*protocol.Hash)(b[10:]), report.Number = name, run.Number()
			if txs += run.Len(); s.byID {
				calls += run.Calls()
			} else { // without stubs, some operators would know a bundle's count and others not
				calls += run.Len()
			}
		}
		if s.triage != nil {
			s.triage.take(from, reports[from:to], part)
		}
		s.digest.Write(buffer[:len(part)*summedBytes])
		s.done, s.txs, s.calls = to, s.txs+txs, s.calls+calls
	}
}

func (s *summer) sum() protocol.Hash { return protocol.Hash(s.digest.Sum(nil)) }

// sumEntries returns the hash of them all, and their counts.
func (h *Header) sumEntries(es *Entries, triage *Triage) (hash protocol.Hash, txs, calls int) {
	s := newSummer(h, triage)
	s.add(es.reports, es.runs)
	return s.sum(), s.txs, s.calls
}
