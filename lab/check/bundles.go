package check

import (
	"tidewater/lab/record"
	"tidewater/protocol"
)

// judgeCall judges a bundle by its body, at the position of its first call.
func (c *checker) judgeCall(entry *protocol.Entry, call protocol.BundledCall) {
	if call.Index > 0 {
		return
	}
	position, header := int(entry.Position), call.Bundle.Header()
	// The feed that was read ends with a block, and so with a bundle.
	if calls := c.calls(position); calls != header.CallCount() {
		c.violate(promiseSequence, 1, "the bundle at position %d has %d calls, and %d positions there", position, header.CallCount(), calls)
	}
	if after, linked := header.After(); linked {
		if c.follows[position] = c.byRef.find((*[32]byte)(&after)); c.follows[position] == noRow {
			c.follows[position] = unknownRow
		} else if first := int(c.follows[position]); first > position && first < c.placed {
			c.violate(promiseUndisputed, 1, "the bundle at position %d is ahead of the one that it follows, at %d", position, first)
		}
	}
	if c.rows[position].recorded {
		return
	}
	if c.genesis.ValidateBundle(call.Bundle) != nil {
		c.violate(promiseSequence, 1, "position %d holds an invalid bundle", position)
	}
	c.noteSpam(entry, call.Bundle)
	// No client owns to it, so it may hold calls that they said they had not sent.
	for index, held := range call.Bundle.Calls() {
		if number := c.byRef.find(new(record.Mark(held))); number != noRow && c.rows[number].marked() && !c.run.Solo {
			c.violate(promiseSaved, 1, "position %d holds a call that ended as not sent", position+index)
		}
	}
}

// judgeBundles checks that each later call of a bundle comes straight after the one before it, in the same batch.
func (c *checker) judgeBundles() {
	inParts(c.placed, func(from, to int) {
		for i := from; i < to; i++ {
			r := &c.rows[i]
			if !r.continues() {
				continue
			}
			first := int(c.byRef.find(&r.ref))
			if index := i - first; index >= protocol.MaxBundleCalls || r.id != protocol.ID(r.ref).Call(index) || r.batch != c.rows[first].batch || index == 0 {
				c.violate(promiseSequence, 1, "the calls of a bundle are not consecutive in one batch: see positions %d and %d", first, i)
			}
		}
	})
}
