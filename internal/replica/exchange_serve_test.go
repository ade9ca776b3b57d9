package replica

import (
	"encoding/binary"
	"math"
	"testing"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
)

func TestASegmentIsServedAgainOnlyOnceItsAnswerHasBeenRead(t *testing.T) {
	const author, asker = 1, 2
	b := newBench(t)
	// ask returns how many segments come, and the number that ends them.
	ask := func(read uint64) (segments int, number uint64) {
		b.sent.all = nil
		b.take(asker, encodeRequest(lane.Request{Lane: author, From: 1, To: math.MaxUint64}, read))
		for _, message := range b.sent.all {
			switch message[0] {
			case TagSegment:
				segments++
			case tagAnswered:
				number = binary.BigEndian.Uint64(message[1:])
			}
		}
		return segments, number
	}
	b.hear(author, pool.Short)
	b.hear(author, pool.Short)
	if segments, _ := ask(0); segments != 2 {
		t.Fatalf("the first answer has %d segments", segments)
	}
	b.hear(author, pool.Short)
	segments, second := ask(0)
	if segments != 1 {
		t.Errorf("while the first answer is on its way, the second has %d segments", segments)
	}
	// Both ends were lost. An answer with nothing new still has one.
	segments, third := ask(0)
	if segments != 0 || third <= second {
		t.Errorf("the third answer has %d segments, and the number %d after %d", segments, third, second)
	}
	if segments, _ := ask(third); segments != 3 {
		t.Errorf("once all has been read, an answer has %d segments", segments)
	}
}
