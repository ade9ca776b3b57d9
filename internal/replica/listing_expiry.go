package replica

import (
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// To list a transaction is to receive it, and what f+1 honest operators receive must be ordered. But the ledger
// ignores a format 1 transaction whose expiry the watermark passes before any report of it is read, and a proof
// of never rests on that. So past the expiry, the own lane takes one on a peer's word only if it cannot die.

// prospect is what a new report of a transaction would come to.
type prospect int

const (
	alive     prospect = iota // the report is in time, or the transaction will be ordered anyway
	undecided                 // the first final block past its expiry will tell, if none does sooner
	missed                    // that block did not have it
)

// prospectOf judges a transaction of a run that would be listed at stamp. Bundles die by the horizon instead.
func (ls *listing) prospectOf(tx *pool.Tx, run *pool.Run, stamp protocol.Stamp) prospect {
	switch expiry := tx.Expiry(); {
	case tx.IsBundle(), tx.Reached != pool.Unread, expiry >= ls.own.writer.Next(stamp):
		return alive
	case expiry < ls.execution.result().Time:
		return missed
	case run.Listers.Len() > 2*ls.Genesis.F(): // f+1 of them keep this rule, and no watermark passes them all
		return alive
	}
	return undecided
}

// awaitsLedger reports whether a run must keep its place in line until more blocks are final.
func (ls *listing) awaitsLedger(run *pool.Run) bool {
	return slices.ContainsFunc(run.Txs, func(tx *pool.Tx) bool {
		return unlisted(tx) && ls.prospectOf(tx, run, ls.now.Clock) == undecided
	})
}
