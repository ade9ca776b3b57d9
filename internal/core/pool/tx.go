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
	"tidewater/internal/logaddr"
	"tidewater/protocol"
)

// MaxRun is the most transactions in a run. Longer frames are split.
const MaxRun = 1024

// RecordBytes is the most that a Tx or a Run takes.
const RecordBytes = 128

// Tx is a unit that some lane lists or some client sent: a format 1 transaction, which
// is one call, or a bundle. Two may exist for one Ref, so only the Ref says which it is.
type Tx struct {
	Ref     protocol.Ref
	Check   Verdicts // what is known of its signature
	place   place    // its own in format 1, and otherwise its run's
	Place   uint16   // of Body among the transactions of its record
	Listed  bool     // this operator's lane has it
	Done    bool     // the ledger has output it, or never will
	Reached Stage    // in final blocks
	// Record is the address in the log of the record that holds Body, where a scan can
	// start, and Loc that of Body itself. Both are zero until it is logged.
	Record, Loc logaddr.Loc

	Body protocol.Unit // nil until held, and never changed after
	ID   protocol.ID   // zero while it is bare

	stub *stub // nil unless its stub came before its body
}

// Stage is how far the ledger has taken a unit. It never goes back.
type Stage uint8

const (
	Unread  Stage = iota // no report of it has counted
	Pending              // it has been pending; a bundle may skip this stage
	Output
)

// Reach notes that units have come to a stage.
func Reach(txs []*Tx, stage Stage) {
	for i, tx := range txs {
		WarmStateAhead(txs, i)
		tx.Reached = max(tx.Reached, stage)
	}
}

// Item is a body with its names, a stub, or a bare reference.
type Item struct {
	Body protocol.Unit
	ID   protocol.ID
	Ref  protocol.Ref

	stub *stub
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
		t.Check.state.Store(uint32(Valid)) // no other goroutine has t yet
	}
}
