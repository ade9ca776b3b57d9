package verify

import (
	"slices"
	"sync"
)

// scalarBits is the length of L.
const scalarBits = 253

func newEngine() engine {
	switch {
	case hasIFMA:
		return &lanes{scratch: new(scratch)}
	case hasLanes:
		few := new(library)
		return &bySize{engine: few, few: few, many: &lanes{scratch: new(scratch)}}
	}
	return new(library)
}

// bySize is the engine for AVX2, whose lanes cost too much to be left empty.
type bySize struct {
	engine    // that of the last decode
	few, many engine
}

// leastForLanes is the number of signatures from which AVX2 is quicker than the library.
const leastForLanes = 24

func (b *bySize) hash(inputs [][]byte, digests [][64]byte) { b.many.hash(inputs, digests) }

func (b *bySize) decode(encodings [][32]byte, firstR int, onCurve []bool) {
	if b.engine = b.few; len(encodings)-firstR >= leastForLanes {
		b.engine = b.many
	}
	b.engine.decode(encodings, firstR, onCurve)
}

// lanes is the engine that works on eight values at once.
type lanes struct {
	*scratch
	points  []affine8
	places  []int // of each point, among the lanes of points
	keys    keyCache
	digits  []digits // by term
	buckets [][8]row // by size of digit, then lane
}

// scratch holds no pointer, so the allocator aligns it to a cache line.
type scratch struct {
	decoder
	hasher
	p, running, sum, result point8
	rows                    [8]row
	multiples               [17][8]row
}

func (*lanes) overhead() int { return 8 }

// decode puts the points that it has to work out first, and then the keys that it remembers.
func (l *lanes) decode(encodings [][32]byte, firstR int, onCurve []bool) {
	c, last := &l.keys, len(encodings)-1
	if c.slots == nil && firstR >= leastKeysToCache {
		c.slots = new([cachedKeys]decodedKey)
	}
	l.places, c.unknown = resize(l.places, len(encodings)), c.unknown[:0]
	for i := range encodings {
		if i < firstR && c.has(&encodings[i]) {
			l.places[i], last = last, last-1
		} else {
			l.places[i], c.unknown = len(c.unknown), append(c.unknown, encodings[i])
		}
	}
	l.points, c.onCurve = resize(l.points, (len(encodings)+7)/8), resize(c.onCurve, len(c.unknown))
	for from := 0; from < len(c.unknown); from += 8 * len(wide{}) {
		to := min(from+8*len(wide{}), len(c.unknown))
		l.decoder.decode(l.points[from/8:(to+7)/8], c.unknown[from:to], c.onCurve[from:to])
	}
	for i, place := range l.places {
		if onCurve[i] = place > last || c.onCurve[place]; place > last {
			c.slot(&encodings[i]).load(&l.points[place/8], place%8)
		}
	}
	for i, place := range l.places[:firstR] { // only now, since one may take the slot of another
		if place <= last && onCurve[i] && c.slots != nil {
			c.slot(&encodings[i]).store(&encodings[i], &l.points[place/8], place%8)
		}
	}
}

// vanishes uses Pippenger's bucket method, with one digit of the scalars in each
// lane. A lane has buckets of its own, so no two lanes ever meet in one.
func (l *lanes) vanishes(short, long []term) bool {
	return l.vanishesBy(bestWidth(len(short), len(long)), short, long)
}

func (l *lanes) vanishesBy(width int, short, long []term) bool {
	l.digits = resize(l.digits, len(long)+len(short))
	longDigits, shortDigits := l.digits[:len(long)], l.digits[len(long):]
	for i := range long {
		longDigits[i].set(&long[i].scalar, width)
	}
	for i := range short {
		shortDigits[i].set(&short[i].scalar, width)
	}
	l.buckets = resize(l.buckets, 1<<(width-1)+1)
	l.result = identity
	for g := groups(scalarBits, width) - 1; g >= 0; g-- {
		for size := range l.buckets {
			l.buckets[size] = emptyBuckets
		}
		l.fill(long, longDigits, g, width)
		if g < groups(weightBits, width) {
			l.fill(short, shortDigits, g, width)
		}
		// Bucket b is in the running sum for the last b rounds.
		l.running = identity
		for size := len(l.buckets) - 1; size > 0; size-- {
			gather(&l.p, rowsOf(&l.buckets[size]))
			l.running.add(&l.p)
			l.result.add(&l.running)
		}
		if g > 0 {
			double(&l.result, 8*width)
		}
	}
	l.fold(width)
	return l.result.smallLanes()&1 == 1
}

// fold sums the lanes of l.result into lane 0, in pairs. Lane j weighs 2^(j*width).
func (l *lanes) fold(width int) {
	for step := 1; step < 8; step *= 2 {
		scatter(&l.result, rowsOf(&l.rows))
		var partners [8]*row
		for lane := range partners {
			partners[lane] = &l.rows[lane^step]
		}
		gather(&l.p, &partners)
		if width > 0 {
			double(&l.p, step*width)
		}
		l.result.add(&l.p)
	}
}

var emptyBuckets = [8]row(slices.Repeat([]row{identityRow}, 8))

// fill adds each term's point to the bucket of its digit 8g+j, in every lane j.
// Bucket 0 is never read.
func (l *lanes) fill(terms []term, digits []digits, g, width int) {
	var rows [8]*row
	half, buckets := 1<<(width-1), l.buckets
	for i := range terms {
		group, negative := digits[i].group(g, width), 0
		for lane := range rows {
			digit := int(group)&(2*half-1) - half
			sign := digit >> 63
			rows[lane] = &buckets[(digit^sign)-sign][lane]
			negative |= sign & (1 << lane)
			group >>= width & 63
		}
		gather(&l.p, &rows)
		l.addPoint(&l.p, terms[i].point, uint8(negative))
		scatter(&l.p, &rows)
	}
}

func (l *lanes) addPoint(p *point8, point int, negative uint8) {
	place := l.places[point]
	addAffine(p, &l.points[place/8], place%8, negative)
}

// bestWidth returns the width of digit that takes the fewest additions.
func bestWidth(short, long int) int {
	cost := func(width int) int {
		return short*groups(weightBits, width) + (long+1<<width)*groups(scalarBits, width)
	}
	best := 2
	for width := 3; width <= 8; width++ {
		if cost(width) < cost(best) {
			best = width
		}
	}
	return best
}

// each computes D for one signature in each lane, from the top digit down.
func (l *lanes) each(signatures []signature, verdicts []bool) {
	base := baseMultiples()
	for eight := range slices.Chunk(signatures, 8) {
		var k, s [8]digits
		var keys, rs [8]int
		for lane := range 8 {
			sig := &eight[lane%len(eight)]
			minusS := negate(sig.s)
			k[lane].set(&sig.k, 4)
			s[lane].set(&minusS, 8)
			keys[lane], rs[lane] = sig.key, sig.r
		}
		l.load(&l.sum, &keys)
		l.tabulate(l.multiples[:], &l.sum)
		l.result = identity
		var rows [8]*row
		for at := 63; at >= 0; at-- {
			double(&l.result, 4)
			for lane := range rows {
				rows[lane] = &l.multiples[k[lane][at/2]>>(at%2*4)&15][lane]
			}
			gather(&l.p, &rows)
			l.result.add(&l.p)
			if at%2 == 0 {
				for lane := range rows {
					rows[lane] = &base[s[lane][at/2]]
				}
				gather(&l.p, &rows)
				l.result.add(&l.p)
			}
		}
		l.load(&l.sum, &rs)
		l.result.add(&l.sum)
		valid := l.result.smallLanes()
		for lane := range eight {
			verdicts[eight[lane].place] = valid>>lane&1 == 1
		}
	}
}

// load puts one decoded point in each lane of p.
func (l *lanes) load(p *point8, points *[8]int) {
	for lane, point := range points {
		l.p = identity
		l.addPoint(&l.p, point, 0)
		p.take(&l.p, lane)
	}
}

// tabulate sets table[half+m] to [m]p for every m from -half to half.
func (l *lanes) tabulate(table [][8]row, p *point8) {
	half := len(table) / 2
	table[half], l.running = emptyBuckets, identity
	for m := 1; m <= half; m++ {
		l.running.add(p)
		scatter(&l.running, rowsOf(&table[half+m]))
		negated := []field8{l.running.x, l.running.t}
		sub(negated, zero[:], negated)
		l.p.x, l.p.y, l.p.z, l.p.t = negated[0], l.running.y, l.running.z, negated[1]
		scatter(&l.p, rowsOf(&table[half-m]))
	}
}

// baseMultiples returns [m]B at 128+m.
var baseMultiples = sync.OnceValue(func() *[256]row {
	l, table, base := &lanes{scratch: new(scratch)}, make([][8]row, 257), new([256]row)
	l.decodeOne(&basePoint)
	l.load(&l.sum, &[8]int{})
	l.tabulate(table, &l.sum)
	for i := range base {
		base[i] = table[i][0]
	}
	return base
})
