// Package admit decides which transactions an operator refuses under load.
//
// Whatever one operator admits, all must order, so refusing helps only if all
// operators refuse the same transactions. And it is cheap only if they keep
// frames whole, since all later work is done once a frame. So a frame has two
// scores, nearly the same everywhere: a fraction read from its first ID, times a
// small constant for its light accounts, and times their mean rate for the rest.
// What scores below the level is admitted. That holds every sender's accounts to
// about "level" transactions a second, so the heaviest lose first.
//
// The level is AccountLimit until the feed falls behind. It then follows from
// the feed's rate and lag, and a Poll makes it the same at all operators.
//
// The package has no clock or goroutine. A Controller is safe for concurrent use.
package admit

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/protocol"
)

// AccountLimit is how many transactions a second one account may send, averaged
// over about a second.
const AccountLimit = 20_000

// hardLimit stops an account that picks its IDs for their low scores.
const hardLimit = AccountLimit * 5 / 4

// lightRate is the rate below which accounts count as equal. Lower rates are
// mostly the meter's noise, which differs from one operator to the next.
const lightRate = 8

// Request is one transaction that asks to be admitted.
type Request struct {
	Account protocol.PublicKey
	ID      protocol.ID
	// Refusal is set by Decide: zero, CodeBusy or CodeRateLimited.
	Refusal protocol.Code
}

// Controller holds the accounts' rates and the level.
type Controller struct {
	agree func(wish float32) float32

	mu       sync.Mutex
	meter    *meter
	usages   []usage // of the frame being decided
	scores   histogram
	governor governor
	level    float32
	admitted uint64
}

// New returns a Controller that refuses only accounts over their limit. agree,
// unless nil, turns the level that this node wishes for into the one to apply:
// see Poll.
func New(agree func(wish float32) float32) *Controller {
	return &Controller{agree: agree, meter: newMeter(), level: AccountLimit}
}

// Decide sets the Refusal of each request of one frame. now is the time on a
// monotonic clock.
func (c *Controller) Decide(now time.Duration, requests []Request) {
	if len(requests) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.meter.advance(now)
	c.usages = slices.Grow(c.usages[:0], len(requests))
	var usages [lookAhead]usage
	for chunk := range slices.Chunk(requests, lookAhead) {
		c.meter.look(chunk, &usages)
		c.usages = append(c.usages, usages[:len(chunk)]...)
	}
	heavy, luck := c.weigh(requests), fraction(&requests[0].ID)
	for i, account := range c.usages {
		score := heavy * luck
		if account.light {
			score = lightRate * luck
		}
		if requests[i].Refusal == 0 {
			requests[i].Refusal = c.decide(score, account)
		}
	}
}

// weigh meters a frame and applies the limit on each account. It returns the mean
// rate of the other accounts that are not light.
//
// It does not count a repeat, or anyone who saw a transaction could use up its
// account's allowance by replaying it.
func (c *Controller) weigh(requests []Request) float32 {
	var sum, count float32
	for i := range requests {
		account := &c.usages[i]
		if account.fresh {
			account.offer()
		}
		rate := account.offered()
		requests[i].Refusal, account.light = 0, rate <= lightRate
		if rate*fraction(&requests[i].ID) >= AccountLimit {
			requests[i].Refusal = protocol.CodeRateLimited
		} else if !account.light {
			sum, count = sum+min(rate, AccountLimit), count+1
		}
	}
	return sum / max(count, 1)
}

func (c *Controller) decide(score float32, account usage) protocol.Code {
	if account.admitted() > hardLimit {
		return protocol.CodeRateLimited
	}
	if account.fresh {
		c.scores.add(score)
	}
	if score >= c.level {
		return protocol.CodeBusy
	}
	if account.fresh {
		account.admit()
		c.admitted++
	}
	return 0
}

// fraction reads a number in [0, 1) from the hash in id.
func fraction(id *protocol.ID) float32 {
	return float32(binary.BigEndian.Uint32(id[len(id)-4:])>>8) / (1 << 24)
}

// Load is one look at the feed.
type Load struct {
	// Size is the number of final positions.
	Size uint64
	// Lag is how far the final watermark trails the clock.
	Lag time.Duration
}

// Interval is how often Observe must be called.
const Interval = 50 * time.Millisecond

// Observe sets the level from the feed's state.
func (c *Controller) Observe(now time.Duration, load Load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	offered := c.scores.roll(now)
	switch rate := c.governor.step(sample{now, c.admitted, load}, offered); {
	case rate == 0:
		c.level = 0
	case rate >= offered:
		c.level = AccountLimit
	default:
		c.level = min(c.scores.quantile(rate/offered), AccountLimit)
	}
	if c.agree != nil {
		c.level = c.agree(c.level)
	}
}

// Recall tells a new Controller the rate that the feed carried before the node
// restarted. Knowing none, it would take the trickle that follows a blackout for
// the network's capacity.
func (c *Controller) Recall(rate float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.governor.capacity = rate
}

// Level returns how many transactions a second each account may send now.
func (c *Controller) Level() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return float64(c.level)
}

// decay returns what is left, after elapsed, of an average over the given period.
func decay(elapsed, period time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / period.Seconds())
}
