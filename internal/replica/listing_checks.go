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

func (ls *listing) check(run *pool.Run) {
	for _, tx := range run.Txs {
		if tx.Body != nil && tx.Check.Verdict() == pool.Unknown {
			ls.checks.add(tx)
		}
	}
	ls.checks.runs = append(ls.checks.runs, run)
}

// startChecks hands the Check stage all that a pass has gathered, as one batch.
func (ls *listing) startChecks() {
	batch := ls.checks
	if len(batch.runs)+len(batch.txs) == 0 {
		return
	}
	ls.checks = checks{waiting: batch.waiting}
	ls.Env.Go(Check, func() Event {
		ls.checker.Settle(batch.txs)
		return func() {
			ls.checks.waiting, ls.relay.lines.stirred = ls.checks.waiting-len(batch.txs), true
			for _, run := range batch.runs {
				ls.blameForgers(run)
			}
		}
	})
}
