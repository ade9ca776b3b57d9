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
		f, l := feed{width: width{split: true}, tried: nodeSet{}}, new(link)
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

// KeepWhole stops c's readers from taking strands.
func KeepWhole(c *Client) {
	for _, l := range c.links {
		l.whole.Store(&wholeSpell{until: time.Now().Add(time.Hour)})
	}
}

func TestAReaderKeepsStrandsOnlyWhileTheyDeliverMore(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for name, c := range map[string]struct {
		alone, split uint64 // bytes in a round trip
		current      bool
		gains        bool
	}{
		"narrow line, large calls": {alone: 1e6, split: 5e4},
		"narrow line, small calls": {alone: 1e6, split: 1e6},
		"wide line":                {alone: 3e6, split: 17e6, gains: true},
		"very lossy line":          {alone: 3e5, split: 2e6, gains: true},
		"ready for a burst":        {alone: 1e6, split: 1e6, current: true, gains: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var w width
			l, size, next, trips, splitTrips := new(link), uint64(1), uint64(0), 0, 0
			if c.current {
				next = size
			}
			for trips < 6000 {
				b := make(braid, w.strands(l, roundTrip))
				for i := range b {
					b[i] = new(connection)
				}
				w.begin(roundTrip, len(b), size)
				for ramp := uint64(14_000); trips < 6000 && w.review(l, b, next, func() uint64 { return size }) == nil; trips++ {
					time.Sleep(roundTrip)
					most := c.alone
					if len(b) > 1 {
						most = c.split
						splitTrips++
					}
					b[0].received.Add(min(ramp*uint64(len(b)), most))
					ramp = min(2*ramp, most)
				}
			}
			if c.gains && splitTrips < trips-2*rampTrips || !c.gains && splitTrips > trips/100 {
				t.Errorf("%s: it had strands for %d round trips of %d", name, splitTrips, trips)
			}
		})
	}
}
