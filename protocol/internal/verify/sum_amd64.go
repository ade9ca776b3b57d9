package verify

import "math"

// summer is the scratch space for a sum of many terms, by Pippenger's method with one digit of the scalars in each lane.
//
// A lane adds up its points in order of their digits' sizes, the largest first. Once it has passed size b,
// its sum holds every point whose digit is at least that large. So adding those sums gives each point as often as its digit says.
type summer struct {
	digits  []digits    // by term
	eights  []uint64    // likewise, those in hand
	ranks   [][8]uint16 // and their places in the order
	order   []step
	ends    [8][maxSize + 1]uint16 // by lane and size, how many digits are at least that large
	atLeast []point8               // by size
}

// A place in the order fits 16 bits.
const _ = uint16(2*maxWaiting + 2)

// maxSize is that of the largest digit at the greatest width.
const maxSize = 1 << 7

func (l *lanes) vanishes(short, long []term) bool {
	return l.vanishesBy(bestWidth(len(short), len(long)), short, long)
}

// bestWidth returns the width of digit that takes the least time. A size costs about as much as a term and a half.
func bestWidth(short, long int) int {
	cost := func(width int) int {
		return short*groups(weightBits, width) + (long+3<<width/4)*groups(scalarBits, width)
	}
	best := 2
	for width := 3; width <= 8; width++ {
		if cost(width) < cost(best) {
			best = width
		}
	}
	return best
}

func (l *lanes) vanishesBy(width int, short, long []term) bool {
	l.digits = resize(l.digits, len(long)+len(short))
	for i := range long {
		l.digits[i].set(&long[i].scalar, width)
	}
	for i := range short {
		l.digits[len(long)+i].set(&short[i].scalar, width)
	}
	l.atLeast = resize(l.atLeast, 1<<(width-1)+1)
	l.result = identity
	for g := groups(scalarBits, width) - 1; g >= 0; g-- {
		if g < groups(weightBits, width) {
			l.sort(g, width, long, short)
		} else {
			l.sort(g, width, long, nil)
		}
		l.walk()
		for size := 1; size < len(l.atLeast); size++ {
			l.result.add(&l.atLeast[size])
		}
		if g > 0 {
			double(&l.result, 8*width)
		}
	}
	l.fold(width)
	return l.result.smallLanes()&1 == 1
}

// sort sets the order and the ends of every lane j, by digit 8g+j.
//
// No load here comes between another and a store whose address that one gave. Hosts often forbid a load to
// pass such a store, and the usual way of sorting by counts then takes three times as long.
func (l *lanes) sort(g, width int, long, short []term) {
	half, count := 1<<(width-1), len(long)+len(short)
	l.eights, l.ranks = resize(l.eights, count), resize(l.ranks, count)
	eights, ranks := l.eights, l.ranks
	for i := range eights {
		eights[i] = l.digits[i].eight(g, width)
	}
	var starts [8][2 * maxSize]uint16 // by the digit as it is stored
	for i, eight := range eights {
		rank := &ranks[i]
		for lane := range starts {
			seen := &starts[lane][uint8(eight)]
			rank[lane], *seen, eight = *seen, *seen+1, eight>>8
		}
	}
	for lane := range starts {
		at, end := &starts[lane], uint16(0)
		for size := half; size >= 0; size-- {
			at[half-size], end = end, end+at[half-size]
			if 0 < size && size < half {
				at[half+size], end = end, end+at[half+size]
			}
			l.ends[lane][size] = end
		}
	}
	for i, eight := range eights {
		rank := &ranks[i]
		for lane := range starts {
			rank[lane], eight = rank[lane]+starts[lane][uint8(eight)], eight>>8
		}
	}
	l.order = resize(l.order, count+1) // addAffine looks at the step after the last
	order, sign := l.order, uint(width-1)&7
	for _, terms := range [...][]term{long, short} {
		for i := range terms {
			// The top bit of a stored digit is clear if it is negative.
			negative, plus := ^eights[i]>>sign, uint32(2*terms[i].point)
			for lane, place := range &ranks[i] {
				order[place][lane], negative = plus+uint32(negative&1), negative>>8
			}
		}
		eights, ranks = eights[len(terms):], ranks[len(terms):]
	}
}

// walk sets atLeast from size 1 up. The points with a digit of zero come last, and are in none of those sums.
func (l *lanes) walk() {
	var sizes [8]int
	var due [8]uint16 // when each lane has passed its size
	for lane := range sizes {
		sizes[lane] = len(l.atLeast) - 1
		due[lane] = l.ends[lane][sizes[lane]]
	}
	l.running = identity
	for at, open := uint16(0), len(sizes); ; at++ {
		for lane := range due {
			for due[lane] == at {
				l.atLeast[sizes[lane]].take(&l.running, lane)
				if sizes[lane]--; sizes[lane] > 0 {
					due[lane] = l.ends[lane][sizes[lane]]
				} else {
					due[lane], open = math.MaxUint16, open-1
				}
			}
		}
		if open == 0 {
			return
		}
		addAffine(&l.running, &l.points[0], (*[2]step)(l.order[at:]))
	}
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
