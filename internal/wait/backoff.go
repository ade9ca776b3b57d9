package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff spaces out attempts that fail. Its gap doubles from Least to Most.
type Backoff struct {
	Least, Most time.Duration
	gap         time.Duration
}

// Sleep waits for between half of the next gap and all of it, and reports whether ctx is still live.
func (b *Backoff) Sleep(ctx context.Context) bool {
	b.gap = min(max(2*b.gap, b.Least), b.Most)
	return Sleep(ctx, b.gap/2+rand.N(b.gap/2))
}

// Reset follows a success.
func (b *Backoff) Reset() { b.gap = 0 }
