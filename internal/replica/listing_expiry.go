package replica

import (
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// This file is only for format 1 below the ledger.Crossover, and so for networks that have yet to approve edition 8.
//
// There, to list a transaction is to receive it, and what f+1 honest operators receive must be ordered. But the ledger
// ignores one whose expiry the watermark passes before any report of it is read, and a proof of never rests on
// that. So past the expiry, the own lane takes one on a peer's word only if it cannot die.

// prospect is what a new report of a transaction would come to.
type prospect int

const (
	alive     prospect = iota // the report is in time, or the transaction will be ordered anyway
	undecided                 // the first final block past its expiry will tell, if none does sooner
	missed                    // that block did not have it
)

// prospectOf judges a transaction of a run that would be listed at stamp. It leaves to noteDeath what dies by the horizon.
func (ls *listing) prospectOf(tx *pool.Tx, run *pool.Run, stamp protocol.Stamp) prospect {
	switch expiry := tx.Expiry(); {
	case ls.execution.crossover().ByHorizon(protocol.ID(tx.Ref)), tx.Reached != pool.Unread, expiry >= ls.own.writer.Next(stamp):
		return alive
	case expiry < ls.execution.result().Time:
		return missed
	case run.Listers.Len() > 2*ls.Genesis.F(): // f+1 of them keep this rule, and no watermark passes them all
		return alive
	}
	return undecided
}

// maxDoubts bounds the transactions in runs that are set aside, which takes about 3 MiB. The sweep takes the rest.
const maxDoubts = 1 << 14

// doubts are the runs that have left the lines with a transaction that is undecided, or that comes
// after one of the same account. Anybody can send such a call, so it must delay no other account's relay.
type doubts struct {
	runs     []doubt // in the order in which they left
	txs      int
	accounts map[protocol.PublicKey]bool // that have a transaction held back
	due      bool                        // a review is
}

type doubt struct {
	run      *pool.Run
	word     int
	since    protocol.Stamp
	accounts []protocol.PublicKey
}

func (q *doubts) block(account protocol.PublicKey) {
	if q.accounts == nil {
		q.accounts = map[protocol.PublicKey]bool{}
	}
	q.accounts[account] = true
}

func (q *doubts) add(d doubt) {
	if d.run.Relay&doubted == 0 {
		d.run.Relay |= doubted
		q.runs, q.txs = append(q.runs, d), q.txs+d.run.Len()
	}
	for _, account := range d.accounts {
		q.block(account)
	}
}

func (q *doubts) takeAll() []doubt {
	runs := q.runs
	for _, d := range runs {
		d.run.Relay &^= doubted
	}
	*q = doubts{}
	return runs
}

// setAside returns the transactions of a run that must wait, and keeps the run for a review if there are any.
func (ls *listing) setAside(d doubt, few bool) (held map[*pool.Tx]bool) {
	q := &ls.relay.doubts
	fits, patient := q.txs < maxDoubts, few || ls.now.Clock < d.since+protocol.SpanOf(maxTurnWait)
	d.accounts = nil
	for _, tx := range d.run.Txs {
		prospect := ls.prospectOf(tx, d.run, ls.now.Clock)
		if prospect == missed || prospect == alive && (len(q.accounts) == 0 || !patient) || tx.IsBundle() || !unlisted(tx) || !ls.mayRelay(tx, few) {
			continue
		}
		account := protocol.Tx(tx.Body).Account()
		if prospect == alive && !q.accounts[account] {
			continue
		}
		if held == nil {
			held = map[*pool.Tx]bool{}
		}
		if held[tx] = true; fits {
			q.block(account)
			d.accounts = append(d.accounts, account)
		}
	}
	if d.accounts != nil {
		q.add(d)
	}
	return held
}

// reviewDoubts relays, in order, what need wait no longer.
func (ls *listing) reviewDoubts() {
	q := &ls.relay.doubts
	if !q.due {
		return
	}
	for _, d := range q.takeAll() {
		state := ls.prepare(d.run, d.since)
		if state == prepared {
			state = ls.listRelayed(d.run, d.word, d.since)
		}
		if state != done && d.run.Relay&queued != 0 {
			q.add(d)
		}
	}
}
