package recency

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/protocol"
)

func TestOnlyAReceiptSetsTheClockBack(t *testing.T) {
	const limit = 3 * time.Second
	type span = time.Duration
	steady := func(d span) func(span) span { return func(span) span { return d } }
	freeze := func(at span) span { return min(max(at-time.Minute, 0), time.Minute) }
	for name, c := range map[string]struct {
		// lost is how far the network's time is behind the wall clock, and delay how far the nodes trail it.
		lost, delay func(at span) span
		after       span
		behind      bool
		calls       int64
	}{
		"all is well":                   {steady(0), steady(0), time.Hour, false, 0},
		"the wall clock is slow":        {steady(-time.Hour), steady(0), time.Minute, false, 0},
		"the wall clock is fast":        {steady(time.Hour), steady(0), time.Second, false, 1},
		"the network loses a minute":    {freeze, steady(0), 2*time.Minute + time.Second, false, 1},
		"the nodes lose a minute":       {steady(0), freeze, time.Hour, true, 0},
		"the nodes have always trailed": {steady(0), steady(time.Minute), time.Hour, true, 0},
		"the nodes lose 1%":             {steady(-time.Hour), func(at span) span { return at / 100 }, time.Hour, true, -1},
		"the nodes pass calls on":       {steady(0), steady(5 * time.Second), time.Hour, true, -1},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			at := func() span { return time.Since(began) }
			network := func() protocol.Stamp { return protocol.StampOf(time.Now().Add(-c.lost(at()))) }
			shown := func() protocol.Stamp { return network() - protocol.SpanOf(c.delay(at())) }
			frozen := func() bool { return c.lost(at()+time.Millisecond) > c.lost(at()) }
			clock := New(Config{Limit: limit, Logger: slog.New(slog.DiscardHandler), Stopwatch: at, Certified: shown, Claimed: func() protocol.Stamp {
				if frozen() { // No node says otherwise.
					return protocol.StampOf(time.Now())
				}
				return shown()
			}})
			var calls atomic.Int64
			go clock.Run(t.Context(), func(context.Context) (protocol.Stamp, error) {
				if c.delay(at()) > 2*time.Second && c.calls == 0 {
					return 0, errors.New("dropped")
				}
				calls.Add(1)
				return network(), nil
			})
			time.Sleep(c.after)
			if age := (clock.Now() - shown()).Duration(); age > limit != c.behind || c.calls >= 0 && calls.Load() != c.calls {
				t.Errorf("%s: the certificate seems %v old, after %d calls", name, age, calls.Load())
			}
		})
	}
}

func TestAMendedWallClockCountsButNotPastACertificate(t *testing.T) {
	const certified = 1_800_000_000 * protocol.Second
	var wall protocol.Stamp
	clock := New(Config{Stopwatch: func() time.Duration { return 0 }, Certified: func() protocol.Stamp { return certified }, wall: func() time.Time { return wall.Time() }})
	for _, step := range [][2]protocol.Stamp{{60, 60}, {600, 60}, {1, 1}, {-60, 0}} {
		if wall = certified + step[0]*protocol.Second; clock.Now() != certified+step[1]*protocol.Second {
			t.Errorf("with a wall clock %d s ahead, it is %v ahead", step[0], (clock.Now() - certified).Duration())
		}
	}
}

func TestASlowWallClockHidesNoOldFeed(t *testing.T) {
	for name, c := range map[string]struct {
		delay      time.Duration
		drops, old bool
	}{
		"is current":                 {},
		"trails":                     {delay: time.Minute, old: true},
		"trails, and drops the call": {delay: time.Minute, drops: true, old: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, calls := time.Now(), new(atomic.Int64)
			shown := func() protocol.Stamp { return protocol.StampOf(time.Now().Add(-c.delay)) }
			clock := New(Config{Limit: 3 * time.Second, Relayed: true, Logger: slog.New(slog.DiscardHandler), Certified: shown, Claimed: shown,
				Stopwatch: func() time.Duration { return time.Since(began) }, wall: func() time.Time { return time.Now().Add(-time.Hour) }})
			if !clock.Old() {
				t.Errorf("an upstream that %s is believed before any receipt", name)
			}
			go clock.Run(t.Context(), func(context.Context) (protocol.Stamp, error) {
				if calls.Add(1); c.drops {
					return 0, errors.New("dropped")
				}
				return protocol.StampOf(time.Now()), nil
			})
			if time.Sleep(time.Minute); clock.Old() != c.old || !c.old && calls.Load() != 1 {
				t.Errorf("behind an upstream that %s, Old is %v after %d calls", name, clock.Old(), calls.Load())
			}
		})
	}
}

func TestAMendedWallClockHidesNoOldFeed(t *testing.T) {
	const now = 1_800_000_000 * protocol.Second
	for _, slow := range [][]protocol.Stamp{{3600, 0}, {12, 0}, {0, 3600, 0}} {
		for delay, old := range map[protocol.Stamp]bool{0: false, 12: true} {
			var wall protocol.Stamp
			clock := New(Config{Limit: 3 * time.Second, Relayed: true, Stopwatch: func() time.Duration { return 0 },
				Certified: func() protocol.Stamp { return now - delay*protocol.Second }, wall: func() time.Time { return wall.Time() }})
			for _, by := range slow {
				wall = now - by*protocol.Second
				clock.Now()
			}
			if clock.Old() != old {
				t.Errorf("after a clock that was slow by %d s, a feed %d s late is old: %v", slow, delay, !old)
			}
		}
	}
}
