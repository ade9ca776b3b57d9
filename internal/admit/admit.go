// Package admit decides which transactions are refused under load.
//
// Refusing is cheapest at the sender. So an operator advises a rate for each
// account, and a client's Throttle holds back the rest.
//
// The door refuses what comes all the same. Whatever one operator admits, all must
// order, so that helps only if all refuse the same transactions. And it is cheap
// only if they keep frames whole, since all later work is done once a frame. So a
// frame has one score, nearly the same everywhere: its accounts' mean rate times a
// fraction read from its first ID. What scores below the level is admitted. That
// holds every sender's accounts to about "level" transactions a second, so the
// heaviest lose first.
//
// The advice and the level are AccountLimit until the feed falls behind. They then
// follow from the feed's rate and the node's queues, and a Poll makes the level the
// same at all operators.
//
// The package has no clock or goroutine. A Controller is safe for concurrent use.
package admit

import (
	"cmp"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"tidewater/protocol"
)

// AccountLimit is how many transactions a second one account may send, averaged
// over about a second.
const AccountLimit = 20_000

// hardLimit stops an account that picks its IDs for their low scores.
const hardLimit = AccountLimit * 5 / 4

// maxLuck stops a sender that picks its frames' first IDs. A rate times a luck is
// the rate of the frames that were at least as lucky, unless luck is being chosen.
// So that rate is metered too, to within a factor of two, and a score is at least
// this fraction of it. No decision enters the count, so operators still agree.
const maxLuck = 3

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
	adviser  adviser
	share    float64 // of the offer, that this node wishes to admit
	wish     float32
	level    float32
	admitted uint64
}

// New returns a Controller that refuses only accounts over their limit. agree,
// unless nil, turns the level that this node wishes for into the one to apply:
// see Poll.
func New(agree func(wish float32) float32) *Controller {
	c := &Controller{agree: agree, meter: newMeter(), wish: AccountLimit, level: AccountLimit}
	c.adviser.settle(AccountLimit)
	return c
}

// Decide sets the Refusal of each request of one frame. now is the time on a
// monotonic clock.
func (c *Controller) Decide(now time.Duration, requests []Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	score := c.weigh(now, requests)
	for i, account := range c.usages {
		switch refusal := &requests[i].Refusal; {
		case *refusal != 0:
		case score >= c.level:
			*refusal = protocol.CodeBusy
		case account.fresh:
			account.admit()
			c.admitted++
		}
	}
}

// Note meters a frame that the node refuses for reasons of its own, so that it
// goes on seeing the same offer as the others. It overwrites each Refusal.
func (c *Controller) Note(now time.Duration, requests []Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.weigh(now, requests)
}

// weigh meters a frame and applies the limit on each account. It returns the score
// of the rest.
//
// It does not count a repeat, or anyone who saw a transaction could use up its
// account's allowance by replaying it.
func (c *Controller) weigh(now time.Duration, requests []Request) float32 {
	c.meter.advance(now)
	if c.usages = c.meter.look(c.usages[:0], requests); len(requests) == 0 {
		return 0
	}
	luck := fraction(&requests[0].ID)
	class := classOf(luck)
	for i := range c.usages {
		c.usages[i].lucky = c.usages[i].offered(class)
	}
	var rates, lucky, count float32
	var fresh uint32
	for i, account := range c.usages {
		if account.fresh {
			account.offer(class)
		}
		rate := max(account.offered(0), lightRate)
		score := rate * fraction(&requests[i].ID)
		if requests[i].Refusal = 0; score >= AccountLimit || account.admitted() > hardLimit {
			requests[i].Refusal = protocol.CodeRateLimited
			continue
		}
		rates, lucky, count = rates+min(rate, AccountLimit), lucky+min(account.lucky, AccountLimit), count+1
		if account.fresh {
			c.adviser.scores.add(score, 1)
			fresh++
		}
	}
	score := max(rates*luck, lucky/maxLuck) / max(count, 1)
	c.scores.add(score, fresh)
	return score
}

// fraction reads a number in [0, 1) from the hash in id.
func fraction(id *protocol.ID) float32 {
	return float32(binary.BigEndian.Uint32(id[len(id)-4:])>>8) / (1 << 24)
}

// Load is one look at the feed and the node.
type Load struct {
	// Size is the number of final positions.
	Size uint64
	// Lag is how far the final watermark trails the clock.
	Lag time.Duration
	Strain
}

// Strain is how hard a node is working.
type Strain struct {
	// Queueing is how much of a transaction's wait is spent in the node's own queues.
	Queueing time.Duration
	// Busy is the share of its processors in use.
	Busy float64
	// Room is how many transactions may wait to be final. Zero means any number.
	Room int
	// Listed is how many its lane has ever taken, on a peer's word too. Zero means that
	// it has no lane.
	Listed uint64
}

// Interval is how often Observe must be called.
const Interval = 50 * time.Millisecond

// A frame reaches the operators at different times, so every move of the level
// splits them over some frames. Moves of less than ripple are spread over calming.
const (
	ripple  = 0.15
	calming = 400 * time.Millisecond
)

// forbearance is the share of the offer down to which the door leaves the shedding
// to the advice.
const forbearance = 0.55

// Observe sets the level from the feed's state.
func (c *Controller) Observe(now time.Duration, load Load) {
	c.mu.Lock()
	defer c.mu.Unlock()
	offered := c.scores.roll(now)
	rate := c.governor.step(sample{at: now, admitted: float64(cmp.Or(load.Listed, c.admitted)), own: float64(c.admitted), Load: load}, offered, c.adviser.advice < AccountLimit)
	c.adviser.step(now, c.governor.aim, c.wish < AccountLimit)
	share := min(rate/max(offered, 1), 1+ripple)
	c.share = min(max(c.share+(share-c.share)*(1-decay(Interval, calming)), share*(1-ripple)), share*(1+ripple))
	switch {
	case rate == 0:
		c.wish = 0
	case c.share >= 1 || rate > offered*(1+ripple), c.wish == AccountLimit && c.share > forbearance:
		c.wish = AccountLimit
	default:
		c.wish = min(c.scores.quantile(c.share), AccountLimit)
	}
	if c.level = c.wish; c.agree != nil {
		c.level = c.agree(c.wish)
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

// Advice returns how many transactions a second clients should keep each account to.
func (c *Controller) Advice() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.adviser.advice
}

// Strain returns the recent mean of what Observe was told.
func (c *Controller) Strain() Strain {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.governor.strain
}

// decay returns what is left, after elapsed, of an average over the given period.
func decay(elapsed, period time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / period.Seconds())
}
