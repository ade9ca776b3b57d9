package sigcheck

import (
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
)

// checkShare has the assigned classes of an own segment checked, and the vouch
// sent. An entry that peers' words have settled is vouched for without a check:
// its verdict is as sure as one's own.
func (c *Checker) checkShare(segment *lane.Segment) {
	v := &vouch{height: segment.Height, segment: hashPrefix(segment.Hash[:])}
	c.plan.queued(len(c.urgent))
	v.classes, v.distrusted = c.plan.assign()
	c.classes.Store(int32(v.classes.Len()))
	c.distrusted.Store(int32(v.distrusted.Len()))

	var share []*pool.Tx
	var places []int
	c.eachCovered(segment, v.classes, func(first int, frame *pool.Run, covered []spot) {
		for _, at := range covered {
			share, places = append(share, frame.Txs[at.inFrame]), append(places, first+int(at.inEntry))
		}
	})
	send := func() {
		for i, tx := range share {
			if tx.Check.Verdict() != pool.Valid {
				v.accuse(places[i])
			}
		}
		c.config.Send(v.encode(len(c.inboxes)))
	}
	least := leastShare
	if c.plan.patient() {
		least = chunkSize
	}
	chunks := c.split(share, least)
	if c.urgent == nil || len(chunks) == 0 {
		for _, chunk := range chunks {
			c.checked.Add(c.settler.check(chunk))
		}
		send()
		return
	}
	if len(chunks) > cap(c.urgent)-len(c.urgent) {
		c.shed.Add(1)
		return
	}
	var done atomic.Int32
	for _, chunk := range chunks {
		c.urgent <- func(worker *verifier) {
			c.checked.Add(worker.check(chunk))
			if int(done.Add(1)) == len(chunks) {
				send()
			}
		}
	}
}

// split cuts txs into even batches: one for each worker if they are large enough.
func (c *Checker) split(txs []*pool.Tx, least int) [][]*pool.Tx {
	if len(txs) == 0 {
		return nil
	}
	count := max((len(txs)+chunkSize-1)/chunkSize, min(c.config.Workers, len(txs)/least))
	return slices.Collect(slices.Chunk(txs, (len(txs)+count-1)/count))
}

// Settle returns once each of a block's transactions, which must all have their
// bodies, has a verdict. Call it for every block: it also measures which peers'
// words come in time.
func (c *Checker) Settle(txs []*pool.Tx) {
	if len(txs) == 0 {
		return
	}
	var open []*pool.Tx
	for _, tx := range txs {
		if tx.Check.Verdict() == pool.Unknown {
			open = append(open, tx)
		}
	}
	if open = c.catchUp(open, len(txs)/8); len(open) > 0 {
		c.checkLeftover(c.split(open, leastLeftover))
	}
	sample := make([]*pool.Tx, min(len(txs), sampleSize))
	for i := range sample {
		sample[i] = txs[i*len(txs)/len(sample)]
	}
	c.post(func() { c.plan.measure(sample) })
}

// catchUp works off the shares that are waiting while more than few of open lack
// a verdict, and returns those that still do. When this operator's words are late
// so are the others', and checking in their place would make all of them later.
func (c *Checker) catchUp(open []*pool.Tx, few int) []*pool.Tx {
	c.settling.Lock()
	defer c.settling.Unlock()
	for waiting := len(c.urgent); waiting > 0 && len(open) > few; waiting-- {
		select {
		case work := <-c.urgent:
			work(c.settler)
		default:
			return open
		}
		open = slices.DeleteFunc(open, func(tx *pool.Tx) bool { return tx.Check.Verdict() != pool.Unknown })
	}
	return open
}

// checkLeftover checks chunks on this goroutine, helped by any idle workers.
func (c *Checker) checkLeftover(chunks [][]*pool.Tx) {
	var next atomic.Int32
	var open sync.WaitGroup
	open.Add(len(chunks))
	take := func(v *verifier) bool {
		i := int(next.Add(1)) - 1
		if i >= len(chunks) {
			return false
		}
		c.leftover.Add(v.check(chunks[i]))
		open.Done()
		return true
	}
	help := func(v *verifier) {
		for len(c.urgent) == 0 {
			if !take(v) {
				return
			}
		}
	}
	for range min(len(chunks)-1, c.config.Workers) {
		select {
		case c.spare <- help:
		default:
		}
	}
	c.settling.Lock()
	defer c.settling.Unlock()
	for more := true; more; {
		more = take(c.settler)
	}
	open.Wait()
}
