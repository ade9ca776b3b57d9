package pool

// memoSlots is about a second's runs in a burst, and so more than lie between the lanes' entries for one.
const memoSlots = 1 << 17

// Memo remembers something of each recent run, by its number, so that only the first lane's
// entry costs a lookup. It may forget any. The zero value is empty, and it grows with use.
type Memo[T any] struct {
	slots []memoSlot[T]
	puts  int
}

type memoSlot[T any] struct {
	number uint64
	value  T
}

// Get returns what was last put for a number, unless that is forgotten.
func (m *Memo[T]) Get(number uint64) (value T, known bool) {
	if number != 0 && m.slots != nil {
		if slot := m.slot(number); slot.number == number {
			return slot.value, true
		}
	}
	return value, false
}

// Put remembers a value, unless the number is zero.
func (m *Memo[T]) Put(number uint64, value T) {
	if m.puts++; m.puts > len(m.slots) && len(m.slots) < memoSlots {
		m.slots = make([]memoSlot[T], max(32, 8*len(m.slots)))
	}
	*m.slot(number) = memoSlot[T]{number, value}
}

// Clear forgets all.
func (m *Memo[T]) Clear() { clear(m.slots) }

func (m *Memo[T]) slot(number uint64) *memoSlot[T] { return &m.slots[number&uint64(len(m.slots)-1)] }
