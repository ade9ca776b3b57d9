package spare

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func fixed(cores float64) Share { return func(float64) float64 { return cores } }

func TestPartiesTakeTurnsHoweverManyCallersEachHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1, 1, fixed(1))
		endFirst, _ := turns.Await(t.Context(), 1)
		var order []uint32
		for _, party := range []uint32{1, 1, 1, 1, 2, 3, 2} {
			go func() {
				end, _ := turns.Await(t.Context(), party)
				order = append(order, party)
				end()
			}()
			synctest.Wait()
		}
		endFirst()
		if synctest.Wait(); !slices.Equal(order, []uint32{1, 2, 3, 1, 2, 1, 1}) {
			t.Errorf("the turns went to %v", order)
		}
	})
}

// keepBusy has more callers than can be served take turns of 2 ms. It returns the cores that they used, and the most at once.
func keepBusy(t *testing.T, turns *Turns, d time.Duration) (cores float64, most int) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	var group sync.WaitGroup
	var mu sync.Mutex
	working, done := 0, 0
	note := func(more int) {
		mu.Lock()
		defer mu.Unlock()
		working, done, most = working+more, done+max(more, 0), max(most, working+more)
	}
	for party := range uint32(12) {
		group.Go(func() {
			for ctx.Err() == nil {
				_ = turns.Do(ctx, party, func() error {
					note(1)
					time.Sleep(2 * time.Millisecond)
					note(-1)
					return nil
				})
			}
		})
	}
	group.Wait()
	return float64(done) * 0.002 / d.Seconds(), most
}

func TestWorkKeepsToItsShareAsThatChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hundredths, told atomic.Int64
		turns := NewTurns(1, 8, func(used float64) float64 {
			told.Store(int64(100 * used))
			return float64(hundredths.Load()) / 100
		})
		turns.meter = stopwatch
		for _, c := range []struct {
			share, want float64
			atOnce      int
		}{{0.25, 0.25, 1}, {4.5, 4.5, 5}, {1, 1, 1}, {20, 8, 8}, {0.1, 0.1, 1}} {
			hundredths.Store(int64(100 * c.share))
			keepBusy(t, turns, 2*reviewEvery)
			cores, most := keepBusy(t, turns, time.Second)
			if used := float64(told.Load()) / 100; cores < 0.95*c.want || cores > 1.05*c.want || most != c.atOnce || used < 0.8*c.want || used > 1.2*c.want {
				t.Errorf("%+v: it used %.2f cores, told of %.2f, and ran %d at once", c, cores, used, most)
			}
		}
		time.Sleep(longestRest)
	})
}

func TestACallerThatHasGoneDoesNoWorkAndKeepsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(1, 1, fixed(1))
		stint := Stint{Turns: turns}
		ctx, cancel := context.WithCancel(t.Context())
		if err := errors.Join(stint.Work(ctx), stint.Work(ctx)); err != nil {
			t.Fatal(err)
		}
		outcome := make(chan error)
		go func() { outcome <- turns.Do(ctx, 1, func() error { return nil }) }()
		synctest.Wait()
		cancel()
		if stint.Pause(); !errors.Is(<-outcome, ErrStopping) || stint.Work(t.Context()) != nil {
			t.Error("the turn was not passed on")
		}
	})
}

func TestATurnThatOnlyWaitedIsFollowedByNoRest(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a thread's time")
	}
	synctest.Test(t, func(t *testing.T) {
		turns, began := NewTurns(1, 1, fixed(0.5)), time.Now()
		for range 2 {
			_ = turns.Do(t.Context(), 0, func() error { time.Sleep(time.Minute); return nil })
		}
		if took := time.Since(began); took != 2*time.Minute {
			t.Errorf("two turns of a minute took %v", took)
		}
	})
}
