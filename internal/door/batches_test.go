package door_test

import (
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

func TestStreamsThatAreCheckedSideBySideAreListedAsTheyWereRead(t *testing.T) {
	r := newRig(t, func(c *door.Config, _ *desk.Config) { c.Limits.Checkers, c.Limits.Batch = 6, 16 })
	streams := []*wire{r.dial(1), r.dial(2)}
	var txs []protocol.Tx
	submit := func(stream int) {
		r.now += time.Microsecond
		txs = append(txs, r.call(uint64(len(txs))))
		streams[stream].submit(txs[len(txs)-1])
	}
	submit(0)
	submit(1)
	r.run() // which proves both
	for i := range 21 {
		submit(min(i%3, 1))
	}
	r.now += 20 * time.Millisecond
	first, _ := r.door.Next()
	second, _ := r.door.Next()
	if first.Len() != 7 || second.Len() != 14 {
		t.Fatalf("the batches have %d and %d frames, and the streams sent 7 and 14", first.Len(), second.Len())
	}
	r.door.Finish(first)
	r.take()
	r.expectListed(txs[:3]...)
	r.door.Finish(second)
	r.take()
	r.expectListed(txs...)
}
