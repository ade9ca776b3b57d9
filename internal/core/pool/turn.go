package pool

import "math"

// Turn is the low bits of the number of a frame that waits at the desk. It fits into the
// padding of a Tx, where a pointer would not. The zero value is no frame's.
type Turn [3]byte

const turnNumbers = 1 << 23

// TurnOf returns the Turn of a frame's number.
func TurnOf(number int) Turn { return Turn{byte(number), byte(number >> 8), byte(number>>16) | 0x80} }

// Since returns how many frames after the one numbered first t is, or math.MaxInt if it is no frame's.
func (t Turn) Since(first int) int {
	if t[2] == 0 {
		return math.MaxInt
	}
	number := int(t[0]) | int(t[1])<<8 | int(t[2])<<16
	return (number - first) & (turnNumbers - 1)
}
