package verify

import "math"

// summer is the scratch space for a sum of many terms, by Pippenger's method with one digit of the scalars in each lane.
//
// A lane adds up its points in order of their digits' sizes, the largest first. Once it has passed size b,
// its sum holds every point whose digit is at least that large. So adding those sums gives each point as often as its digit says.
type summer struct {
	digits []digits // by term
	// Each lane has a list for each size, of places in lanes.points. No point is in two terms.
	first   [8][256]uint16
	next    [][8]uint16 // by point
	passed  []mark
	atLeast []point8 // by size
}

// mark is a size that a lane has passed.
type mark struct{ lane, size uint8 }

// nowhere ends a list. It is past the places of B, of each signature's key and R, and of the spare point.
const nowhere, _ = math.MaxUint16, uint(math.MaxUint16 - 2*(2*maxWaiting+2))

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
	l.next, l.atLeast = resize(l.next, len(l.points)/2), resize(l.atLeast, 1<<(width-1)+1)
	l.result = identity
	for g := groups(scalarBits, width) - 1; g >= 0; g-- {
		for lane := range l.first {
			for size := range l.atLeast {
				l.first[lane][size] = nowhere
			}
		}
		l.list(long, l.digits, g, width)
		if g < groups(weightBits, width) {
			l.list(short, l.digits[len(long):], g, width)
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

// list puts each term's point, or its negative, in the list for the size of its digit 8g+j, in every lane j.
func (l *lanes) list(terms []term, digits []digits, g, width int) {
	for i := range terms {
		point := terms[i].point
		sizes, negative := digits[i].eight(g, width)
		next, places := &l.next[point], uint16(2*point)
		for lane := range next {
			first := &l.first[lane][uint8(sizes)]
			next[lane], *first = *first, places+uint16(uint8(negative))
			sizes, negative = sizes>>8, negative>>8
		}
	}
}

// walk sets atLeast from size 1 up. It chooses each step one ahead, so that its points can be fetched meanwhile.
func (l *lanes) walk() {
	// A lane that has ended adds the spare point for ever.
	spare := uint16(len(l.points) - 2)
	var steps [2]step
	var sizes [8]uint8
	var places [8]uint16
	for lane := range sizes {
		l.next[spare/2][lane], l.first[lane][0] = spare, spare
		sizes[lane] = uint8(len(l.atLeast) - 1)
		places[lane] = l.first[lane][sizes[lane]]
	}
	l.running = identity
	next := l.next
	for left, begun := 8*(len(l.atLeast)-1), false; left > 0; begun = true {
		passed := l.passed[:0]
		steps[0] = steps[1]
		for lane := range places {
			place := places[lane]
			for place == nowhere {
				passed = append(passed, mark{uint8(lane), sizes[lane]})
				sizes[lane]--
				place = l.first[lane][sizes[lane]]
			}
			steps[1][lane], places[lane] = uint32(place), next[place/2][lane]
		}
		if begun {
			addAffine(&l.running, &l.points[0], &steps)
		}
		for _, m := range passed {
			l.atLeast[m.size].take(&l.running, int(m.lane))
		}
		l.passed, left = passed, left-len(passed)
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
