// Package pool holds the transactions that an operator is working on, and the
// short names by which operators mention them to each other.
//
// A Tx is one unit of either format. Lanes list runs: a bundle, or the transactions
// of one client frame. A client sends the same frame to every operator, so one digest names
// it in all n lanes, and the cost of a report is paid once a frame.
//
// Any goroutine may make a draft, which is a run that no pool has yet. A Pool
// belongs to one goroutine, but for Guess. Others may read a run's Digest and
// Txs and a Tx's Ref, and its stub, Body and Loc once they have been handed a Tx
// that has them.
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

// MaxRun is the most transactions in a run. Longer frames are split.
const MaxRun = 1024

// RecordBytes is the most that a Tx or a Run takes.
const RecordBytes = 136

// Tx is a unit that some lane lists or some client sent: a format 1 transaction, which
// is one call, or a bundle. Two may exist for one Ref, so only the Ref says which it is.
type Tx struct {
	Ref    protocol.Ref
	Check  Verdicts // what is known of its signature
	holds  int32
	Place  uint16 // of Body among the transactions of its record
	Listed bool   // this operator's lane has it
	Done   bool   // the ledger has output it, or never will
	Output bool   // a final block has output it
	Turn   Turn   // of the frame in which it waits at the desk
	// Record is the address in the log of the record that holds Body, where a scan can
	// start, and Loc that of Body itself. Both are zero until it is logged.
	Record, Loc logaddr.Loc

	Body protocol.Unit // nil until held, and never changed after
	ID   protocol.ID   // zero while it is bare

	stub *stubBytes // nil unless its stub came before its body
}

// Run is a list of transactions that arrived together. Every lane lists every run, so
// its size counts: the links read its first cache line, and the second is for the rest.
// The runtime puts 8 bytes before a small slab, so the last word of each line is one that is seldom used.
type Run struct {
	number uint64
	Digest protocol.Hash
	Txs    []*Tx

	holds   int32
	Listed  bool        // nothing in it is left for this operator's lane to list
	Relay   uint8       // how far relaying it has come, in the relay's own flags
	Form    Form        // how this operator's lane mentions it
	Bare    bool        // it may have a bare transaction, and its record too
	Loc     logaddr.Loc // of its record in the log; zero until logged
	Oldest  logaddr.Loc // where a scan must start to rebuild it with its bodies
	Source  *Source     // the connection that brought it, if a client did
	Listers set.Set     // the other lanes that list it, while this operator's does not
	// unverified is the body that a peer sent with a draft of a bundle, until Checker.TakeBundles.
	unverified *protocol.Bundle
	_          [8]byte // makes it two whole cache lines
}

var lastNumber atomic.Uint64

// NewRuns returns so many empty runs, with consecutive numbers.
func NewRuns(count int) []Run {
	runs, first := make([]Run, count), lastNumber.Add(uint64(count))-uint64(count)+1
	for i := range runs {
		runs[i].number = first + uint64(i)
	}
	return runs
}

// Number tells r from every other run of this process, so that a stage can keep its own table of them. Runs that
// arrive together have close numbers. It never changes, and is zero if this package did not make r.
func (r *Run) Number() uint64 { return r.number }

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

// Item is a body with its names, a stub, or a bare reference.
type Item struct {
	Body protocol.Unit
	ID   protocol.ID
	Ref  protocol.Ref

	stub *stubBytes // of a stub
}

// TxItem returns the item of a validated format 1 transaction.
func TxItem(network protocol.Hash, tx protocol.Tx) Item {
	id, ref := tx.Names(network)
	return Item{Body: protocol.Unit(tx), ID: id, Ref: ref}
}

// Tx returns a transaction that belongs to no pool.
func (i Item) Tx() *Tx {
	tx := new(Tx)
	tx.fill(&i)
	return tx
}

func (t *Tx) fill(item *Item) {
	t.Ref, t.ID, t.Body, t.stub = item.Ref, item.ID, item.Body, item.stub
	if t.Body != nil && t.IsBundle() {
		t.Check.Settle(Valid)
	}
}

// Source is what an operator has learnt about one client connection: whether
// the other operators get the same transactions from it.
type Source struct {
	Credit       int           // grows with what it sends, and shrinks when others lack that
	PartialUntil time.Duration // until then, others are assumed to lack what it sends
}

// NewRun returns a run of txs that belongs to no pool.
func NewRun(txs []*Tx) *Run {
	return &Run{Txs: txs, Digest: digestOf(txs), Bare: slices.ContainsFunc(txs, (*Tx).Bare), number: lastNumber.Add(1)}
}

func digestOf(txs []*Tx) protocol.Hash {
	refs := make([]byte, 0, 1024)
	for _, tx := range txs {
		if len(txs) > 1 && tx.IsBundle() {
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

// Slab makes many drafts in three allocations. They then lie in memory in their order of
// arrival, which is nearly the order in which every lane and the ledger will visit them.
type Slab struct {
	runs  []Run
	txs   []Tx
	lists []*Tx
}

// NewSlab returns room for so many drafts, with so many transactions in all.
func NewSlab(runs, txs int) Slab { return Slab{NewRuns(runs), make([]Tx, txs), make([]*Tx, txs)} }

// Draft returns a draft of 1 to MaxRun items.
func (s *Slab) Draft(items []Item) *Run {
	run, count := &s.runs[0], len(items)
	run.Txs = s.lists[:count:count]
	for i := range items {
		tx := &s.txs[i]
		tx.fill(&items[i])
		run.Txs[i] = tx
		run.Bare = run.Bare || tx.Bare()
	}
	run.Digest = digestOf(run.Txs)
	s.runs, s.txs, s.lists = s.runs[1:], s.txs[count:], s.lists[count:]
	return run
}

// Draft returns a draft of 1 to MaxRun items.
func Draft(items ...Item) *Run {
	slab := NewSlab(1, len(items))
	return slab.Draft(items)
}
