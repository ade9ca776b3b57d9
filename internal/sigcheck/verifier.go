package sigcheck

import (
	"math"
	"slices"

	"tidewater/internal/pool"
	"tidewater/protocol"
)

// streamMemory is roughly how many recent checks size the next batch.
const streamMemory = 4096

// What a signature costs alone and in clean batches, in microseconds as
// BenchmarkBatch measures them. Only the ratios matter.
const singleCost = 39.7

var batchCosts = []struct {
	size int
	cost float64
}{{4, 26.5}, {8, 22.6}, {16, 20.7}, {32, 19.6}, {128, 16.3}, {256, 15.0}, {768, 13.3}, {chunkSize, 12.8}}

// verifier checks signatures on one goroutine.
type verifier struct {
	checker          *Checker
	batch            *protocol.TxVerifier
	trusted, doubted stream
}

// stream is the recent record of one kind of transaction.
type stream struct {
	waiting []*pool.Tx
	// A burst is an unbroken row of bad signatures, which spoils about one batch.
	checked, bad, bursts float64
	lastBad              bool
}

func (c *Checker) newVerifier() *verifier {
	return &verifier{checker: c, batch: protocol.NewTxVerifier(c.config.Genesis.Network())}
}

// check settles those of txs that have no verdict yet, and returns how many
// signatures it checked.
func (v *verifier) check(txs []*pool.Tx) (checked uint64) {
	for _, tx := range txs {
		switch {
		case tx.Check.Verdict() != pool.Unknown:
		case v.checker.config.Genesis.ValidateTx(tx.Body) != nil:
			v.checker.settle(tx, pool.Invalid)
		case tx.Check.Doubted():
			v.doubted.waiting = append(v.doubted.waiting, tx)
		default:
			v.trusted.waiting = append(v.trusted.waiting, tx)
		}
	}
	for _, s := range []*stream{&v.trusted, &v.doubted} {
		if len(s.waiting) > 0 {
			size := s.batchSize()
			batches := (len(s.waiting) + size - 1) / size
			for batch := range slices.Chunk(s.waiting, (len(s.waiting)+batches-1)/batches) {
				v.checkBatch(s, batch)
			}
		}
		checked += uint64(len(s.waiting))
		clear(s.waiting)
		s.waiting = s.waiting[:0]
	}
	return checked
}

func (v *verifier) checkBatch(s *stream, txs []*pool.Tx) {
	if tx := txs[0]; len(txs) == 1 {
		v.record(s, tx, tx.Body.Verify(v.checker.config.Genesis.Network(), tx.ID))
		return
	}
	for _, tx := range txs {
		v.batch.Add(tx.Body, tx.ID)
	}
	for i, valid := range v.batch.Verify() {
		v.record(s, txs[i], valid)
	}
}

func (v *verifier) record(s *stream, tx *pool.Tx, valid bool) {
	verdict := pool.Valid
	if !valid {
		verdict = pool.Invalid
		s.bad++
		if !s.lastBad {
			s.bursts++
		}
	}
	s.lastBad = !valid
	if s.checked++; s.checked >= 2*streamMemory {
		s.checked, s.bad, s.bursts = s.checked/2, s.bad/2, s.bursts/2
	}
	v.checker.settle(tx, verdict)
}

// batchSize returns the size that is cheapest, counting the risk that a bad
// signature has its whole batch checked again singly.
func (s *stream) batchSize() int {
	if s.bad == 0 {
		return chunkSize
	}
	best, least := 1, singleCost
	for _, batch := range batchCosts {
		clean := (1 - s.bad/s.checked) * math.Pow(1-s.bursts/s.checked, float64(batch.size-1))
		if cost := batch.cost + (1-clean)*singleCost; cost < least {
			best, least = batch.size, cost
		}
	}
	return best
}
