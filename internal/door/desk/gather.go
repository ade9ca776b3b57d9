package desk

import "tidewater/protocol"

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
	d, out, sent := c.line.desk, outgoing{line: c.line}, map[*protocol.Never]bool{}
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
			for _, never := range fate.Never.Statements {
				if !sent[never] {
					sent[never] = true
					out.testify(c, never)
				}
			}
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
		return nil, errStopping
	}
}
