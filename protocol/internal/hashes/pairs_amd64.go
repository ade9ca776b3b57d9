package hashes

import (
	"crypto/sha256"

	"golang.org/x/sys/cpu"
)

// hasPairs says that the processor has the SHA extensions. With AVX2 it surely has the leaf of CPUID that tells.
var hasPairs = cpu.X86.HasAVX2 && extendedFeatures()&(1<<29) != 0

func extendedFeatures() uint32

//go:noescape
func sumPair(sums *[2][sha256.Size]byte, a, b *[laneBytes]byte, blocks int, constants *[64]uint32)

// sumFew is for inputs that the sixteen lanes do not take.
func sumFew(count int, input Input, output Output) {
	if count < 2 || !hasPairs {
		sumEach(count, input, output)
		return
	}
	// Each input waits for the next that has as many blocks.
	type waiter struct {
		bytes         *[laneBytes]byte
		input, length int // the length is -1 if none waits
	}
	ls := spareLanes.Get().(*lanes)
	var waiting [laneBytes / sha256.BlockSize]waiter
	for i := range waiting {
		waiting[i] = waiter{bytes: &ls.bytes[i], length: -1}
	}
	var sums [2][sha256.Size]byte
	for i, free := 0, &ls.bytes[len(waiting)]; i < count; i++ {
		b := input(free[:0], i)
		if len(b)+leastPadding > laneBytes {
			output(i, sha256.Sum256(b))
			continue
		}
		blocks := pad(free, len(b)) / sha256.BlockSize
		w := &waiting[blocks-1]
		if w.length < 0 {
			*w, free = waiter{free, i, len(b)}, w.bytes
			continue
		}
		sumPair(&sums, w.bytes, free, blocks, &roundConstants)
		output(w.input, sums[0])
		output(i, sums[1])
		w.length = -1
	}
	for i := range waiting {
		if w := &waiting[i]; w.length >= 0 {
			output(w.input, sha256.Sum256(w.bytes[:w.length]))
		}
	}
	spareLanes.Put(ls)
}
