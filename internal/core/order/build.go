package order

import (
	"math"
	"math/bits"
	"slices"

	"tidewater/internal/core/order/simd"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// These only trade time and memory. None can affect the output.
const (
	// rebuildTiles is the comparisons of inner tiles for each live entry after which a rebuild is worth trying: it packs thinned
	// leaves, and groups entries by all their stamps. Leaves do not count, since a rebuild spares few of those.
	rebuildTiles = 40

	// usualTiles is the comparisons for each output that do not count towards that.
	usualTiles = 24

	// ownGroup is how many entries on each side of a gap are worth an inner tile of their own.
	// The padding stops short of what would make a rebuild due at once.
	ownGroup = 64

	// spareColumns bounds the dead columns kept between rebuilds, beyond two for each live entry.
	spareColumns = 1 << 18

	// siteGap is a break in one lane's stamps that suggests senders in different places.
	siteGap = 10 * protocol.Millisecond

	// unheardDelay is a guess at how long after its frontier a lane will list what it has not yet.
	unheardDelay = 30 * protocol.Millisecond
)

// refreshIndex takes in the entries that are ripe by the end of this block.
func (o *Order) refreshIndex(end Stamp) {
	if o.owesAll {
		end = Missing - 1 // that rule owes all that f+1 lanes list
	}
	o.ripen(end)
	switch x := &o.index; {
	case x.live == 0:
		o.rebase(o.watermark)
		o.rebuild()
	case len(x.entries) > 3*x.live+min(8*x.live+4096, spareColumns):
		o.rebuild()
	default:
		o.gatherFresh()
		o.insertFresh()
	}
}

// tendIndex rebuilds the index between two roots, if that looks cheaper than searching it as it is.
func (o *Order) tendIndex() {
	if x := &o.index; o.rebase(o.root.key) || x.searched > rebuildTiles*int64(x.live+256) {
		o.rebuild()
	}
}

// rebase makes a stamp the base, unless that is close to it already. If it does, the index must be rebuilt.
func (o *Order) rebase(to Stamp) bool {
	x := &o.index
	if max(to-x.base, x.base-to) <= nearRange/2 {
		return false
	}
	from := o.grid
	x.base, o.grid.base, o.grid.far = to, to, farStamps{}
	for number := range o.bands {
		for s := range slotsOf(number, o.bands[number].pending) {
			from.read(o.peeked, s)
			for lane, at := range o.peeked {
				o.grid.put(s, lane, at)
			}
		}
	}
	for tile := range o.nursery.wake {
		o.nursery.wake[tile] = math.MinInt32
	}
	for id := range o.entries {
		if e := &o.entries[id]; e.length > 0 {
			o.copyHead(e)
		}
	}
	return true
}

func (o *Order) rebuild() {
	o.stats.Rebuilds++
	o.forgetVisits() // their shortlists name columns
	o.fresh = o.index.appendLive(o.fresh)
	o.gatherFresh()
	o.index.empty()
	o.insertFresh()
}

// gatherFresh moves the fresh entries' codes to the cluster.
func (o *Order) gatherFresh() {
	c := &o.index.cluster
	c.codes, c.owed = extend(c.codes[:0], len(o.fresh)*o.n), c.owed[:0]
	c.lanes, c.items = o.n, c.items[:0]
	for item, id := range o.fresh {
		if item%lookahead == 0 {
			prefetch.FarNumbered(o.entries, o.fresh[min(item+4*lookahead, len(o.fresh)):min(item+5*lookahead, len(o.fresh))], 0)
		}
		e, codes := &o.entries[id], c.codesOf(int64(item))
		cells := o.cells(e)
		for lane := range codes {
			codes[lane] = cells[lane*fan]
		}
		c.items, c.owed = append(c.items, int64(item)), append(c.owed, o.isOwed(e))
	}
}

func (o *Order) insertFresh() {
	x, c := &o.index, &o.index.cluster
	c.kernel, c.doubted, c.guesses = o.kernel, o.trust.doubted, c.guesses[:0]
	for _, frontier := range o.frontiers {
		c.guesses = append(c.guesses, x.code(min(frontier+unheardDelay, Missing)))
	}
	c.columns = extend(c.columns[:0], len(o.fresh))
	o.insert(c.items, true)
	for item, id := range o.fresh {
		o.entries[id].column = c.columns[item]
	}
	o.fresh = o.fresh[:0]
}

// insert gives leaves to some fresh entries so that like ones share tiles, as a k-d tree would.
// Unless they are wide, they are known to have no gap.
func (o *Order) insert(items []int64, wide bool) {
	x, c := &o.index, &o.index.cluster
	if len(items) <= fan {
		o.insertLeaf(items)
		return
	}
	widest, trusted := c.wideLanes(items)
	if wide && len(items) > 2*fan {
		var pivot int64
		if pivot, wide = c.gap(items, widest); pivot != noGap {
			// A tile that mixed two clients' sites would be early in every lane, and match every search.
			cut := splitBelow(items, pivot)
			o.insert(items[:cut], true)
			if min(cut, len(items)-cut) > ownGroup && len(x.entries) < 2*x.live+spareColumns/2 {
				x.endGroup()
			}
			o.insert(items[cut:], true)
			return
		}
	}
	// Cut at the roundest column in the range, so that no tile straddles a cut higher up.
	first := x.nextColumn()
	last := first + len(items) - 1
	roundness := bits.Len(uint(first^last)) - 1
	cut := last>>roundness<<roundness - first
	c.label(items, trusted)
	partition(items, cut)
	o.insert(items[:cut], wide)
	o.insert(items[cut:], wide)
}

func (o *Order) insertLeaf(items []int64) {
	if len(items) == 0 {
		return
	}
	var ids [fan]entryID
	var codes [fan][]int32
	var owed uint16
	c := &o.index.cluster
	for i, item := range items {
		ids[i], codes[i] = o.fresh[uint32(item)], c.codesOf(item)
		owed |= uint16(oneIf(c.owed[uint32(item)])) << i
	}
	first := o.index.fillLeaf(o.kernel, ids[:len(items)], codes[:len(items)], owed)
	for i, item := range items {
		c.columns[uint32(item)] = int32(first + i)
	}
}

// cluster is the scratch space of insert.
type cluster struct {
	kernel  simd.Kernel
	lanes   int
	doubted []int   // lanes not to split on
	codes   []int32 // lanes for each item
	owed    []bool  // by item
	columns []int32 // by item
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
	rank := min(c.lanes-1-c.lanes/4+len(c.doubted), c.lanes-1)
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
