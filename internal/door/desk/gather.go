package desk

import (
	"tidewater/internal/spare"
	"tidewater/protocol"
)

// A follower has no key and no ledger. It asks the operators, and passes on what they have signed.

// Fate is what operators say of an ID: its receipt, its proof of never, or else a refusal.
// The receipt of a bundle's ID has all its calls.
type Fate struct {
	ID      protocol.ID
	Receipt *protocol.Proven
	Never   *protocol.NeverProof
	Code    protocol.Code
}

// Tell passes on fates. A client that takes no statements is refused as expired. It may be called as Refuse may.
func (c *Client) Tell(fates []Fate) {
	d, out := c.line.desk, outgoing{line: c.line}
	var refusals []protocol.Refusal
	for _, fate := range fates {
		switch {
		case fate.Receipt != nil:
			out.receipt(c, fate.Receipt)
		case fate.Never == nil:
			refusals = append(refusals, protocol.Refusal{ID: fate.ID, Code: fate.Code})
			continue
		case !c.never:
			out.refuse(c, []protocol.Refusal{{ID: fate.ID, Code: protocol.CodeExpired}})
		default:
			d.relay(c, fate.Never)
		}
		d.mu.Lock()
		d.watches.remove(c, fate.ID)
		d.mu.Unlock()
		if out.bytes > pageBytes {
			out.flush()
		}
	}
	out.flush()
	c.Refuse(refusals)
}

// owedNever is a statement that a client is owed.
type owedNever struct {
	client *Client
	never  *protocol.Never
}

// relay has the next tick send a proof's statements. One statement ends hundreds of calls,
// each with a fate of its own, so it must not be sent for each.
func (d *Desk) relay(c *Client, proof *protocol.NeverProof) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.owedNevers == nil {
		d.owedNevers = map[owedNever]int{}
	}
	for _, never := range proof.Statements {
		if _, owed := d.owedNevers[owedNever{c, never}]; !owed {
			d.owedNevers[owedNever{c, never}] = len(d.owedNevers)
		}
	}
}

func (d *Desk) sendOwedNevers() {
	d.mu.Lock()
	due := make([]owedNever, len(d.owedNevers))
	for r, place := range d.owedNevers {
		due[place] = r
	}
	d.owedNevers = nil
	d.mu.Unlock()
	var outs outgoings
	for _, r := range due {
		outs.to(r.client.line).testify(r.client, r.never)
	}
	outs.flush()
}

// gatherNever is the end of getNever at a follower.
func (d *Desk) gatherNever(address uint32, id protocol.ID) (any, error) {
	told := make(chan Fate, 1)
	d.config.Gather(address, []protocol.ID{id}, func(fates []Fate) { told <- fates[0] })
	select {
	case fate := <-told:
		switch {
		case fate.Receipt != nil:
			return nil, placedError(id)
		case fate.Never == nil:
			return nil, fate.Code.Err()
		}
		return fate.Never, nil
	case <-d.life.Done():
		return nil, spare.ErrStopping
	}
}
