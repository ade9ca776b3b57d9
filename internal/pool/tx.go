// Package pool holds the transactions that an operator is working on, and the
// short names by which operators mention them to each other.
//
// The unit of everything here is the run: the transactions of one client
// frame. A client sends the same frame to every operator, so one digest names
// it in all n lanes, and the cost of a report is paid once a frame.
//
// A Pool belongs to one goroutine. Other goroutines may read a Tx's Ref, and
// its ID, Body and Loc once they have been handed a Tx that has them.
package pool

import (
	"crypto/sha256"
	"sync/atomic"
	"time"

	"tidewater/internal/wal"
	"tidewater/protocol"
)

// MaxRun is the most transactions in a run. Longer frames are split.
const MaxRun = 1024

// Tx is a reference that some lane lists or some client sent. Two may exist
// for one Ref, so only the Ref says which transaction it is.
type Tx struct {
	Ref    protocol.Ref
	Ledger uint64   // scratch space of the ledger's ordering goroutine
	Check  Verdicts // what is known of its signature

	ID   protocol.ID // zero until Body is held
	Body protocol.Tx // nil until held, and never changed after
	// Loc is the address of Body in the log, and Record that of the record that
	// holds it, where a scan can start. Both are zero until it is logged.
	Loc, Record wal.Loc

	Source atomic.Pointer[Source] // the connection that brought it, if a client did
	Listed bool                   // this operator's lane has it
	Done   bool                   // the ledger has output it, or never will

	Place  uint16 // of Body among the transactions of its record
	holds  int32
	single *Run
}

// Run is a list of transactions that arrived together.
type Run struct {
	Ledger RunNote // scratch space of the ledger's ordering goroutine, next to Txs for the cache's sake
	Txs    []*Tx
	Digest protocol.Hash
	Tally  Tally

	whole *Run // the run that this is a part of, if any
	mask  Mask // which part

	Loc    wal.Loc // of its record in the log; zero until logged
	Oldest wal.Loc // where a scan must start to rebuild it with its bodies

	Listers Set  // the other lanes that list it
	Askers  Set  // the peers that had to ask this operator for it
	Listed  bool // nothing in it is left for this operator's lane to list
	Queued  bool // it waits to be relayed
	Form    Form // how this operator's lane mentions it

	apart   bool // it was picked while its frame was shelved
	holds   int32
	parts   []*Run
	shelved *entered // nil unless some of Txs are not in the pool's table
}

// RunNote is what the ledger remembers of a run, so that it need not look at
// each transaction for each lane. The zero value remembers nothing.
type RunNote struct {
	Word     uint64
	First    *Tx
	Earliest protocol.Stamp
}

// Whole reports whether every body is held.
func (r *Run) Whole() bool {
	for _, tx := range r.Txs {
		if tx.Body == nil {
			return false
		}
	}
	return true
}

// Item is a body with its names.
type Item struct {
	Body protocol.Tx
	ID   protocol.ID
	Ref  protocol.Ref
}

// Source is what an operator has learnt about one client connection: whether
// the other operators get the same transactions from it.
type Source struct {
	// Drop closes the connection. It may be nil, and is called from any goroutine.
	Drop func()

	Credit       int           // grows with what it sends, and shrinks when others lack that
	PartialUntil time.Duration // until then, others are assumed to lack what it sends
}

// digestOf names a list of references. One reference names itself; the count
// always goes with a digest, so the two kinds cannot be confused.
func digestOf(count int, ref func(int) *protocol.Ref) (digest protocol.Hash) {
	if count == 1 {
		return protocol.Hash(*ref(0))
	}
	h := sha256.New()
	h.Write([]byte("tidewater/run/1"))
	for i := range count {
		h.Write(ref(i)[:])
	}
	h.Sum(digest[:0])
	return digest
}

// NewRun returns a run of txs that belongs to no pool.
func NewRun(txs []*Tx) *Run {
	return &Run{Txs: txs, Digest: digestOf(len(txs), func(i int) *protocol.Ref { return &txs[i].Ref })}
}
