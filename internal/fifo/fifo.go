// Package fifo has a queue that never copies what it holds. A slice of a second's
// frames would be copied whole each time that it grew, while votes wait.
package fifo

import "slices"

const (
	blockSize = 512
	// spareBlocks that have been emptied are kept, so that a steady flow makes no garbage.
	spareBlocks = 16
)

// Queue gives values back in the order in which they came. The zero value is empty.
type Queue[T any] struct {
	blocks [][]T // each has a value that has not been popped
	popped int   // of the first block
	count  int
	spare  [][]T
}

// Len returns the number of values.
func (q *Queue[T]) Len() int { return q.count }

// Push adds a value at the end.
func (q *Queue[T]) Push(value T) {
	q.count++
	last := len(q.blocks) - 1
	if last < 0 || len(q.blocks[last]) == cap(q.blocks[last]) {
		q.blocks, last = append(q.blocks, q.emptyBlock()), last+1
	}
	q.blocks[last] = append(q.blocks[last], value)
}

func (q *Queue[T]) emptyBlock() (block []T) {
	last := len(q.spare) - 1
	if last < 0 {
		return make([]T, 0, blockSize)
	}
	block, q.spare[last], q.spare = q.spare[last], nil, q.spare[:last]
	return block
}

// First returns the oldest value, or nil if there is none.
func (q *Queue[T]) First() *T {
	if len(q.blocks) == 0 {
		return nil
	}
	return &q.blocks[0][q.popped]
}

// At returns the value that has so many before it, or nil if there is none.
func (q *Queue[T]) At(before int) *T {
	before += q.popped
	for _, block := range q.blocks {
		if before < len(block) {
			return &block[before]
		}
		before -= len(block)
	}
	return nil
}

// Pop removes the oldest value, and returns it. There must be one.
func (q *Queue[T]) Pop() (value T) {
	q.count--
	block := q.blocks[0]
	value, block[q.popped] = block[q.popped], value
	if q.popped++; q.popped == len(block) {
		// A short list is moved down, which makes no garbage. A long one would take too long.
		if q.popped = 0; len(q.blocks) <= spareBlocks {
			q.blocks = slices.Delete(q.blocks, 0, 1)
		} else {
			q.blocks[0], q.blocks = nil, q.blocks[1:]
		}
		if len(q.spare) < spareBlocks {
			q.spare = append(q.spare, block[:0])
		}
	}
	return value
}
