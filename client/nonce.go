package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// nonceLowBits is how many bits of a default nonce follow its time.
const nonceLowBits = 22

var lastNonce atomic.Uint64

// NextNonce returns a default nonce, which is above all that this process had before. It is the time
// in milliseconds and then 22 random bits, which keep apart two processes that share an account. The
// TypeScript and Python clients do the same, so an account's nonces rise whichever client signs.
func NextNonce() uint64 {
	for {
		last := lastNonce.Load()
		if next := nonceAfter(last, time.Now(), rand.Uint64N(1<<nonceLowBits)); lastNonce.CompareAndSwap(last, next) {
			return next
		}
	}
}

func nonceAfter(last uint64, now time.Time, random uint64) uint64 {
	if least := uint64(now.UnixMilli()) << nonceLowBits; last < least {
		return least + random
	}
	return last + 1
}
