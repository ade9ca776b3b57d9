package verify

import (
	"encoding/binary"
	"math"
	"slices"
)

// summer is the scratch space for a sum of many terms, by Pippenger's method with one digit of the scalars in each lane.
//
// A lane adds up its points in order of their digits' sizes, the largest first. Once it has passed size b,
// its sum holds every point whose digit is at least that large. So adding those sums gives each point as often as its digit says.
type summer struct {
	digits []digits // by term
	groups []group  // likewise
	// ends counts each lane's digits by size, and then says where their steps end.
	ends    [8][256]uint16
	steps   []step
	marks   []mark   // in the order of their strides
	marked  []uint16 // by stride, where its marks end
	atLeast [][8]row // by size
}

// group is eight digits of a term: their sizes, and what the even lanes and then the odd ones put in a step.
type group struct {
	sizes  [8]uint8
	places [16]byte
}

// mark is a size that a lane has passed, and where in the trail.
type mark struct{ lane, size, slot uint8 }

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
		l.groups = l.groups[:0]
		for lane := range l.ends {
			clear(l.ends[lane][:len(l.atLeast)+1])
		}
		l.count(long, l.digits, g, width)
		if g < groups(weightBits, width) {
			l.count(short, l.digits[len(long):], g, width)
		}
		l.sort()
		l.walk()
		for size := 1; size < len(l.atLeast); size++ {
			gather(&l.p, rowsOf(&l.atLeast[size]))
			l.p.tighten()
			l.result.add(&l.p)
		}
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
func (s *summer) sort() {
	half, terms := len(s.atLeast)-1, len(s.groups)
	s.steps, s.marks, s.marked = resize(s.steps, terms+lookAhead)[:terms], resize(s.marks, 8*half), resize(s.marked, (terms+stride-1)/stride+2)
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
			marks[marked[end/stride]] = mark{uint8(lane), uint8(size), uint8(end % stride)}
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

// walk sets atLeast from size 1 up.
func (l *lanes) walk() {
	last, steps, done := &l.trail[stride-1], l.steps, uint16(0)
	*last = identity
	for _, end := range l.marked {
		for _, m := range l.marks[done:end] {
			l.atLeast[m.size][m.lane].take(&l.trail[m.slot], int(m.lane))
		}
		if done = end; len(steps) == 0 {
			return
		}
		count := min(stride, len(steps))
		addAffines(last, l.trail[:], l.points, steps[:count])
		steps = steps[count:]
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
