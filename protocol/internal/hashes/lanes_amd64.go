package hashes

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"

	"golang.org/x/sys/cpu"
)

const (
	laneCount = 16
	allLanes  = uint16(1<<laneCount - 1)
	// With fewer than leastInputs the lanes are slower than hashing one at a time. So is an input
	// that does not fit into laneBytes with its padding, since the other lanes may idle beside it.
	leastInputs = 8
	laneBytes   = 12 * sha256.BlockSize
	// The padding is the byte 0x80, zeros, and the length in bits as eight bytes.
	leastPadding = 9
)

// lanes hashes one input in each. A lane takes the next as soon as it has finished one.
type lanes struct {
	state [8][laneCount]uint32
	bytes [laneCount][laneBytes]byte
	lane  [laneCount]progress
}

type progress struct{ input, done, padded int } // done and padded are lengths

var spareLanes = sync.Pool{New: func() any { return new(lanes) }}

//go:noescape
func compress(state *[8][laneCount]uint32, blocks *[laneCount]*[sha256.BlockSize]byte, constants *[64]uint32)

func worthLanes(count int) bool {
	return count >= leastInputs && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
}

func sumAll(count int, input Input, output Output) {
	if !worthLanes(count) {
		sumFew(count, input, output)
		return
	}
	// Inputs differ in length, so a branch for each lane would often be mispredicted. idle has a bit for each instead.
	ls, next, idle := spareLanes.Get().(*lanes), 0, allLanes
	var blocks [laneCount]*[sha256.BlockSize]byte
	for next < count || idle != allLanes {
		for ; idle != 0 && next < count; next++ {
			at := bits.TrailingZeros16(idle)
			b := input(ls.bytes[at][:0], next)
			if len(b)+leastPadding > laneBytes {
				output(next, sha256.Sum256(b))
				continue
			}
			ls.lane[at], idle = progress{input: next, padded: ls.begin(at, len(b))}, idle&(idle-1)
		}
		var busy uint16
		for at := range ls.lane {
			l := &ls.lane[at]
			blocks[at] = (*[sha256.BlockSize]byte)(ls.bytes[at][l.done:])
			more := (l.done + sha256.BlockSize - l.padded) >> 63 // all ones or none
			l.done, busy = (l.done+sha256.BlockSize)&more, busy|uint16(more&(1<<at))
		}
		compress(&ls.state, &blocks, &roundConstants)
		for ended := ^(busy | idle); ended != 0; ended &= ended - 1 {
			at := bits.TrailingZeros16(ended)
			output(ls.lane[at].input, ls.sum(at))
		}
		idle |= ^busy
	}
	spareLanes.Put(ls)
}

// sumAlike returns how many of the sums it has set.
func sumAlike[S ~[sha256.Size]byte](sums []S, input Input) (done int) {
	if !worthLanes(len(sums)) {
		return 0
	}
	ls := spareLanes.Get().(*lanes)
	var blocks [laneCount]*[sha256.BlockSize]byte
	for padded := 0; len(sums)-done >= leastInputs; {
		group := sums[done:min(done+laneCount, len(sums))]
		for at := range group {
			if b := input(ls.bytes[at][:0], done+at); done == 0 {
				padded = pad(&ls.bytes[at], len(b))
			}
		}
		ls.state = firstStates
		for offset := 0; offset < padded; offset += sha256.BlockSize {
			for at := range blocks {
				blocks[at] = (*[sha256.BlockSize]byte)(ls.bytes[at][offset:])
			}
			compress(&ls.state, &blocks, &roundConstants)
		}
		for at := range group {
			ls.putSum((*[sha256.Size]byte)(group[at][:]), at)
		}
		done += len(group)
	}
	spareLanes.Put(ls)
	return done
}

// pad pads an input, and returns its new length.
func pad(bytes *[laneBytes]byte, length int) (padded int) {
	padded = (length + leastPadding + sha256.BlockSize - 1) &^ (sha256.BlockSize - 1)
	padding := bytes[length:padded]
	clear(padding)
	padding[0] = 0x80
	binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(length))
	return padded
}

// begin starts a lane on its input, and returns the padded length.
func (ls *lanes) begin(lane, length int) (padded int) {
	for i := range ls.state {
		ls.state[i][lane] = firstState[i]
	}
	return pad(&ls.bytes[lane], length)
}

func (ls *lanes) sum(lane int) (sum [sha256.Size]byte) {
	ls.putSum(&sum, lane)
	return sum
}

func (ls *lanes) putSum(sum *[sha256.Size]byte, lane int) {
	s, lane := &ls.state, lane&(laneCount-1)
	binary.BigEndian.PutUint64(sum[0:], uint64(s[0][lane])<<32|uint64(s[1][lane]))
	binary.BigEndian.PutUint64(sum[8:], uint64(s[2][lane])<<32|uint64(s[3][lane]))
	binary.BigEndian.PutUint64(sum[16:], uint64(s[4][lane])<<32|uint64(s[5][lane]))
	binary.BigEndian.PutUint64(sum[24:], uint64(s[6][lane])<<32|uint64(s[7][lane]))
}

var firstStates = func() (states [8][laneCount]uint32) {
	for i := range states {
		for lane := range states[i] {
			states[i][lane] = firstState[i]
		}
	}
	return states
}()

var firstState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

var roundConstants = [64]uint32{
	0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
	0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
	0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
	0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
	0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
	0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
	0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
	0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
}
