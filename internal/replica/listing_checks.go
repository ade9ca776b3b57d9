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

func (vt *vetting) check(run *pool.Run) {
	for _, tx := range run.Txs {
		if tx.Body != nil && tx.Check.Verdict() == pool.Unknown {
			vt.checks.add(tx)
		}
	}
	vt.checks.runs = append(vt.checks.runs, run)
}

// startChecks hands the Check stage all that a pass has gathered, as one batch.
func (vt *vetting) startChecks() {
	batch := vt.checks
	if len(batch.runs)+len(batch.txs) == 0 {
		return
	}
	vt.checks = checks{waiting: batch.waiting}
	vt.Env.Go(Check, func() Event {
		vt.checker.Settle(batch.txs)
		return func() {
			vt.checks.waiting -= len(batch.txs)
			vt.checked()
			for _, run := range batch.runs {
				vt.blameForgers(run)
			}
		}
	})
}
