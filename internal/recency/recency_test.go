package recency

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/protocol"
)

const limit = 3 * time.Second

type span = time.Duration

// venue is nine operators, of which two may lie, and a reader behind one upstream node.
type venue struct {
	genesis *protocol.Genesis
	keys    []*protocol.PrivateKey
	began   time.Time
	// lost is how far the operators' time is behind the wall clock, and trails how far the upstream's feed is behind that.
	lost, trails func(at span) span
	// upstream is given what an honest one would do.
	upstream func(honest func(protocol.Hash) []protocol.SignedClock, nonce protocol.Hash) []protocol.SignedClock
	asked    atomic.Int64
}

func steady(d span) func(span) span { return func(span) span { return d } }

// from returns what is 0 for a minute and a half, and then d.
func from(d span) func(span) span {
	return func(at span) span { return min(at/(90*time.Second), 1) * d }
}

func newVenue(t *testing.T) *venue {
	v, draft := &venue{began: time.Now(), lost: steady(0), trails: steady(0)}, protocol.Genesis{Name: "recency"}
	for seat := range 9 {
		v.keys = append(v.keys, protocol.KeyFromSeed([32]byte{byte(seat)}))
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint(seat), Key: v.keys[seat].Public()})
	}
	var err error
	if v.genesis, err = protocol.NewGenesis(draft); err != nil {
		t.Fatal(err)
	}
	v.upstream = func(honest func(protocol.Hash) []protocol.SignedClock, nonce protocol.Hash) []protocol.SignedClock {
		return honest(nonce)
	}
	return v
}

func (v *venue) at() span             { return time.Since(v.began) }
func (v *venue) time() protocol.Stamp { return protocol.StampOf(time.Now().Add(-v.lost(v.at()))) }
func (v *venue) shown() protocol.Stamp {
	return v.time() - protocol.SpanOf(v.trails(v.at()))
}

func (v *venue) sign(nonce protocol.Hash, time protocol.Stamp, seats ...int) (clocks []protocol.SignedClock) {
	for _, seat := range seats {
		clocks = append(clocks, v.genesis.SignClock(seat, v.keys[seat], nonce, time))
	}
	return clocks
}

// read runs a reader, and returns a function that reports whether it takes its feed for current.
func (v *venue) read(t *testing.T) (current func() bool) {
	var source Source = func(_ context.Context, nonce protocol.Hash, _ int) ([]protocol.SignedClock, error) {
		v.asked.Add(1)
		return v.upstream(func(nonce protocol.Hash) []protocol.SignedClock { return v.sign(nonce, v.time(), 2, 3, 4, 5, 6) }, nonce), nil
	}
	clock := New(Config{Genesis: v.genesis, Nodes: Nodes{Sources: func() []Source { return []Source{source} }, Relays: true},
		Limit: limit, Stopwatch: v.at, Certified: v.shown, Logger: slog.New(slog.DiscardHandler)})
	go clock.Run(t.Context())
	t.Cleanup(func() { time.Sleep(time.Hour) }) // for an upstream that is holding an answer
	return func() bool {
		now, known := clock.Now()
		current := known && (now-v.shown()).Duration() <= limit
		if until, _ := clock.CurrentUntil(); current != (v.at() <= until) {
			t.Errorf("current is %v at %v, but until is %v", current, v.at(), until)
		}
		return current
	}
}

// expect looks ten times a second.
func expect(t *testing.T, current func() bool, want bool, during span) {
	t.Helper()
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if current() != want {
			t.Fatalf("current is %v, %v before the end", !want, time.Until(end))
		}
	}
}

func TestAnUpstreamThatTrailsByJustTheClocksErrorIsFoundOut(t *testing.T) {
	type honest = func(protocol.Hash) []protocol.SignedClock
	type clocks = []protocol.SignedClock
	for name, trick := range map[string]func(v *venue, ask honest, nonce protocol.Hash) clocks{
		"passes the nonce on": func(_ *venue, ask honest, nonce protocol.Hash) clocks { return ask(nonce) },
		"gives no clocks":     func(*venue, honest, protocol.Hash) clocks { return nil },
		"holds the answer for as long as it trails": func(_ *venue, ask honest, nonce protocol.Hash) clocks {
			defer time.Sleep(time.Minute / 2)
			return ask(nonce)
		},
		"replays old clocks": func(v *venue, _ honest, _ protocol.Hash) clocks {
			return v.sign(protocol.Hash{1}, v.shown(), 2, 3, 4, 5, 6)
		},
		"puts f liars first": func(v *venue, ask honest, nonce protocol.Hash) clocks {
			return append(v.sign(nonce, v.shown(), 0, 1), ask(nonce)...)
		},
		"gives f liars and one more": func(v *venue, ask honest, nonce protocol.Hash) clocks {
			return append(v.sign(nonce, v.shown(), 0, 1), ask(nonce)[0])
		},
		"repeats f liars": func(v *venue, ask honest, nonce protocol.Hash) clocks {
			return append(v.sign(nonce, v.shown(), 0, 1, 0, 1), ask(nonce)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := newVenue(t)
				v.lost, v.trails = steady(-time.Minute/2), steady(time.Minute/2)
				v.upstream = func(ask honest, nonce protocol.Hash) clocks { return trick(v, ask, nonce) }
				expect(t, v.read(t), false, 40*time.Second)
			})
		})
	}
}

func TestACurrentFeedPassesWhateverTheWallClockAndFLiarsSay(t *testing.T) {
	for _, wrong := range []span{0, time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			v := newVenue(t)
			v.lost, v.trails = steady(wrong), steady(time.Second)
			v.upstream = func(ask func(protocol.Hash) []protocol.SignedClock, nonce protocol.Hash) []protocol.SignedClock {
				if v.asked.Load()%3 == 0 { // One slow check spoils nothing.
					time.Sleep(limit)
				}
				return append(v.sign(nonce, v.time()+protocol.SpanOf(wrong), 0, 1), ask(nonce)...)
			}
			current := v.read(t)
			synctest.Wait()
			if expect(t, current, true, 5*time.Minute); v.asked.Load() > 601 {
				t.Errorf("it asked %d times", v.asked.Load())
			}
		})
	}
}

func TestItFollowsAStepOfTheOperatorsClocks(t *testing.T) {
	for name, c := range map[string]struct {
		lost, trails span
		silent       bool
		within       span
		current      bool
	}{
		"they lose a minute":                        {lost: time.Minute, within: time.Second, current: true},
		"they gain a minute":                        {lost: -time.Minute, within: time.Second, current: true},
		"the upstream hides a gain":                 {lost: -time.Minute, trails: time.Minute, within: limit},
		"it hides a gain, and gives no clocks":      {lost: -time.Minute, trails: time.Minute, silent: true, within: limit},
		"it hides half of one, and gives no clocks": {lost: -time.Minute, trails: time.Minute / 2, silent: true, within: limit},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := newVenue(t)
				v.lost, v.trails = from(c.lost), from(c.trails)
				v.upstream = func(ask func(protocol.Hash) []protocol.SignedClock, nonce protocol.Hash) []protocol.SignedClock {
					if c.silent && v.lost(v.at()) != 0 {
						return nil
					}
					return ask(nonce)
				}
				current := v.read(t)
				time.Sleep(90*time.Second + c.within)
				expect(t, current, c.current, 5*time.Second)
			})
		})
	}
}

func TestALongRoundTripLeavesNoGapBetweenChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenue(t)
		v.upstream = func(ask func(protocol.Hash) []protocol.SignedClock, nonce protocol.Hash) []protocol.SignedClock {
			time.Sleep(time.Second)
			defer time.Sleep(time.Second)
			return ask(nonce)
		}
		v.trails = steady(3 * time.Second / 2)
		current := v.read(t)
		time.Sleep(limit)
		expect(t, current, true, time.Minute)
	})
}

func TestACrowdSharesOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenue(t)
		source := InRounds(func(_ context.Context, nonce protocol.Hash, _ int) ([]protocol.SignedClock, error) {
			v.asked.Add(1)
			return v.sign(nonce, v.time(), 0), nil
		}, time.Second)
		var crowd sync.WaitGroup
		for i := range 300 {
			crowd.Go(func() {
				time.Sleep(span(i) * 10 * time.Millisecond)
				nonce, asked := protocol.Hash{byte(i), byte(i >> 8)}, v.time()
				clocks, err := source(t.Context(), nonce, 0)
				if err = errors.Join(err, clocks[0].Verify(v.genesis, nonce)); err != nil || clocks[0].Time < asked {
					t.Errorf("asker %d got a time %v after it asked: %v", i, (clocks[0].Time - asked).Duration(), err)
				}
			})
		}
		if crowd.Wait(); v.asked.Load() != 4 {
			t.Errorf("%d rounds in 3 s", v.asked.Load())
		}
	})
}

func TestAFullRoundRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := InRounds(func(context.Context, protocol.Hash, int) ([]protocol.SignedClock, error) { return nil, nil }, time.Second)
		_, err := source(t.Context(), protocol.Hash{}, 0)
		gone, cancel := context.WithCancel(t.Context())
		cancel()
		for range protocol.MaxRoundNonces + 1 {
			_, err = source(gone, protocol.Hash{}, 0)
		}
		if protocol.CodeOf(err) != protocol.CodeLimit {
			t.Error(err)
		}
	})
}

func TestTrapALiarCannotLengthenItsClockToSpoilARelaysAnswer(t *testing.T) {
	v, nonce := newVenue(t), protocol.Hash{1}
	var sources []Source
	for seat := range 5 {
		sources = append(sources, func(_ context.Context, nonce protocol.Hash, _ int) ([]protocol.SignedClock, error) {
			return v.sign(nonce, v.time(), seat), nil
		})
	}
	sources[0] = InRounds(InRounds(sources[0], 0), 0)
	for hops, passes := range []bool{false, true} {
		if _, err := Gather(t.Context(), v.genesis, sources, nonce, hops); (err == nil) != passes {
			t.Errorf("with %d hops: %v", hops, err)
		}
	}
}

func TestAReaderWhoseStopwatchStoodStillIsBehindFromItsNextCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenue(t)
		v.lost, v.trails = from(-time.Hour), from(time.Hour)
		current := v.read(t)
		time.Sleep(time.Second)
		expect(t, current, true, 88*time.Second)
		time.Sleep(time.Second + limit/checksPerLimit + time.Millisecond)
		expect(t, current, false, 2*limit)
	})
}
