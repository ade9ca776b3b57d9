package order

import (
	"math/bits"

	"tidewater/internal/core/order/simd"
)

const exactRange = simd.OffsetRange // 107 s

// scale maps stamps to 32-bit codes without ever reversing two: exactly near the base, and with
// 24 bits of precision further off, where only liars and the far side of an outage are.
type scale struct{ base Stamp }

func (s *scale) code(at Stamp) int32 {
	if offset := at - s.base; uint64(offset+exactRange) < 2*exactRange {
		return int32(offset)
	}
	return farCode(at - s.base)
}

func farCode(offset Stamp) int32 {
	distance := uint64(max(offset, -offset))
	octave := bits.Len64(distance) - 31
	code := exactRange + int32(octave)<<24 + int32(distance>>(octave+6)&(1<<24-1))
	if offset < 0 {
		return -code
	}
	return code
}

// encode fills codes from a row of stamps, each made earlier by back. It may write their padding too.
func (s *scale) encode(k simd.Kernel, codes []int32, stamps []Stamp, back Stamp) {
	if far := k.Offsets(codes, stamps, s.base+back); far {
		for lane, at := range stamps {
			if at != Missing {
				codes[lane] = s.code(max(at-back, -1))
			}
		}
	}
}
