package pool

import (
	"crypto/sha256"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/logaddr"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// Run is a list of transactions that arrived together. Every lane lists every run, so its size counts.
// Its first cache line has all that a link reads for an entry, and the second is for the pool's goroutine.
type Run struct {
	Digest protocol.Hash
	record atomic.Uint64 // its address in the log, above the bits selfContained and withBody
	state  atomic.Uint64 // its last Seat, above the bits listed, watched and stubless
	number uint32
	era    uint16 // the number's high bits
	// size is len(Txs), or a bundle's calls and the bit bundled. It has the bit unsure if stubs were lacking.
	size  uint16
	place place
	Relay uint8 // how far relaying it has come, in the relay's own flags
	Form  Form  // how this operator's lane mentions it
	Bare  bool  // it may have a bare transaction, and its record too
	// Uncounted is how many of its Listers the relay has heard from ahead of a missing segment.
	Uncounted uint8

	Txs     []*Tx
	only    [1]*Tx // is Txs, if that has one
	oldest  logaddr.Loc
	Source  *Source // the connection that brought it, if a client did
	Listers set.Set // the other lanes that list it, while this operator's does not
}

const (
	selfContained = 1
	withBody      = 2
	recordBits    = 2

	listed    = 1
	watched   = 2
	stubless  = 4 // is Bare, for links
	stateBits = 3

	bundled = 1 << 15
	unsure  = 1 << 14
)

// Source is what an operator has learnt about one client connection: whether
// the other operators get the same transactions from it.
type Source struct {
	Credit       int           // grows with what it sends, and shrinks when others lack that
	PartialUntil time.Duration // until then, others are assumed to lack what it sends
	TrustedFrom  time.Duration // until then, its credit is on trial
	Address      uint32        // stands for where it comes from, and never changes
}

var lastNumber atomic.Uint64

// NewRuns returns so many empty runs, with consecutive numbers.
func NewRuns(count int) []Run {
	runs, first := make([]Run, count), lastNumber.Add(uint64(count))-uint64(count)+1
	for i := range runs {
		runs[i].setNumber(first + uint64(i))
	}
	return runs
}

func newRun() *Run { return &NewRuns(1)[0] }

func (r *Run) setNumber(number uint64) { r.number, r.era = uint32(number), uint16(number>>32) }

// NewRun returns a run of txs that belongs to no pool.
func NewRun(txs []*Tx) *Run { return newRun().fill(txs, digestOf(txs)) }

func (r *Run) fillSingle(tx *Tx) *Run {
	r.only[0] = tx
	return r.fill(r.only[:], *tx.name())
}

func (r *Run) setBare(is bool) {
	if is != r.Bare {
		r.Bare = is
		r.state.Store(r.state.Load() ^ stubless)
	}
}

func (r *Run) fill(txs []*Tx, digest protocol.Hash) *Run {
	r.Txs, r.Digest, r.size = txs, digest, uint16(len(txs))
	r.setBare(slices.ContainsFunc(txs, (*Tx).Bare))
	switch {
	case r.Bare:
		r.size |= unsure
	case len(txs) == 1 && txs[0].IsBundle():
		r.size = uint16(txs[0].Calls()) | bundled
	}
	return r
}

// Number tells r from every other run of this process, so that a stage can keep its own table of them. Runs that
// arrive together have close numbers. It never changes, and is zero if this package did not make r.
func (r *Run) Number() uint64 { return uint64(r.era)<<32 | uint64(r.number) }

// Len is len(r.Txs), from the first cache line.
func (r *Run) Len() int {
	switch {
	case r.size&bundled != 0:
		return 1
	case r.size == 0: // its maker has set Txs
		return len(r.Txs)
	}
	return int(r.size &^ unsure)
}

// BundleCalls returns the calls of some runs, if each was made as a bundle.
func BundleCalls(runs []*Run) (calls int, all bool) {
	common := bundled
	for _, r := range runs {
		calls, common = calls+int(r.size), common&int(r.size)
	}
	return calls - len(runs)*bundled, common != 0
}

func (r *Run) sized() bool { return r.size != 0 && r.size&unsure == 0 }

// IsBundle reports whether r is a bundle, which is always a run by itself.
func (r *Run) IsBundle() bool {
	if !r.sized() {
		return len(r.Txs) == 1 && r.Txs[0].IsBundle()
	}
	return r.size&bundled != 0
}

// Calls returns how many positions r's units take.
func (r *Run) Calls() int {
	if !r.sized() {
		return r.countCalls()
	}
	return int(r.size &^ bundled)
}

func (r *Run) countCalls() int {
	if r.IsBundle() {
		return r.Txs[0].Calls()
	}
	return len(r.Txs)
}

// Whole reports whether every body is held.
func (r *Run) Whole() bool {
	return !slices.ContainsFunc(r.Txs, func(tx *Tx) bool { return tx.Body == nil })
}

// BodyBytes returns the size of the bodies held.
func (r *Run) BodyBytes() (size int) {
	for _, tx := range r.Txs {
		size += len(tx.Body)
	}
	return size
}

// Loc returns the address of r's record in the log, or zero until it is logged.
func (r *Run) Loc() logaddr.Loc { return logaddr.Loc(r.record.Load() >> recordBits) }

// Oldest returns where a scan must start to rebuild r with its bodies, or zero if r must be logged.
func (r *Run) Oldest() logaddr.Loc { return r.oldest }

// SetRecord sets Loc and Oldest.
func (r *Run) SetRecord(loc, oldest logaddr.Loc) {
	record := uint64(loc) << recordBits
	if r.oldest = oldest; oldest == loc && loc != 0 {
		record |= selfContained
	}
	r.record.Store(record)
}

// SetBodyRecord is SetRecord for a record that has all of r's bodies.
func (r *Run) SetBodyRecord(loc logaddr.Loc) {
	r.oldest = loc
	r.record.Store(uint64(loc)<<recordBits | selfContained | withBody)
}

// Listed reports whether nothing in r is left for this operator's lane to list.
func (r *Run) Listed() bool { return r.state.Load()&listed != 0 }

// SetListed sets what Listed reports.
func (r *Run) SetListed(is bool) {
	if is != r.Listed() {
		r.state.Store(r.state.Load() ^ listed)
	}
}

// Watched reports whether r's Listers are counted even once it is Listed.
func (r *Run) Watched() bool { return r.state.Load()&watched != 0 }

// Watch makes r Watched.
func (r *Run) Watch() { r.state.Or(watched) }

// A Look is a run's state at one time.
type Look struct{ record, state uint64 }

// Look is safe from any goroutine.
func (r *Run) Look() Look { return Look{r.record.Load(), r.state.Load()} }

// Loc is Run.Loc.
func (l Look) Loc() logaddr.Loc { return logaddr.Loc(l.record >> recordBits) }

// Seat returns the run's last, or zero.
func (l Look) Seat() Seat { return Seat(l.state >> stateBits) }

// Need is what a segment needs of a run's record.
type Need uint64

// A record is enough to rebuild its run, or it also has all the bodies.
const (
	NeedStubs  Need = selfContained
	NeedBodies Need = withBody
)

// Routine reports whether an entry for the run can be stored without the pool's goroutine loading it, if its seat is open.
func (l Look) Routine(need Need) bool { return l.record&uint64(need) != 0 && l.state&stubless == 0 }

// Sated reports whether one more lane's entry for the run is of no interest to the relay: it is Listed and not Watched.
func (l Look) Sated() bool { return l.state&(listed|watched) == listed }

func digestOf(txs []*Tx) protocol.Hash {
	if len(txs) == 1 {
		return *txs[0].name()
	}
	refs := make([]byte, 0, 1024)
	for _, tx := range txs {
		if tx.IsBundle() {
			panic("pool: a bundle must be a run by itself")
		}
		refs = append(refs, tx.Ref[:]...)
	}
	return digestOfRefs(refs)
}

// digestOfRefs names a list of references. One reference names itself; the count
// always goes with a digest, so the two kinds cannot be confused.
func digestOfRefs(refs []byte) (digest protocol.Hash) {
	if len(refs) == len(digest) {
		return protocol.Hash(refs)
	}
	h := sha256.New()
	h.Write([]byte("tidewater/run/1"))
	h.Write(refs)
	h.Sum(digest[:0])
	return digest
}

// Draft returns a draft of 1 to MaxRun items. Each Tx has memory of its own, so one that is kept for long keeps no other alive.
func Draft(items ...Item) *Run {
	if len(items) == 1 { // nearly all are, and then one object of four cache lines has it all
		unit := new(struct {
			run Run
			tx  Tx
		})
		unit.run.setNumber(lastNumber.Add(1))
		unit.tx.fill(&items[0])
		return unit.run.fillSingle(&unit.tx)
	}
	txs := make([]*Tx, len(items))
	for i := range items {
		txs[i] = items[i].Tx()
	}
	return NewRun(txs)
}
