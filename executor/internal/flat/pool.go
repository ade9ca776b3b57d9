package flat

import (
	"iter"
)

// Ref names a value in a Pool. Zero names none.
type Ref uint32

// Pool holds up to a limit of values. The first that it gives out have the Refs 1, 2, 3 and so on.
type Pool[T any] struct {
	values array[T]
	free   array[Ref]
}

// NewPool adds a Pool to a Store.
func NewPool[T any](s *Store, name string, limit int) *Pool[T] {
	return &Pool[T]{newArray[T](s, name, limit), newArray[Ref](s, name+"/free", limit)}
}

// Len returns how many values it holds.
func (p *Pool[T]) Len() int { return p.values.Cells - p.free.Cells }

// Highest returns the highest Ref that it has given out.
func (p *Pool[T]) Highest() Ref { return Ref(p.values.Cells) }

// Full reports whether Add would panic.
func (p *Pool[T]) Full() bool { return p.Len() == p.values.limit }

// Add returns a new zero value.
func (p *Pool[T]) Add() (Ref, *T) {
	var ref Ref
	if p.free.Cells > 0 {
		if ref = p.free.pop(); p.free.Cells > 0 {
			Prefetch(p.Peek(p.free.cells[p.free.Cells-1]))
		}
	} else {
		p.values.Cells++
		ref = Ref(p.values.Cells)
	}
	return ref, p.At(ref)
}

// At returns a value, which may be changed until the next Freeze. It is zero if it has been removed.
func (p *Pool[T]) At(ref Ref) *T { return p.values.at(int(ref) - 1) }

// Peek is At for a caller that changes nothing.
func (p *Pool[T]) Peek(ref Ref) *T { return &p.values.cells[ref-1] }

// Remove frees a value.
func (p *Pool[T]) Remove(ref Ref) {
	*p.At(ref) = *new(T)
	p.free.push(ref)
}

// Refs yields those that are in use as it begins, in rising order.
func (p *Pool[T]) Refs() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		free := make([]bool, p.values.Cells+1)
		for _, ref := range p.free.cells[:p.free.Cells] {
			free[ref] = true
		}
		for ref := 1; ref < len(free); ref++ {
			if !free[ref] && !yield(Ref(ref)) {
				return
			}
		}
	}
}
