package socket

import (
	"testing"
	"time"
)

func TestASwampedDoorReadsWithAQuarterOfTheProcessors(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		cores        int
		worked, want time.Duration
	}{{1, ms, 3 * ms}, {2, ms, ms}, {4, ms, 0}, {8, ms, 0}, {1, time.Second, maxRest}} {
		if got := restAfter(c.worked, c.cores); got != c.want {
			t.Errorf("%+v: it rests for %v", c, got)
		}
	}
}
