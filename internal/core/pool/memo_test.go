package pool

import "testing"

func TestAMemoKeepsRecentRunsAndNeverMistakesOne(t *testing.T) {
	var m Memo[uint64]
	m.Put(0, 1)
	if _, known := m.Get(0); known {
		t.Fatal("it knows a run that has no number")
	}
	const last = 3 * memoSlots
	for number := uint64(1); number <= last; number++ {
		m.Put(number, ^number)
	}
	for number := uint64(1); number < 2*last; number++ {
		if value, known := m.Get(number); known != (last-number < memoSlots) || known && value != ^number {
			t.Fatalf("run %d: %d, %v", number, ^value, known)
		}
	}
	m.Clear()
	if _, known := m.Get(last); known {
		t.Fatal("it knows a run after Clear")
	}
}
