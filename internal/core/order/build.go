package order

import (
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol"
)

// These only trade time and memory. None can affect the output.
const (
	// A sheet that is down to one entry in thinShare is packed again, with the fresh entries.
	thinShare = 4

	// siteGap is a break in one lane's stamps that suggests senders in different places.
	siteGap = 10 * protocol.Millisecond

	// unheardDelay is a guess at how long after its frontier a lane will list what it has not yet.
	unheardDelay = 30 * protocol.Millisecond
)

// refreshIndex takes in the entries that reached f+1 listings in this block.
func (o *Order) refreshIndex() {
	x := &o.index
	if o.fresh = x.dropSheets(o.tuning.sheetEntries/thinShare, o.fresh); len(x.leaves) == 0 {
		o.rebuild()
		return
	}
	o.insertFresh()
}

// tendIndex rebuilds the index between two roots, before its codes get coarse.
func (o *Order) tendIndex() {
	if distance := o.root.key - o.index.base; max(distance, -distance) > exactRange/2 {
		o.rebuild()
	}
}

func (o *Order) rebuild() {
	x := &o.index
	o.stats.Rebuilds++
	o.fresh = x.dropSheets(sheetColumns, o.fresh)
	o.findRoot()
	x.base = min(o.watermark, o.root.key)
	o.insertFresh()
}

func (o *Order) insertFresh() {
	x, c := &o.index, &o.index.cluster
	c.lanes, c.kernel, c.doubted = o.n, o.kernel, o.trust.doubted
	c.codes = extend(c.codes[:0], len(o.fresh)*o.n+o.stride) // the last item is padded too
	c.items, c.guesses = c.items[:0], c.guesses[:0]
	for item, id := range o.fresh {
		o.prefetch(o.fresh, item)
		x.encode(o.kernel, c.codesOf(int64(item)), o.stamps(id), 0)
		c.items = append(c.items, int64(item))
	}
	for _, frontier := range o.frontiers {
		c.guesses = append(c.guesses, x.code(min(frontier+unheardDelay, Missing)))
	}
	o.insert(c.items, true)
	o.fresh = o.fresh[:0]
	x.plant()
}

// insert gives sheets to some fresh entries so that like ones lie together, as a k-d tree would.
// Unless they are wide, they are known to have no gap.
func (o *Order) insert(items []int64, wide bool) {
	c, size := &o.index.cluster, o.tuning.sheetEntries
	if len(items) <= size {
		o.insertSheet(items)
		return
	}
	widest, trusted := c.wideLanes(items)
	cut := 0
	if wide {
		var pivot int64
		if pivot, wide = c.gap(items, widest); pivot != noGap {
			// A sheet that mixed two clients' sites would be early in every lane, and match every search.
			cut = splitBelow(items, pivot)
		}
	}
	if min(cut, len(items)-cut) <= size/thinShare {
		sheets := (len(items) + size - 1) / size
		cut = len(items) * (sheets / 2) / sheets
		c.label(items, trusted)
		partition(items, cut)
	}
	o.insert(items[:cut], wide)
	o.insert(items[cut:], wide)
}

func (o *Order) insertSheet(items []int64) {
	if len(items) == 0 {
		return
	}
	x, c := &o.index, &o.index.cluster
	number := x.addSheet()
	h := &x.sheets[number]
	h.perStep = int32((len(items) + realGrades - 1) / realGrades)
	for column, item := range items {
		id := o.fresh[uint32(item)]
		e := &o.entries[id]
		h.entries[column], e.column = id, number*sheetColumns+int32(column)
		for kind := range 2 - oneIf(e.owed) {
			h.masks[kind].Flip(column)
			h.counts[kind]++
		}
	}
	var codes [sheetColumns]int32
	for lane := range o.n {
		for column, item := range items {
			codes[column] = c.codes[int(uint32(item))*c.lanes+lane]
		}
		h.fill(&x.stripsOf(number)[lane], lane, codes[:len(items)])
	}
}

// cluster is the scratch space of insert.
type cluster struct {
	kernel  simd.Kernel
	lanes   int
	doubted []int   // lanes not to split on
	codes   []int32 // lanes for each item
	guesses []int32 // by lane, for a missing code
	items   []int64 // the code being split on, above the item's place in Order.fresh
}

func (c *cluster) codesOf(item int64) []int32 {
	return c.codes[int(uint32(item))*c.lanes:][:c.lanes]
}

func (c *cluster) label(items []int64, lane int) {
	guess := c.guesses[lane]
	for i, item := range items {
		number := uint32(item)
		items[i] = int64(min(c.codes[int(number)*c.lanes+lane], guess))<<32 | int64(number)
	}
}

const noGap = math.MinInt64

// gap looks for a long stretch of a lane with no item in it, and returns a label inside, or noGap.
// It also tells whether the items are far enough apart to have one.
func (c *cluster) gap(items []int64, lane int) (pivot int64, wide bool) {
	c.label(items, lane)
	low, high := items[0], items[0]
	for _, item := range items {
		low, high = min(low, item), max(high, item)
	}
	binBits := max(0, bits.Len64(uint64(high-low))-6)
	var bins uint64
	for _, item := range items {
		bins |= 1 << (uint64(item-low) >> (binBits & 63) & 63)
	}
	longest, last := 0, 0
	for ; bins != 0; bins &= bins - 1 {
		bin := bits.TrailingZeros64(bins)
		if bin-last-1 > longest {
			longest, pivot = bin-last-1, low+int64(bin)<<binBits
		}
		last = bin
	}
	if uint64(longest)<<binBits>>32 <= uint64(siteGap) {
		pivot = noGap
	}
	return pivot, uint64(high-low)>>32 > uint64(siteGap)
}

// splitBelow moves the values below pivot to the front, and counts them.
func splitBelow(values []int64, pivot int64) (below int) {
	for i, v := range values {
		values[i], values[below] = values[below], v
		below += oneIf(v < pivot)
	}
	return below
}

// wideLanes estimates from a few pairs the lane in which items differ most, and the (f+1)-th such.
// Liars can always make theirs the widest, and splitting on those would leave all others loose.
// So doubted lanes are left out, and count towards the f.
func (c *cluster) wideLanes(items []int64) (widest, trusted int) {
	var padded [MaxLanes + 3]Stamp
	spread := padded[:c.lanes]
	pairs := min(max(1, bits.Len(uint(len(items)))-3), 8)
	half := len(items) / 2
	for pair := range pairs {
		at := pair * half / pairs
		a, b := c.codesOf(items[at]), c.codesOf(items[len(items)-1-at])
		for lane, guess := range c.guesses {
			gap := Stamp(min(a[lane], guess)) - Stamp(min(b[lane], guess))
			spread[lane] += max(gap, -gap)
		}
	}
	for _, lane := range c.doubted {
		spread[lane] = -1
	}
	rank := c.lanes - 1 - c.lanes/4 + len(c.doubted)
	return slices.Index(spread, slices.Max(spread)), slices.Index(spread, c.kernel.Nth(spread, rank))
}

// partition moves the k lowest of some distinct values to the front. After enough bad pivots it
// gives up, which costs only a looser tree.
func partition(values []int64, k int) {
	for tries := 2 * bits.Len(uint(len(values))); k > 0 && k < len(values) && tries > 0; tries-- {
		a, b, c := values[0], values[len(values)/2], values[len(values)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		if len(values) == 2 {
			pivot = max(a, b)
		}
		below := splitBelow(values, pivot)
		if k <= below {
			values = values[:below]
		} else {
			values, k = values[below:], k-below
		}
	}
}
