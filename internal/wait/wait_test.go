package wait

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if !Sleep(ctx, time.Second) || !Sleep(ctx, -1) || time.Since(began) != time.Second {
			t.Errorf("a live context did not sleep for 1 s, but for %v", time.Since(began))
		}
		if Sleep(ctx, time.Hour) || Sleep(ctx, 0) || time.Since(began) != 3*time.Second {
			t.Errorf("a sleep outlived its context, until %v", time.Since(began))
		}
	})
}

func TestEveryStopsWithItsContextOrAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
		defer cancel()
		fail := func() error { return io.EOF }
		if err := EveryUntilError(ctx, time.Second, fail); !errors.Is(err, io.EOF) {
			t.Errorf("got %v", err)
		}
		calls := 0
		if Every(ctx, time.Second, func() { calls++ }); calls != 3 {
			t.Errorf("%d calls in 3.5 s", calls)
		}
		if err := EveryUntilError(ctx, time.Second, fail); err != nil {
			t.Errorf("after the end, got %v", err)
		}
	})
}
