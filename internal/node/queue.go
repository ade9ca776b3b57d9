package node

import (
	"context"
	"sync"

	"tidewater/internal/wait"
)

// queue passes values to one consumer without ever blocking a producer. Its
// producers bound what they put in it.
type queue[T any] struct {
	mutex  sync.Mutex
	values []T
	taken  int // being consumed
	wake   chan struct{}
	eased  chan struct{} // a batch has been consumed
}

func newQueue[T any]() *queue[T] {
	return &queue[T]{wake: make(chan struct{}, 1), eased: make(chan struct{}, 1)}
}

func (q *queue[T]) put(value T) {
	q.mutex.Lock()
	q.values = append(q.values, value)
	q.mutex.Unlock()
	wait.Wake(q.wake)
}

// awaitRoom waits until fewer than limit values are unconsumed, or returns false
// once ctx has ended. Only one goroutine may call it.
func (q *queue[T]) awaitRoom(ctx context.Context, limit int) bool {
	for {
		q.mutex.Lock()
		length := len(q.values) + q.taken
		q.mutex.Unlock()
		if length < limit {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-q.eased:
		}
	}
}

// drain gives consume all that has been put since its last call, until ctx ends.
func (q *queue[T]) drain(ctx context.Context, consume func([]T)) {
	var batch []T
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		}
		q.mutex.Lock()
		batch, q.values, q.taken = q.values, batch[:0], len(q.values)
		q.mutex.Unlock()
		consume(batch)
		clear(batch)
		q.mutex.Lock()
		q.taken = 0
		q.mutex.Unlock()
		wait.Wake(q.eased)
	}
}
