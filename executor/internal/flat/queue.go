package flat

// Queue gives its values back in the order in which they came. It is a ring, which doubles when it is full.
type Queue[T any] struct {
	ring array[T]
	span array[span] // one cell
}

type span struct{ First, Len int }

// NewQueue adds a Queue to a Store.
func NewQueue[T any](s *Store, name string, limit int) *Queue[T] {
	q := &Queue[T]{newArray[T](s, name, 2*limit), newArray[span](s, name+"/span", 1)}
	q.span.Cells = 1
	return q
}

// Len returns how many values it holds.
func (q *Queue[T]) Len() int { return q.span.cells[0].Len }

func (q *Queue[T]) cell(i int) int { return (q.span.cells[0].First + i) & (q.ring.Cells - 1) }

// Push adds a value. There must be room.
func (q *Queue[T]) Push(value T) {
	s := q.span.at(0)
	if size := q.ring.Cells; s.Len == size {
		q.ring.Cells = max(2*size, 1)
		for wrapped := range s.First {
			*q.ring.at(size + wrapped) = q.ring.cells[wrapped]
		}
	}
	*q.ring.at(q.cell(s.Len)) = value
	s.Len++
}

// Peek returns the value that has so many before it, for reading, or nil.
func (q *Queue[T]) Peek(before int) *T {
	if before >= q.Len() {
		return nil
	}
	return &q.ring.cells[q.cell(before)]
}

// At is Peek for a value that is there, and that may be changed until the next Freeze.
func (q *Queue[T]) At(before int) *T { return q.ring.at(q.cell(before)) }

// Pop removes the oldest value, and returns it.
func (q *Queue[T]) Pop() T {
	first, s := *q.Peek(0), q.span.at(0)
	s.First, s.Len = q.cell(1), s.Len-1
	return first
}
