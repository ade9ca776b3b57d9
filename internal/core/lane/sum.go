package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"unsafe"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

const (
	// An entry is hashed as its stamp, its length and its run's digest.
	summedBytes = 8 + 2 + len(protocol.Hash{})
	sumSpan     = pool.ScoutSpan
	// A span is hashed in pieces of whole blocks, with a step of other work after each.
	pieceBytes = sumSpan * summedBytes / (pool.Steps + 1) / sha256.BlockSize * sha256.BlockSize
)

// summer hashes a segment's entries, as far as their runs are known. While it has
// each run in the cache, it also counts it, sets the entry's number and fills a triage.
type summer struct {
	byID       bool
	triage     *Triage // or nil
	done       int     // entries
	txs, calls int

	digest hash.Hash
	spelt  [sumSpan][summedBytes]byte
}

var sumPrefix = []byte("tidewater/entries/1")

func newSummer(h *Header, triage *Triage) *summer {
	s := &summer{byID: h.ByID, triage: triage, digest: sha256.New()}
	s.digest.Write(sumPrefix)
	return s
}

// add takes the entries after those that are done.
func (s *summer) add(reports []Report, runs []*pool.Run) {
	spanAt := func(from int) []*pool.Run { return runs[min(from, len(runs)):min(from+sumSpan, len(runs))] }
	for pool.WarmNames(spanAt(s.done)); s.done < len(runs); {
		next := spanAt(s.done + sumSpan)
		s.addSpan(reports[s.done:], spanAt(s.done), func(part int) { pool.FetchNames(next, part) })
	}
}

// addSpan takes the next entries, up to sumSpan. While it hashes them, it calls step for each of pool.Steps parts.
func (s *summer) addSpan(reports []Report, runs []*pool.Run, step func(part int)) {
	reports = reports[:len(runs)]
	rest := s.spell(reports, runs)
	piece := pieceBytes - (len(sumPrefix)+s.done*summedBytes)%sha256.BlockSize
	for part := range pool.Steps {
		if step(part); piece < len(rest) {
			s.digest.Write(rest[:piece])
			rest, piece = rest[piece:], pieceBytes
		}
	}
	if s.triage != nil {
		s.triage.take(s.done, reports, runs)
	} else {
		for i, run := range runs {
			reports[i].Number = run.Number()
		}
	}
	s.digest.Write(rest)
	s.done += len(runs)
}

// spell counts some entries, and returns the bytes that are hashed for them.
func (s *summer) spell(reports []Report, runs []*pool.Run) []byte {
	reports, spelt := reports[:len(runs)], s.spelt[:len(runs)]
	for i, run := range runs {
		b := &spelt[i]
		binary.BigEndian.PutUint64(b[:], uint64(reports[i].Stamp))
		binary.BigEndian.PutUint16(b[8:], 1)
		*(*[16]byte)(b[10:]) = [16]byte(run.Digest[:16]) // in halves, or the copy would be a call
		*(*[16]byte)(b[26:]) = [16]byte(run.Digest[16:])
	}
	txs := len(runs)
	calls, bundles := pool.BundleCalls(runs)
	if !bundles {
		txs, calls = 0, 0
		for i, run := range runs {
			binary.BigEndian.PutUint16(spelt[i][8:], uint16(run.Len()))
			if txs += run.Len(); s.byID {
				calls += run.Calls()
			}
		}
	}
	if !s.byID { // without stubs, some operators would know a bundle's count and others not
		calls = txs
	}
	s.txs, s.calls = s.txs+txs, s.calls+calls
	return unsafe.Slice(&s.spelt[0][0], len(runs)*summedBytes)
}

func (s *summer) sum() protocol.Hash { return protocol.Hash(s.digest.Sum(nil)) }

// sumEntries returns the hash of them all, and their counts.
func (h *Header) sumEntries(es *Entries, triage *Triage) (hash protocol.Hash, txs, calls int) {
	s := newSummer(h, triage)
	s.add(es.reports, es.runs)
	return s.sum(), s.txs, s.calls
}
