package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestValuesComeBackInOrder(t *testing.T) {
	var q Queue[int]
	random, pushed, popped := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 200 {
		for range random.IntN(3 * blockSize) {
			q.Push(pushed)
			pushed++
		}
		for range min(random.IntN(4*blockSize), pushed-popped) {
			first := *q.First()
			if got := q.Pop(); first != popped || got != popped {
				t.Fatalf("value %d came back as %d and %d", popped, first, got)
			}
			popped++
		}
		if (q.First() == nil) != (pushed == popped) {
			t.Fatalf("First is %v with %d values left", q.First(), pushed-popped)
		}
	}
}
