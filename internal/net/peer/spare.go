package peer

import (
	"math/bits"
	"sync"
)

// Segments are most of what peers send, and nothing of one is kept. So a lane's messages of their sizes are read into used buffers.
const leastSpareBits, mostSpareBits = 11, 18

// spares has those of 1<<i bytes at i. The collector empties it, and it never has more than were in use at once.
var spares [mostSpareBits + 1]sync.Pool

func sizeClass(size int) (class int, spared bool) {
	class = bits.Len(uint(size - 1))
	return class, leastSpareBits <= class && class <= mostSpareBits
}

// newMessage returns room for a message, which may hold anything.
func newMessage(class Class, size int) []byte {
	i, spared := sizeClass(size)
	if class != Lane || !spared {
		return make([]byte, size)
	}
	if spare, _ := spares[i].Get().(*[]byte); spare != nil {
		return (*spare)[:size]
	}
	return make([]byte, size, 1<<i)
}

// Recycle takes back a message that Handle was given. No part of it may be used afterwards.
func Recycle(message []byte) {
	if i, spared := sizeClass(cap(message)); spared && cap(message) == 1<<i {
		spares[i].Put(new(message))
	}
}
