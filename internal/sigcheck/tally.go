package sigcheck

import (
	"sync"

	"tidewater/internal/lane"
	"tidewater/internal/pool"
)

// inboxSize is how many heights a segment and its vouch may be apart.
const inboxSize = 128

// inbox holds a peer's segments and vouches until each meets the other. A peer
// that floods it only overwrites its own.
type inbox struct {
	sync.Mutex
	waiting [inboxSize]struct {
		segment *lane.Segment
		vouch   *vouch
	}
}

// pair files a segment or a vouch, and has them tallied once both are there.
func (c *Checker) pair(peer int, height uint64, segment *lane.Segment, v *vouch) {
	box := &c.inboxes[peer]
	box.Lock()
	slot := &box.waiting[height%inboxSize]
	if segment != nil {
		slot.segment, v = segment, slot.vouch
	} else {
		slot.vouch, segment = v, slot.segment
	}
	met := segment != nil && v != nil && segment.Height == v.height && hashPrefix(segment.Hash[:]) == v.segment
	if met {
		slot.segment, slot.vouch = nil, nil
	}
	box.Unlock()
	if met {
		c.post(func() { c.tally(peer, segment, v) })
	}
}

// tally counts a peer's word on each transaction that its vouch covers. Words
// are sets of operators, so saying a thing twice gains a liar nothing.
func (c *Checker) tally(peer int, segment *lane.Segment, v *vouch) {
	c.plan.heard(peer, v.distrusted)
	var settled uint64
	c.eachCovered(segment, v.classes, func(place int, tx *pool.Tx) {
		verdict := pool.Valid
		if v.accuses(place) {
			verdict = pool.Invalid
		}
		words := tx.Check.Words(verdict)
		words.Add(peer)
		if words.Len() > c.plan.faulty && c.settle(tx, verdict) {
			settled++
		}
	})
	c.vouched.Add(settled)
}
