package replica

import "tidewater/internal/core/pool"

// maxChecking bounds the transactions from peers that wait for a verdict: about a tenth of
// a second of work. Past it a relay waits for its next try.
const maxChecking = 1 << 14

// checks gathers what the own lane may list once its signatures are known to be good.
type checks struct {
	runs    []*pool.Run // to be relayed
	txs     []*pool.Tx
	waiting int // in txs, or on the Check stage
}

func (c *checks) full() bool { return c.waiting >= maxChecking }

func (c *checks) add(tx *pool.Tx) { c.txs, c.waiting = append(c.txs, tx), c.waiting+1 }

func (r *Replica) check(run *pool.Run) {
	for _, tx := range run.Txs {
		if tx.Body != nil && tx.Check.Verdict() == pool.Unknown {
			r.checks.add(tx)
		}
	}
	r.checks.runs = append(r.checks.runs, run)
}

// startChecks hands the Check stage all that a turn has gathered, as one batch.
func (r *Replica) startChecks() {
	batch := r.checks
	if len(batch.runs)+len(batch.txs) == 0 {
		return
	}
	r.checks = checks{waiting: batch.waiting}
	r.Env.Go(Check, func() Event {
		r.checker.Settle(batch.txs)
		return func() {
			r.checks.waiting, r.relay.stirred = r.checks.waiting-len(batch.txs), true
			for _, run := range batch.runs {
				r.blameForgers(run)
			}
		}
	})
}
