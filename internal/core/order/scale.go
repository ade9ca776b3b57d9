package order

import (
	"math/bits"

	"tidewater/internal/core/order/simd"
)

const (
	// nearRange is how far from the base a stamp may be, and be kept as a code alone.
	nearRange = simd.OffsetRange // 53 s
	// exactRange leaves room to move a near code by a lead.
	exactRange = 2 * nearRange
)

// scale maps stamps to 32-bit codes without ever reversing two: exactly around the base, and with
// 24 bits of precision further off, where only liars and the far side of an outage are.
type scale struct{ base Stamp }

func isNear[T int32 | Stamp](offset T) bool { return uint64(int64(offset)+nearRange) < 2*nearRange }

func (s *scale) code(at Stamp) int32 {
	if offset := at - s.base; uint64(offset+exactRange) < 2*exactRange && at != Missing {
		return int32(offset)
	}
	return s.farCode(at)
}

func (s *scale) farCode(at Stamp) int32 {
	if at == Missing {
		return missingCode
	}
	offset := at - s.base
	distance := uint64(max(offset, -offset))
	octave := bits.Len64(distance) - 31
	code := exactRange + int32(octave)<<24 + int32(distance>>(octave+6)&(1<<24-1))
	if offset < 0 {
		return -code
	}
	return code
}

// encode fills codes from a row of stamps, each made earlier by back, and reports whether any is far.
// It may write their padding too.
func (s *scale) encode(k simd.Kernel, codes []int32, stamps []Stamp, back Stamp) (far bool) {
	if far = k.Offsets(codes, stamps, s.base+back); far {
		for lane, at := range stamps {
			if at != Missing {
				codes[lane] = s.code(max(at-back, -1))
			}
		}
	}
	return far
}

// decode fills a row from a column whose codes are all near.
func (s *scale) decode(row []Stamp, cells []int32) {
	base := s.base
	for lane := range row {
		code := cells[lane*fan]
		at := base + Stamp(code)
		if code == missingCode {
			at = Missing
		}
		row[lane] = at
	}
}
