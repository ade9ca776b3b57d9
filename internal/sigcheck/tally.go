package sigcheck

import (
	"slices"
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
	ripe := c.ripe[:0]
	c.eachCovered(segment, v.classes, func(first int, frame *pool.Run, covered []spot) {
		for _, at := range covered {
			wordsOf(frame, at.inFrame).Of(v.verdict(first + int(at.inEntry))).Add(peer)
		}
		// A second pass, so that no cache miss of the first waits for a branch.
		for _, at := range covered {
			if verdict := v.verdict(first + int(at.inEntry)); wordsOf(frame, at.inFrame).Of(verdict).Len() == c.plan.faulty+1 {
				ripe = append(ripe, finding{frame.Txs[at.inFrame], verdict})
			}
		}
	})
	for _, found := range ripe {
		c.warmed += uint64(found.tx.Check.Verdict())
	}
	var settled uint64
	for _, found := range ripe {
		if c.settle(found.tx, found.verdict) {
			settled++
		}
	}
	c.vouched.Add(settled)
	clear(ripe)
	c.ripe = ripe
}

// finding is a verdict that has f+1 words.
type finding struct {
	tx      *pool.Tx
	verdict pool.Verdict
}

func wordsOf(frame *pool.Run, i uint16) *pool.Words {
	if frame.Tally.Words != nil {
		return &frame.Tally.Words[i]
	}
	return frame.Txs[i].Check.Words
}

// spot is where a transaction stands in an entry, and in the frame of which the
// entry may list only a part.
type spot struct{ inEntry, inFrame uint16 }

// eachCovered visits each entry of a segment with the place of its first
// transaction, its frame, and those of its transactions that fall in classes.
func (c *Checker) eachCovered(segment *lane.Segment, classes pool.Set, visit func(first int, frame *pool.Run, covered []spot)) {
	c.warm(segment.Entries)
	first := 0
	for _, entry := range segment.Entries {
		frame, mask := entry.Run.Origin()
		if frame.Tally.Classes == nil {
			c.prepare(frame)
		}
		spots := slices.Grow(c.spots[:0], len(frame.Txs))[:len(frame.Txs)]
		listed, covered := 0, 0
		for i, class := range frame.Tally.Classes {
			if mask == "" || mask.Has(i) {
				// Classes are random, so a branch on one would often be mispredicted.
				spots[covered] = spot{uint16(listed), uint16(i)}
				covered += int(classes[class>>6&1] >> (class & 63) & 1)
				listed++
			}
		}
		visit(first, frame, spots[:covered])
		c.spots, first = spots, first+listed
	}
}

// warm starts the cache misses of all entries at once.
func (c *Checker) warm(entries []lane.Entry) {
	for _, entry := range entries {
		if tally := &entry.Run.Tally; len(tally.Words) > 0 {
			c.warmed += uint64(tally.Classes[0]) + tally.Words[0].For[0]
		}
	}
}

// prepare visits a frame's transactions once, for all the lanes that list it.
func (c *Checker) prepare(frame *pool.Run) {
	classes, fresh := make([]uint8, len(frame.Txs)), 0
	for i, tx := range frame.Txs {
		if classes[i] = uint8(c.plan.classOf(tx)); tx.Check.Words == nil {
			fresh++
		}
	}
	words, used := make([]pool.Words, fresh), 0
	for _, tx := range frame.Txs {
		if tx.Check.Words == nil {
			tx.Check.Words, tx.Check.Since = &words[used], uint32(c.plan.segments)
			used++
		}
	}
	if frame.Tally.Classes = classes; used == len(frame.Txs) {
		frame.Tally.Words = words
	}
}
