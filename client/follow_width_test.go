package client

import (
	"testing"
	"testing/synctest"
	"time"

	"tidewater/protocol"
)

// Split returns config, with readers that have had much in flight before they begin.
func Split(config Config) Config {
	config.flight = 64 << 20
	return config
}

// Unsplit counts the nodes that have not given c strands.
func Unsplit(c *Client) (count int) {
	for _, l := range c.links {
		if l.whole.Load() != nil {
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

func TestOneLostStrandCostsSecondsAndANodeWithNoneIsSeldomAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, l := feed{width: width{flight: 64 << 20}, tried: nodeSet{}}, new(link)
		fail := func() time.Duration {
			began := time.Now()
			for f.blame(l, errNoStrands); f.width.strands(l, time.Second) == 1; {
				time.Sleep(time.Second)
			}
			return time.Since(began)
		}
		for range 2 {
			if whole := fail(); whole > 2*time.Second {
				t.Errorf("after one failure it read on one connection for %v", whole)
			}
			asked := 0
			for began := time.Now(); time.Since(began) < time.Hour; fail() {
				asked++
			}
			if time.Sleep(time.Minute); asked > 15 {
				t.Errorf("it asked %d times in an hour", asked)
			}
		}
	})
}

func TestAReaderTakesNoMoreStrandsThanItsLineCanFill(t *testing.T) {
	const roundTrip = 120 * time.Millisecond
	for _, c := range []struct {
		line          uint64 // bytes a second
		payload, want int
	}{{4e6, 4000, 1}, {10e6, 4000, 1}, {10e6, 1000, 4}, {4e6, 200, 9}, {100e6, 4000, 11}, {100e6, 200, 15}} {
		var w width
		w.weigh(&protocol.Proven{Entries: make([]protocol.Entry, 1), Txs: []protocol.Tx{make([]byte, c.payload)}})
		if w.observe(c.line, time.Second, roundTrip); w.strands(new(link), roundTrip) != c.want {
			t.Errorf("%+v: it takes %d strands", c, w.strands(new(link), roundTrip))
		}
	}
}
