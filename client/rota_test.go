package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTrapAReaderLeavesOnlyAFollowerThatKeepsItBehind(t *testing.T) {
	for _, c := range []struct {
		behind, first, step time.Duration // how much of the feed the first three seconds give, and each later one
		leaves              int           // after so many seconds
	}{{0, time.Second, time.Second, 0}, {time.Hour, 2 * time.Second, 2 * time.Second, 0}, {time.Hour, time.Second, time.Second, 4}, {time.Hour, time.Minute, 0, 8}} {
		synctest.Test(t, func(t *testing.T) {
			r, at, left := rota{links: make([]*link, 2), since: time.Now()}, time.Now().Add(-c.behind), 0
			for second := 1; second < 20 && left == 0; second++ {
				time.Sleep(time.Second)
				if at = at.Add(c.step); second <= 3 {
					at = at.Add(c.first - c.step)
				}
				r.reach(at)
				left = second * r.turn
			}
			if left != c.leaves {
				t.Errorf("%+v: it left after %d s", c, left)
			}
		})
	}
}
