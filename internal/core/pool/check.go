package pool

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tidewater/protocol"
)

// checkBatch is how many signatures are checked together. Larger batches gain little.
const checkBatch = 1024

// Checker gives verdicts to transactions that did not come through a door: those from
// peers, and those in the log after a restart. It is safe for concurrent use.
type Checker struct {
	genesis   *protocol.Genesis
	workers   int
	verifiers sync.Pool
	// Checked counts the signatures, and Forged the bad ones among them.
	Checked, Forged atomic.Uint64
}

// NewChecker returns a Checker whose calls each use up to so many goroutines. With zero it starts none.
func NewChecker(g *protocol.Genesis, workers int) *Checker {
	return &Checker{genesis: g, workers: workers, verifiers: sync.Pool{New: func() any { return protocol.NewTxVerifier(g.Network()) }}}
}

// Settle returns once each of txs, which must have their bodies, has a verdict. A bundle's came with its body.
func (c *Checker) Settle(txs []*Tx) {
	var open []*Tx
	for _, tx := range txs {
		switch {
		case tx.Check.Verdict() != Unknown:
		case c.genesis.ValidateTx(tx.Body.Tx()) != nil:
			tx.Check.Settle(Invalid)
		default:
			open = append(open, tx)
		}
	}
	var group errgroup.Group
	group.SetLimit(max(c.workers-1, 0))
	for batch := range slices.Chunk(open, checkBatch) {
		if len(batch) < checkBatch || !group.TryGo(func() error { c.check(batch); return nil }) {
			c.check(batch)
		}
	}
	_ = group.Wait() // none fails
}

func (c *Checker) check(batch []*Tx) {
	verifier := c.verifiers.Get().(*protocol.TxVerifier)
	defer c.verifiers.Put(verifier)
	for _, tx := range batch {
		verifier.Add(tx.Body.Tx(), tx.ID)
	}
	c.Checked.Add(uint64(len(batch)))
	for i, valid := range verifier.Verify() {
		if valid {
			batch[i].Check.Settle(Valid)
		} else if batch[i].Check.Settle(Invalid) {
			c.Forged.Add(1)
		}
	}
}

// TakeBundles verifies the bodies that came with a peer's bundles, and attaches
// them to the drafts. It reports whether any was badly signed; such a draft
// keeps only its stub. If p already has a bundle's body, the draft gets that
// body with no further check.
func (c *Checker) TakeBundles(p *Pool, drafts iter.Seq[*Run]) (forged bool) {
	var batch []*Run
	signatures := 0
	for draft := range drafts {
		bundle := draft.Txs[0].unverified()
		if bundle == nil {
			continue
		}
		if body := p.guessBody(draft); body != nil {
			draft.takeBody(body)
			continue
		}
		batch, signatures = append(batch, draft), signatures+bundle.Header().AccountCount()
		if signatures >= checkBatch {
			// A batch with a forgery is dear, and its sender is owed no more.
			if c.checkBundles(batch, signatures) {
				return true
			}
			batch, signatures = batch[:0], 0
		}
	}
	return len(batch) > 0 && c.checkBundles(batch, signatures)
}

func (c *Checker) checkBundles(batch []*Run, signatures int) (forged bool) {
	verifier := c.verifiers.Get().(*protocol.TxVerifier)
	defer c.verifiers.Put(verifier)
	for _, draft := range batch {
		verifier.AddBundle(draft.Txs[0].unverified(), draft.Txs[0].ID)
	}
	c.Checked.Add(uint64(signatures))
	for i, valid := range verifier.Verify() {
		if valid {
			batch[i].takeBody(protocol.Unit(batch[i].Txs[0].unverified()))
		} else {
			forged = true
			c.Forged.Add(1)
		}
	}
	return forged
}
