package order

import "math/bits"

const (
	nearRange  = 1 << 28 // 27 s
	exactRange = 1 << 30
)

// scale maps a lane's stamps to 32-bit codes without ever reversing two. It is exact near the
// base. After an outage, a transaction can have some stamps near the base and others days away,
// so on each side the empty time up to a lane's next stamp is cut out, and the scale is exact again
// for over a minute. Further off, where only liars are, it keeps 24 bits of precision.
type scale struct {
	base          Stamp
	before, after []Stamp // by lane: where the cuts end
}

// reset starts a scale for the given frontiers. Each indexed row must then pass through fit.
func (s *scale) reset(base Stamp, frontiers []Stamp) {
	s.base, s.before, s.after = base, s.before[:0], s.after[:0]
	for _, frontier := range frontiers {
		s.before, s.after = append(s.before, min(0, base-nearRange)), append(s.after, max(frontier, base+nearRange))
	}
}

func (s *scale) fit(row []Stamp) {
	for lane, at := range row {
		if at >= s.base+nearRange {
			s.after[lane] = min(s.after[lane], at)
		} else if at < s.base-nearRange {
			s.before[lane] = max(s.before[lane], at)
		}
	}
}

func (s *scale) code(lane int, at Stamp) int32 {
	if offset := at - s.base; uint64(offset+nearRange) < 2*nearRange {
		return int32(offset)
	}
	return s.farCode(lane, at)
}

func (s *scale) farCode(lane int, at Stamp) int32 {
	sign, distance := int32(1), nearRange+max(0, at-s.after[lane])
	if at < s.base {
		sign, distance = -1, nearRange+max(0, s.before[lane]-at)
	}
	if distance >= exactRange {
		octave := bits.Len64(uint64(distance)) - 31
		distance = exactRange + Stamp(octave)<<24 + distance>>(octave+6)&(1<<24-1)
	}
	return sign * int32(distance)
}

// encode fills codes from a row of stamps, each made earlier by back.
func (s *scale) encode(codes []int32, stamps []Stamp, back Stamp) {
	for lane, at := range stamps {
		codes[lane] = missingCode
		if at != Missing {
			codes[lane] = s.code(lane, max(at-back, -1))
		}
	}
}
