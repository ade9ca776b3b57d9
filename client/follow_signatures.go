package client

import (
	"runtime"
	"slices"
	"sync"

	"tidewater/protocol"
)

// checkedTogether is the calls past which a batch takes no more pages. Larger batches gain little.
const checkedTogether = 4096

// signatureChecker checks the bundles of pages. A signature costs less in a larger batch, so
// pages that wait for a core anyway are checked together. It is safe for concurrent use.
type signatureChecker struct {
	verifiers sync.Pool // of *protocol.TxVerifier

	mu      sync.Mutex
	waiting []*uncheckedPage
}

type uncheckedPage struct {
	*protocol.Proven
	bundles int
	good    chan bool
}

// check reports whether all of a proven page's bundles are well signed.
func (c *signatureChecker) check(network protocol.Hash, page *protocol.Proven) bool {
	own := &uncheckedPage{Proven: page, good: make(chan bool, 1)}
	c.mu.Lock()
	c.waiting = append(c.waiting, own)
	c.mu.Unlock()
	runtime.Gosched()
	// Each caller takes a page unless none is left, so none is left behind.
	if batch := c.take(); len(batch) > 0 {
		c.verify(network, batch)
	}
	return <-own.good
}

func (c *signatureChecker) take() []*uncheckedPage {
	c.mu.Lock()
	defer c.mu.Unlock()
	count := 0
	for calls := 0; count < len(c.waiting) && calls < checkedTogether; count++ {
		calls += len(c.waiting[count].Entries)
	}
	batch := slices.Clone(c.waiting[:count])
	c.waiting = slices.Delete(c.waiting, 0, count)
	return batch
}

func (c *signatureChecker) verify(network protocol.Hash, batch []*uncheckedPage) {
	verifier, _ := c.verifiers.Get().(*protocol.TxVerifier)
	if verifier == nil {
		verifier = protocol.NewTxVerifier(network)
	}
	defer c.verifiers.Put(verifier)
	for _, page := range batch {
		page.bundles = page.AddBundles(verifier)
	}
	verdicts := verifier.Verify()
	for _, page := range batch {
		page.good <- !slices.Contains(verdicts[:page.bundles], false)
		verdicts = verdicts[page.bundles:]
	}
}
