// Package fifo has a queue that never copies what it holds. A slice of a second's
// frames would be copied whole each time that it grew, while votes wait.
package fifo

const blockSize = 512

// Queue gives values back in the order in which they came. The zero value is empty.
type Queue[T any] struct {
	blocks [][]T // none is empty
	count  int
}

// Len returns the number of values.
func (q *Queue[T]) Len() int { return q.count }

// Push adds a value at the end.
func (q *Queue[T]) Push(value T) {
	q.count++
	last := len(q.blocks) - 1
	if last < 0 || len(q.blocks[last]) == cap(q.blocks[last]) {
		q.blocks, last = append(q.blocks, make([]T, 0, blockSize)), last+1
	}
	q.blocks[last] = append(q.blocks[last], value)
}

// First returns the oldest value, or nil if there is none.
func (q *Queue[T]) First() *T {
	if len(q.blocks) == 0 {
		return nil
	}
	return &q.blocks[0][0]
}

// At returns the value that has so many before it, or nil if there is none.
func (q *Queue[T]) At(before int) *T {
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
	value, block[0] = block[0], value
	if q.blocks[0] = block[1:]; len(block) == 1 {
		q.blocks[0], q.blocks = nil, q.blocks[1:]
	}
	return value
}
