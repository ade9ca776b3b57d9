package bucket

import (
	"errors"
	"slices"
	"sort"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

const (
	// A volume is full at the size of a file of the log, or at one part in retainedVolumes of the retained size.
	retainedVolumes = 8
	// blockBytes is about what an idle block's reports take among 21 operators. It makes a volume full with few positions.
	blockBytes = 16 << 10
)

// cover is what some volumes have.
type cover struct {
	positions, blocks catchup.Ranges
	// Unproven blocks have no certificate between them and a hole. No reader would take them, so they need no volume until that is filled.
	unproven catchup.Ranges
}

// with takes a volume that ends at no block for unproven blocks.
func (c cover) with(v volume) cover {
	if v.height == 0 {
		return cover{c.positions, c.blocks, c.unproven.With(v.blocks)}
	}
	return cover{c.positions.With(v.positions), c.blocks.With(v.blocks), c.unproven}
}

func (c cover) without(other cover) cover {
	return cover{c.positions.Without(other.positions), c.blocks.Without(other.blocks), c.unproven}
}

// touches reports whether a volume has any of the cover.
func (c cover) touches(v volume) bool {
	return len(c.positions.Within(catchup.Ranges{v.positions}))+len(c.blocks.Within(catchup.Ranges{v.blocks})) > 0
}

// run is held positions or blocks with no hole. It is open if it may yet grow, since nothing final follows it.
type run struct {
	archive.Range
	open bool
}

// firstRun returns an empty run at the end if all that is held is covered.
func firstRun(held, covered catchup.Ranges, end uint64) run {
	if rest := held.Without(covered); len(rest) > 0 {
		return run{rest[0], rest[0].To >= end}
	}
	return run{archive.Range{From: end, To: end}, true}
}

// held returns what the node's disk has.
func (b *Bucket) held() (c cover) {
	if c.positions = b.feed.Held(b.feed.Size()); b.reports != nil {
		c.blocks = b.reports.Held()
	}
	return c
}

// uncovered returns the oldest positions and blocks that the node holds and a cover lacks.
func (b *Bucket) uncovered(c cover) (positions, blocks run) {
	end, held := b.feed.Size(), b.held().positions
	if len(held) > 0 { // A follower's last certificate may reach past its last page.
		end = held[len(held)-1].To
	}
	positions = firstRun(held, c.positions, end)
	if b.reports != nil {
		top, _ := b.reports.Top()
		held = b.reports.Held()
		for _, r := range c.unproven {
			if endOfHeld(held, r.To) == r.To {
				c.blocks = c.blocks.With(r)
			}
		}
		blocks = firstRun(held, c.blocks, top+1)
	}
	return positions, blocks
}

// endOfHeld returns the first block from a height on that is not held.
func endOfHeld(held catchup.Ranges, height uint64) uint64 {
	if i := slices.IndexFunc(held, func(r archive.Range) bool { return has(r, height) }); i >= 0 {
		return held[i].To
	}
	return height
}

func (b *Bucket) surveyed() bool {
	if b.reports == nil {
		return true
	}
	_, current := b.reports.Top()
	return current
}

func (b *Bucket) volumeBytes() uint64 {
	if retain := b.feed.RetainBytes(); retain > 0 {
		return uint64(min(b.Log.FileBytes(), retain/retainedVolumes))
	}
	return uint64(b.Log.FileBytes())
}

var (
	errNotFull  = errors.New("the next volume is not full yet")
	errUnproven = errors.New("no certificate proves the blocks")
	errFound    = errors.New("a certificate is found")
)

// plan chooses the volume that has the start of two runs. It ends where the first of them is full or ends.
// With hurry, an open run counts as ended.
func (b *Bucket) plan(positions, blocks run, hurry bool) (volume, error) {
	var last *protocol.Result
	limit := b.volumeBytes()
	fitting := uint64(sort.Search(int(positions.To-positions.From), func(count int) bool {
		return b.feed.Weigh(archive.Range{From: positions.From, To: positions.From + uint64(count)}) >= limit
	}))
	due := false
	if end := positions.From + fitting; fitting > 0 {
		page, err := b.feed.ReadAsStored(archive.Range{From: end - 1, To: end}, 0)
		if err != nil {
			return volume{}, err
		}
		if due = end < positions.To || !positions.open || hurry; due {
			last = &page.Certificate.Result
		}
	}
	if height := min(blocks.From+limit/blockBytes, blocks.To-1); !empty(blocks.Range) && (last == nil || last.Height >= blocks.From) {
		if !due && height == blocks.To-1 && blocks.open && !hurry {
			return volume{}, errNotFull
		} else if due {
			height = min(height, last.Height)
		}
		var err error
		if last, err = b.certifiedNear(blocks, height); err != nil {
			return volume{blocks: blocks.Range}, err
		}
		blocks.To = last.Height + 1
	}
	if last == nil {
		return volume{}, errNotFull
	}
	return b.volumeOf(last, positions.Range, blocks.Range), nil
}

// volumeOf returns this node's volume of some positions and blocks, as far as a final block reaches.
func (b *Bucket) volumeOf(last *protocol.Result, positions, blocks archive.Range) volume {
	return volume{height: last.Height, size: last.Size, time: last.Time, writer: b.writers.next(),
		positions: below(positions, last.Size), blocks: below(blocks, last.Height+1)}
}

func below(r archive.Range, end uint64) archive.Range {
	return archive.Range{From: min(r.From, end), To: min(r.To, end)}
}

// certifiedNear returns the result of the first block from a height on that has a certificate of its own, or else of the last before it.
// A volume's reports must end with one, which proves the rest, though another volume may have that block too.
func (b *Bucket) certifiedNear(blocks run, height uint64) (found *protocol.Result, err error) {
	top, _ := b.reports.Top()
	blocks.To = max(endOfHeld(b.reports.Held(), blocks.From), height+1)
	for _, from := range []uint64{height, blocks.From} {
		err := b.reports.Walk(from, blocks.To-1, func(block history.Block) error {
			if block.Certificate == nil {
				return nil
			}
			if found = &block.Certificate.Result; found.Height >= height {
				return errFound
			}
			return nil
		})
		if found != nil {
			return found, nil
		} else if err != nil {
			return nil, err
		}
	}
	if err := b.reports.Lacks(blocks.From, blocks.To-1); err != nil { // The walk has found damage.
		return nil, err
	} else if blocks.To > top {
		return nil, errNotFull
	}
	return nil, errUnproven
}
