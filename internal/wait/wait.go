// Package wait has timers that end with a context, and a way to end another goroutine's wait.
package wait

import (
	"context"
	"time"
)

// Sleep waits for d and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Every calls do once an interval until ctx ends. The first call is one interval
// away, and calls never overlap.
func Every(ctx context.Context, interval time.Duration, do func()) {
	_ = EveryUntilError(ctx, interval, func() error {
		do()
		return nil
	})
}

// EveryUntilError is Every, but stops at the first error of do and returns it.
// The end of ctx is not an error.
func EveryUntilError(ctx context.Context, interval time.Duration, do func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if err := do(); err != nil {
			return err
		}
	}
}

// Put waits until c takes a value, or ctx ends.
func Put[T any](ctx context.Context, c chan<- T, value T) error {
	select {
	case c <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Wake leaves a token in c, unless it has no room for one. It never blocks.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Clear takes the token that Wake left in c, if there is one. It never blocks.
func Clear(c <-chan struct{}) {
	select {
	case <-c:
	default:
	}
}
