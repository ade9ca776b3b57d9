package client

import (
	"slices"
	"time"

	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	sweepEvery = 20 * time.Millisecond
	// A frame that too few nodes can have got is sent again after quickRetry.
	// One that they should have is sent again after slowRetry, in case they
	// lost it; any sooner would double the load on a network that is merely slow.
	quickRetry = 50 * time.Millisecond
	slowRetry  = 3 * time.Second
	// retriesPerSweep paces retries at 5,000 transactions a second, so that after
	// an outage the backlog does not arrive all at once.
	retriesPerSweep = 100
	// A relay that brings no receipt in relayRetry is passed over.
	relayRetry = 1500 * time.Millisecond
	// refusalGrace is how long the last f operators get to admit a transaction
	// that the others refused.
	refusalGrace = time.Second
	// A receipt is overdue once the agreed time is orderingSlack past its
	// transaction's arrival, or after blindWait whatever the heartbeats say.
	orderingSlack = 30 * protocol.Millisecond
	blindWait     = 2 * time.Second
	doubtBackoff  = 50 * time.Millisecond
	// A node that forwards gets forwardingSlack more, before it is taken to have dropped the frame.
	forwardingSlack = 250 * protocol.Millisecond
)

// sweep looks after open flights: it asks other nodes for missing receipts,
// sends again what may be lost, and gives up on what has expired.
func (c *Client) sweep() {
	for wait.Sleep(c.ctx, sweepEvery) {
		if c.sweepOnce() {
			continue
		}
		select {
		case <-c.woken:
		case <-c.ctx.Done():
		}
	}
}

// sweepOnce reports whether any flight is open.
func (c *Client) sweepOnce() bool {
	var unchecked []*flight
	c.mu.Lock()
	ended := c.heldBack
	c.heldBack = reports{}
	now := time.Now()
	c.chooseSource(now)
	v := c.view(now)
	ranked := c.ranked(now, v)
	c.retried = max(c.retried-retriesPerSweep, 0)
	c.flights = slices.DeleteFunc(c.flights, func(f *flight) bool {
		if c.giveUp(f, now, &ended); f.open == 0 {
			return true
		}
		switch {
		case c.swallowed(f, v, now):
			f.carrier.shunAsCensor(now)
			c.chooseSource(now)
			ranked = c.ranked(now, v)
			c.retry(f, ranked, now)
		case c.retried >= retriesPerSweep || !c.retryDue(f, now):
		case !f.checked && slices.ContainsFunc(f.targets, func(l *link) bool { return l.accused.After(f.created) }):
			unchecked = append(unchecked, f)
		default:
			c.retry(f, ranked, now)
		}
		c.chase(f, ranked, v, now)
		return false
	})
	open := len(c.flights) > 0
	c.mu.Unlock()
	for _, f := range unchecked {
		c.weed(f, &ended)
	}
	ended.deliver()
	return open
}

// giveUp ends the items of f that are long expired or widely refused.
func (c *Client) giveUp(f *flight, now time.Time, ended *reports) {
	cutoff := protocol.StampOf(now.Add(-c.config.Patience))
	// Even a transaction that was sent expired is given time for an answer.
	expired := f.firstExpiry < cutoff && now.Sub(f.created) > min(c.config.Patience, slowRetry)
	refused := f.refusals != nil && now.Sub(f.sent) > refusalGrace
	if f.open == 0 || (!expired && !refused) {
		return
	}
	most := max(len(f.targets)-c.genesis.F(), c.enough(f))
	for i := range f.items {
		switch it := &f.items[i]; {
		case it.ended:
		case refused && (int(it.refused) >= most || c.refusedByAll(it)):
			c.fail(it, c.refusal(it), ended)
		case expired && it.id.Expiry() < cutoff:
			c.fail(it, ErrNoReceipt, ended)
		}
	}
}

// swallowed reports whether the network has gone well past a frame that an
// operator took to forward, did not refuse, and has given no receipt for.
func (c *Client) swallowed(f *flight, v view, now time.Time) bool {
	return f.roaming && len(c.config.Relays) == 0 && !f.lapsed && f.refusals == nil && f.doubts > 0 && c.source != nil &&
		f.carrier != nil && f.carrier.carried(f.sent) && now.Sub(f.sent) > quickRetry &&
		v.time > protocol.StampOf(f.sent)+v.reach+forwardingSlack
}

func (c *Client) retryDue(f *flight, now time.Time) bool {
	waited := now.Sub(f.sent)
	if waited < quickRetry || f.lapsed || c.source == nil {
		return false
	}
	if f.roaming {
		return f.carrier == nil || !f.carrier.carried(f.sent) || waited > relayRetry || c.refusedBy(f, f.carrier)
	}
	up, carried, flowing := 0, 0, 0
	for _, l := range f.targets {
		if l.up {
			up++
		}
		if l.carried(f.sent) {
			carried++
		}
		if l.carried(now.Add(-2 * maxQueueAge)) {
			flowing++
		}
	}
	// While links are dropping frames, a second copy of one that got through would
	// only keep them full.
	return waited > slowRetry && (carried < c.enough(f) || flowing >= up-c.config.Genesis.F()) || (carried < c.enough(f) && up > carried)
}

// refusedBy reports whether l has refused an open item of f, and another node
// is left to try.
func (c *Client) refusedBy(f *flight, l *link) bool {
	if f.refusals == nil || best(c.links, f.tried) == nil {
		return false
	}
	for i := range f.items {
		if it := &f.items[i]; !it.ended && c.refusalsOf(it)[l.number] != 0 {
			return true
		}
	}
	return false
}

// retry sends the open, unexpired items of f again.
func (c *Client) retry(f *flight, ranked []*link, now time.Time) {
	var txs []protocol.Tx
	for i := range f.items {
		if it := &f.items[i]; !it.ended && it.id.Expiry() > protocol.StampOf(now) {
			it.taken = it.taken || c.probablyAdmitted(it)
			txs = append(txs, it.tx)
		}
	}
	if f.lapsed = len(txs) == 0; f.lapsed {
		return
	}
	c.retried += len(txs)
	source := c.source
	if f.roaming {
		if source = best(ranked, f.tried); source == nil {
			source, f.tried = c.source, set{}
		}
	}
	c.launch(f, encodeSubmit(txs, f.forward), source, now)
}

// weed ends the badly signed items of f, which would otherwise cost the
// connections again with every retry. It checks without holding c.mu.
func (c *Client) weed(f *flight, ended *reports) {
	verifier := protocol.NewTxVerifier(c.genesis.Network())
	for i := range f.items {
		verifier.Add(f.items[i].tx, f.items[i].id)
	}
	verdicts := verifier.Verify()
	c.mu.Lock()
	defer c.mu.Unlock()
	f.checked = true
	for i, valid := range verdicts {
		if !valid {
			c.fail(&f.items[i], protocol.CodeBadSignature.Err(), ended)
		}
	}
}

// chase asks another node for f's receipts if the one that was asked is gone,
// unhealthy or late. Asking twice is cheap, so it asks on suspicion.
func (c *Client) chase(f *flight, ranked []*link, v view, now time.Time) {
	switch {
	case c.source == nil:
		return
	case f.watcher == nil || !f.watcher.carried(f.asked):
		f.ask(c.source, now)
		return
	case !f.watchers.has(c.source.number) && !f.watcher.healthy(now, v) && c.source.healthy(now, v):
		f.ask(c.source, now)
		return
	}
	// Frames are ordered as they were sent, so a receipt for a later one tells sooner than the heartbeats.
	skipped := !f.roaming && f.doubts == 0 && f.sent.Before(f.watcher.answered)
	overdue := skipped || v.time > protocol.StampOf(f.sent)+v.reach+orderingSlack
	waited := now.Sub(f.asked)
	if f.doubts > c.genesis.F() || waited < f.watcher.roundTrip+doubtBackoff<<min(f.doubts, maxDoublings) || (!overdue && waited < blindWait) {
		return
	}
	if other := best(ranked, f.watchers); other != nil {
		f.doubts++
		if f.suspect == nil || f.watcher == c.source {
			f.suspect, f.doubted, f.skipped = f.watcher, max(v.time, f.watcher.agreed), skipped
		}
		f.ask(other, now)
	}
}
