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
		if before := random.IntN(2 * blockSize); (q.At(before) != nil) != (popped+before < pushed) || q.At(before) != nil && *q.At(before) != popped+before {
			t.Fatalf("with values %d to %d left, At(%d) is wrong", popped, pushed, before)
		}
		if (q.First() == nil) != (pushed == popped) {
			t.Fatalf("First is %v with %d values left", q.First(), pushed-popped)
		}
	}
}
