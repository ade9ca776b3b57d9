package check

import (
	"context"
	"slices"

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

// doubtReports marks the bundles for which a liar's report may not have
// counted, because promise 6 covers only counted reports. A report counts after
// the lane's counted report of the predecessor, or once the predecessor is
// decided, and the stamps do not show when that was. Honest reports always
// count. A lane that is out of turn on a busy chain stays so after its lie has
// ended.
func (c *checker) doubtReports(context.Context) error {
	c.liars = slices.DeleteFunc(allBut(c.n, nil), func(operator int) bool {
		return !c.inFault(operator, func(w record.Window) bool { return w.Lying })
	})
	c.unheard = map[int][]int{}
	for position, first := range c.follows {
		if first == noRow || len(c.liars) == 0 || first >= 0 && c.rows[first].receiptedBefore(&c.rows[position]) {
			continue
		}
		c.rows[position].doubtful = first == unknownRow || int(first) >= position || c.rows[first].doubtful ||
			slices.ContainsFunc(c.liars, func(lane int) bool { return c.vector(int(first))[lane] > c.vector(position)[lane] })
		if first < 0 || !c.rows[position].doubtful {
			continue
		}
		lanes, t := c.unheard[int(first)], c.when(&c.rows[position])
		for _, lane := range c.liars {
			lying := func(w record.Window) bool { return w.Lying && t >= w.From-faultMargin && t-faultMargin < w.To }
			if c.vector(int(first))[lane] > c.vector(position)[lane] && !slices.Contains(lanes, lane) && c.inFault(lane, lying) {
				lanes = append(slices.Clip(lanes), lane)
			}
		}
		if lanes != nil {
			c.unheard[position] = lanes
		}
	}
	return nil
}

// receiptedBefore reports whether r had its receipt before next was sent, and
// so was decided before any report of next.
func (r *row) receiptedBefore(next *row) bool {
	return r.recorded && next.recorded && r.outcome == record.Receipted && r.answered+earlyMargin < min(next.scheduled, next.sent)
}

// honestTo returns the lanes by which to judge a row: the honest lanes whose
// reports of it counted. If those are fewer than n-f, it returns all lanes
// whose reports counted, or nil if those are too few as well.
func (c *checker) honestTo(number int, honest []int) []int {
	unheard := c.unheard[number]
	if len(unheard) > 0 {
		honest = slices.DeleteFunc(slices.Clone(honest), func(lane int) bool { return slices.Contains(unheard, lane) })
	}
	if len(honest) >= c.n-c.f {
		return honest
	}
	if len(unheard) > c.f {
		return nil
	}
	return allBut(c.n, unheard)
}

// judgeOutcomes checks the outcomes that clients reported. A call that ended as
// not sent or never must have no position. A call on a Stream must end in one
// of those ways, or with a receipt.
func (c *checker) judgeOutcomes() {
	outages, otherwise, first := c.outages(), 0, record.Never
	for i := range c.rows {
		switch r := &c.rows[i]; {
		case r.never && i < c.placed:
			c.violate(promiseSaved, 1, "position %d holds a call that ended as never", i)
		// Stand-ins list a transaction before its client has decided, and so may someone who replays it.
		case r.notSent && i < c.placed && !c.run.Solo && !c.replayed[rowNumber(i)]:
			c.violate(promiseSaved, 1, "position %d holds a call that ended as not sent", i)
		case !r.streamed || r.outcome == record.Receipted || r.notSent || r.never:
		// Nothing need be known of an open call until the network has had its time after the expiry.
		case r.outcome == record.Refused || !c.run.Solo && due(c.expiry(r), outages) < c.ended:
			otherwise, first = otherwise+1, min(first, r.sent)
		}
	}
	if otherwise > 0 {
		c.fail("%d calls on a Stream did not end as ordered, not sent or never; the first was sent at %v", otherwise, brief(first))
	}
}

func (c *checker) expiry(r *row) record.Time { return c.at(protocol.ID(r.id).UnitExpiry()) }
