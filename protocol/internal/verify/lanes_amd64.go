package verify

import (
	"slices"
	"sync"

	"tidewater/protocol/prefetch"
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
	points []affine
	keys   keyCache
	summer
}

// scratch holds no pointer, so the allocator aligns it to a cache line.
type scratch struct {
	decoder
	hasher
	p, running, sum, result point8
	trail                   [stride]point8
	rows                    [8]row
	multiples               [17][8]row
	unknown                 [round][32]byte
	places                  [round]int
	sums                    [mostSums][8]row
}

func (*lanes) overhead() int { return 8 }

func (l *lanes) decode(encodings [][32]byte, firstR int, onCurve []bool) {
	c := &l.keys
	if c.slots == nil && firstR >= leastKeysToCache {
		c.slots = new([cachedKeys]decodedKey)
	}
	l.points = slices.Grow(l.points[:0], len(encodings))[:len(encodings)]
	const ahead = 16 // points, whose memory is on its way
	count := 0       // of the unknown, which the decoder takes a round at a time
	for i := range encodings {
		if i+ahead < firstR {
			c.expect(&encodings[i+ahead])
		}
		if i+ahead < len(encodings) {
			prefetch.Value(&l.points[i+ahead])
		}
		var known *affine
		if i < firstR {
			known = c.find(&encodings[i])
		}
		if onCurve[i] = known != nil; known != nil {
			l.points[i] = *known
		} else {
			l.unknown[count], l.places[count] = encodings[i], i
			count++
		}
		if count < round && (i < len(encodings)-1 || count == 0) {
			continue
		}
		var valid [round]bool
		l.decoder.decode(l.unknown[:count], valid[:])
		for at, i := range l.places[:count] {
			l.point(at, &l.points[i])
			if onCurve[i] = valid[at]; valid[at] && i < firstR {
				c.offer(&encodings[i], &l.points[i])
			}
		}
		count = 0
	}
}

// addPoints adds one decoded point to each lane of p, but subtracts it from those whose bits are set in negative.
func (l *lanes) addPoints(p *point8, points *[8]int, negative uint8) {
	var steps [1 + lookAhead]step
	for lane, point := range points {
		steps[0][lane] = uint16(2*point) + uint16(negative>>lane&1)
	}
	addAffines(p, l.trail[:], l.points, steps[:1])
	*p = l.trail[0]
	p.tighten()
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
			keys[lane], rs[lane] = int(sig.key), int(sig.r)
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
		l.addPoints(&l.result, &rs, 0)
		valid := l.result.smallLanes()
		for lane := range eight {
			verdicts[eight[lane].place] = valid>>lane&1 == 1
		}
	}
}

// load puts one decoded point in each lane of p.
func (l *lanes) load(p *point8, points *[8]int) {
	*p = identity
	l.addPoints(p, points, 0)
}

// tabulate sets table[half+m] to [m]p for every m from -half to half.
func (l *lanes) tabulate(table [][8]row, p *point8) {
	half := len(table) / 2
	table[half], l.running = identityRows, identity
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
