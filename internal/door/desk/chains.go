package desk

import (
	"slices"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// A bundle that names a predecessor goes on if its connection's allowance covers it, and otherwise waits in the
// queue: see admit.Allowance. It leaves when it is paid for, is relayed or expires. All of this needs the desk's lock.

// paced reports whether a frame is such a bundle. An HTTP call has no queue that lasts, so it draws a lot.
func paced(event *deskapi.Event, items []deskapi.Item) bool {
	if len(items) != 1 || items[0].Body.Bundle() == nil || event.Flags&deskapi.Confirm != 0 {
		return false
	}
	_, linked := items[0].Body.Bundle().Header().After()
	return linked || event.Flags&deskapi.Chosen != 0
}

// chain returns the fate of a paced bundle that nothing else has refused.
func (j *judge) chain(frame Frame, item deskapi.Item, share admit.Share, read time.Duration) fate {
	c := frame.Client
	if c.queue == nil {
		c.openQueue()
	}
	q := c.queue
	q.read = read
	if q.Bundles.Awaits(item.ID) {
		return waiting
	}
	q.allowance.Advance(j.now, j.level)
	q.allowance.Earn(share)
	j.releaseBundles(c)
	after, _ := item.Body.Bundle().Header().After()
	if !q.Bundles.Awaits(after) && q.allowance.Pay(share, q.Bundles.Len() > 0) {
		j.passed = append(j.passed, share)
		return open
	}
	bytes := max(itemBytes, len(item.Body)/bodyShare)
	if c.gone || !c.fits(bytes, 4) {
		q.allowance.Drop(share)
		return fate(protocol.CodeBusy)
	}
	kept := frame
	kept.Items, kept.share = []deskapi.Item{item}, share
	q.Bundles.Hold(item.ID, &kept, bytes)
	c.enlist()
	j.desk.relayed.wanted.Store(true)
	j.desk.metrics.queued.Add(float64(item.Body.Calls()))
	return waiting
}

// releaseBundles passes on the oldest, as far as the allowance and the lane's room go.
func (j *judge) releaseBundles(c *Client) {
	q := c.queue
	if q.Bundles.Len() == 0 {
		return
	}
	q.Bundles.Release(j.state.Clock, func(f *Frame) bool {
		if j.shut || j.desk.merge.room.left() <= 0 || !q.allowance.Pay(f.share, false) {
			return false
		}
		j.passed = append(j.passed, f.share)
		j.handOn(*f, entry{read: q.read})
		return true
	}, j.dropBundle)
	j.sendRefusals(c)
}

// dropBundle takes one that has been relayed, or has waited until its expiry. That one is refused.
func (j *judge) dropBundle(f *Frame) {
	if id := f.Items[0].ID; id.UnitExpiry() < j.state.Clock {
		j.refuse(id, protocol.CodeBusy)
	}
	f.Client.queue.drop(f)
}

func (q *streamQueue) drop(f *Frame) { q.allowance.Drop(f.share) }

// paceChains sees to what time has paid for, and notes the queues that are full. The door has handed over all that it read before complete.
func (j *judge) paceChains(complete time.Duration) {
	var full []deskapi.Stream
	for _, c := range j.line.queueing {
		q := c.queue
		if q.Bundles.Len() == 0 {
			continue
		}
		q.read = max(q.read, complete)
		q.allowance.Advance(j.now, j.level)
		j.releaseBundles(c)
		if q.Bundles.Len() > 0 && (q.allowance.Full() || !c.fits(0, 3)) && len(full) < deskapi.MaxFull {
			full = append(full, c.stream)
		}
	}
	slices.Sort(full)
	j.line.full = full
}
