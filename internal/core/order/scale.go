package order

import "math/bits"

const exactRange = 1 << 30 // 107 s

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

// encode fills codes from a row of stamps, each made earlier by back.
func (s *scale) encode(codes []int32, stamps []Stamp, back Stamp) {
	codes, base := codes[:len(stamps)], s.base+back
	far := false
	for lane, at := range stamps {
		code, offset := int32(missingCode), Stamp(0)
		if at != Missing { // compiles to no branch, which matters since lanes are missing at random
			offset = at - base
			code = int32(offset)
		}
		codes[lane] = code
		if uint64(offset+exactRange) >= 2*exactRange {
			far = true
		}
	}
	if far {
		for lane, at := range stamps {
			if at != Missing {
				codes[lane] = s.code(max(at-back, -1))
			}
		}
	}
}
