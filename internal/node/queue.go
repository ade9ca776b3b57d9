package node

import (
	"context"
	"sync"
)

// queue passes values to one consumer without ever blocking a producer. Its
// producers bound what they put in it.
type queue[T any] struct {
	mutex  sync.Mutex
	values []T
	wake   chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{wake: make(chan struct{}, 1)} }

func (q *queue[T]) put(value T) {
	q.mutex.Lock()
	q.values = append(q.values, value)
	q.mutex.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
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
		batch, q.values = q.values, batch[:0]
		q.mutex.Unlock()
		consume(batch)
		clear(batch)
	}
}
