package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// Split returns config, with readers that have had much in flight before they begin.
func Split(config Config) Config {
	config.split = true
	return config
}

// Unsplit counts the nodes that have not given c strands.
func Unsplit(c *Client) (count int) {
	for _, l := range c.links {
		if l.wholeUntil.Load() != nil {
			count++
		}
	}
	return count
}

func TestAReaderSplitsOnlyWhileMuchIsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const far, near = 250 * time.Millisecond, time.Millisecond
		var w width
		for _, c := range []struct {
			bytes            uint64 // a second
			roundTrip, after time.Duration
			want             int
		}{{500_000, far, 0, 1}, {170e6, near, 0, 1}, {26e6, far, 0, 31}, {500_000, far, time.Hour, 31}, {0, far, joinAfter, 31}, {0, far, time.Second, 1}} {
			time.Sleep(c.after)
			if w.observe(c.bytes, time.Second, c.roundTrip); w.strands(new(link), c.roundTrip) != c.want {
				t.Errorf("%+v: it takes %d strands", c, w.strands(new(link), c.roundTrip))
			}
		}
	})
}
