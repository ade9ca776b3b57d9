package node

import (
	"testing"
	"time"
)

func TestAQueueAtThisEndCountsAndOneSlowPeerDoesNot(t *testing.T) {
	const unknown = -1
	for delays, want := range map[[5]time.Duration]bool{
		{unknown, 0, 1, 2, 900}:             true,
		{unknown, 0, 20, 20, 20}:            false,
		{unknown, 0, unknown, unknown, 900}: false,
	} {
		if linksFree(5, func(i int) (time.Duration, bool) { return delays[i] * time.Millisecond, delays[i] != unknown }) != want {
			t.Errorf("queues of %d ms are misjudged", delays)
		}
	}
}
