// Package agenda keeps things that are due at known times. Unlike container/heap it allocates nothing per item.
package agenda

import "time"

// Agenda yields its items earliest first, and those due together in the order of adding.
// The zero Agenda is empty. It belongs to one goroutine.
type Agenda[T any] struct {
	heap  []entry[T]
	added uint64
}

type entry[T any] struct {
	due   time.Duration
	order uint64
	item  T
}

func (a *Agenda[T]) before(i, j int) bool {
	x, y := &a.heap[i], &a.heap[j]
	return x.due < y.due || x.due == y.due && x.order < y.order
}

// Add puts an item on the agenda.
func (a *Agenda[T]) Add(due time.Duration, item T) {
	a.added++
	a.heap = append(a.heap, entry[T]{due, a.added, item})
	for i := len(a.heap) - 1; i > 0 && a.before(i, (i-1)/2); i = (i - 1) / 2 {
		a.heap[i], a.heap[(i-1)/2] = a.heap[(i-1)/2], a.heap[i]
	}
}

// Next is when the first item is due, if there is one.
func (a *Agenda[T]) Next() (time.Duration, bool) {
	if len(a.heap) == 0 {
		return 0, false
	}
	return a.heap[0].due, true
}

// Take removes the first item, if it is due by now.
func (a *Agenda[T]) Take(now time.Duration) (item T, ok bool) {
	if len(a.heap) == 0 || a.heap[0].due > now {
		return item, false
	}
	item, last := a.heap[0].item, len(a.heap)-1
	a.heap[0], a.heap[last] = a.heap[last], entry[T]{}
	a.heap = a.heap[:last]
	for i := 0; ; {
		child := 2*i + 1
		if child+1 < last && a.before(child+1, child) {
			child++
		}
		if child >= last || !a.before(child, i) {
			return item, true
		}
		a.heap[i], a.heap[child] = a.heap[child], a.heap[i]
		i = child
	}
}
