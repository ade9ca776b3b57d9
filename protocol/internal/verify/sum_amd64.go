package verify

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewater/protocol/prefetch"
)

// summer is the scratch space for a sum of many terms, by Pippenger's method with one digit of the scalars in each lane.
//
// A lane adds up its points in order of their digits' sizes, the largest first. Once it has passed size b,
// its sum holds every point whose digit is at least that large. So adding those sums gives each point as often as its digit says.
type summer struct {
	digits []digits // by term
	groups []group  // likewise
	// ends counts each lane's digits by size, and then says where their steps end.
	ends   [8][256]uint16
	steps  []step
	marks  []mark   // in the order of their strides
	marked []uint16 // by stride, where its marks end
	// A lane's sums wait in a ring, until they are added to the result eight at a time.
	taken [8]uint8
	added uint8
}

// group is eight digits of a term: their sizes, and what the even lanes and then the odd ones put in a step.
type group struct {
	sizes  [8]uint8
	places [16]byte
}

// mark is a size that a lane has passed, and where in the trail.
type mark struct{ lane, slot uint8 }

// mostSums is how far one lane can be ahead of another, without costing an addition.
const mostSums = 16

// stride is how many steps are taken at once. Their trail must stay in the nearest cache.
const stride = 8

// A step has room for B, and for each signature's key and R.
const _ = uint(math.MaxUint16 - 2*(2*maxWaiting+1))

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
	l.digits = prefetch.Resize(l.digits, len(long)+len(short))
	for i := range long {
		l.digits[i].set(&long[i].scalar, width)
	}
	for i := range short {
		l.digits[len(long)+i].set(&short[i].scalar, width)
	}
	half := 1 << (width - 1)
	prefetch.Room(l.groups[:0], len(l.digits))
	l.result = identity
	for g := groups(scalarBits, width) - 1; g >= 0; g-- {
		l.groups = l.groups[:0]
		for lane := range l.ends {
			clear(l.ends[lane][:half+2])
		}
		l.count(long, l.digits, g, width)
		if g < groups(weightBits, width) {
			l.count(short, l.digits[len(long):], g, width)
		}
		l.sort(half)
		l.walk()
		if g > 0 {
			double(&l.result, 8*width)
		}
	}
	l.fold(width)
	return l.result.smallLanes()&1 == 1
}

// count takes each term's digit 8g+j into lane j.
func (s *summer) count(terms []term, digits []digits, g, width int) {
	from := len(s.groups)
	s.groups = slices.Grow(s.groups, len(terms))[:from+len(terms)]
	all, n := s.groups[from:], &s.ends
	for i := range all {
		const ones = 0x0001000100010001
		sizes, negative := digits[i].eight(g, width)
		r, place := &all[i], uint64(2*terms[i].point)*ones
		binary.LittleEndian.PutUint64(r.sizes[:], sizes)
		binary.LittleEndian.PutUint64(r.places[:], place+negative&ones)
		binary.LittleEndian.PutUint64(r.places[8:], place+negative>>8&ones)
		n[0][uint8(sizes)]++
		n[1][uint8(sizes>>8)]++
		n[2][uint8(sizes>>16)]++
		n[3][uint8(sizes>>24)]++
		n[4][uint8(sizes>>32)]++
		n[5][uint8(sizes>>40)]++
		n[6][uint8(sizes>>48)]++
		n[7][uint8(sizes>>56)]++
	}
}

// sort sets the steps and the marks. No branch depends on a digit, since half of those would be guessed wrong.
func (s *summer) sort(half int) {
	terms := len(s.groups)
	s.steps, s.marks, s.marked = prefetch.Resize(s.steps, terms+lookAhead)[:terms], prefetch.Resize(s.marks, 8*half), prefetch.Resize(s.marked, (terms+stride-1)/stride+2)
	steps, marks, marked := s.steps, s.marks, s.marked
	clear(marked)
	for size := half; size > 0; size-- {
		for lane := range s.ends {
			ends := &s.ends[lane]
			ends[size] += ends[size+1]
			marked[(ends[size]+stride-1)/stride+1]++
		}
	}
	for i := 1; i < len(marked); i++ {
		marked[i] += marked[i-1]
	}
	for lane := range s.ends {
		for size := half; size > 0; size-- {
			end := s.ends[lane][size] + stride - 1
			marks[marked[end/stride]] = mark{uint8(lane), uint8(end % stride)}
			marked[end/stride]++
		}
	}
	for lane := range s.ends {
		s.ends[lane][0] = uint16(terms)
	}
	deal(steps, s.groups, &s.ends)
}

// deal fills each size's steps from their end.
func deal(steps []step, all []group, ends *[8][256]uint16) {
	for i := range all {
		r := &all[i]
		put := func(lane, at int) {
			end := &ends[lane][r.sizes[lane]]
			*end--
			steps[*end][lane] = binary.LittleEndian.Uint16(r.places[at:])
		}
		put(0, 0)
		put(1, 8)
		put(2, 2)
		put(3, 10)
		put(4, 4)
		put(5, 12)
		put(6, 6)
		put(7, 14)
	}
}

// walk adds to each lane of the result its sums at all the marks.
func (l *lanes) walk() {
	// The marks before the first step would add nothing.
	last, done := &l.trail[stride-1], l.marked[0]
	*last, l.taken, l.added = identity, [8]uint8{}, 0
	for from := 0; from < len(l.steps); from += stride {
		addAffines(last, l.trail[:], l.points, l.steps[from:min(from+stride, len(l.steps))])
		end := l.marked[from/stride+1]
		for _, m := range l.marks[done:end] {
			if l.taken[m.lane]-l.added == mostSums {
				l.addSums()
			}
			l.sums[l.taken[m.lane]%mostSums][m.lane].take(&l.trail[m.slot], int(m.lane))
			l.taken[m.lane]++
		}
		done = end
	}
	for slices.ContainsFunc(l.taken[:], func(taken uint8) bool { return taken != l.added }) {
		l.addSums()
	}
}

// addSums adds each lane's oldest sum to the result. A lane that has none adds nothing.
func (l *lanes) addSums() {
	rows := rowsOf(&l.sums[l.added%mostSums])
	for lane := range rows {
		if l.taken[lane] == l.added {
			rows[lane] = &identityRows[0]
			l.taken[lane]++
		}
	}
	l.added++
	gather(&l.p, rows)
	l.p.tighten()
	l.result.add(&l.p)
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
