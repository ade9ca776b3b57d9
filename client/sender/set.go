package sender

import "math/bits"

// set is a set of link numbers, of which there are at most protocol.MaxOperators.
type set [2]uint64

func (s *set) add(number int)     { s[number/64] |= 1 << (number % 64) }
func (s *set) remove(number int)  { s[number/64] &^= 1 << (number % 64) }
func (s set) count() int          { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }
func (s set) has(number int) bool { return s[number/64]&(1<<(number%64)) != 0 }

func (s set) with(other set) set    { return set{s[0] | other[0], s[1] | other[1]} }
func (s set) without(other set) set { return set{s[0] &^ other[0], s[1] &^ other[1]} }
