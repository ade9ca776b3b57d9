package admit

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	// hardLimit is how far past its limit an account can get by luck, or in one instant.
	hardLimit = 1.25
	// A connection draws lots once it sends overGrant times its grant. No Meter lets that through, but a door of release 0.6.0 has none.
	overGrant = 2.5
	// An urgent bundle of up to urgentCalls has that many times the chance.
	urgentCalls = 16
	// backloggedWait is what a frame is taken to have waited, if its socket had a backlog.
	backloggedWait = 250 * time.Millisecond
)

// Frame is one client frame of a batch.
type Frame struct {
	From *Connection
	// End is where its items end.
	End int
	// Age is how long it was at its door.
	Age time.Duration
	// Backlogged is deskapi.Backlogged.
	Backlogged bool
	// Forwarded says that its client has not sent it to the other nodes.
	Forwarded bool
	// Steady is set by Judge, if its connection is light or keeps to its accounts' own rates.
	Steady bool
}

// Judge sets the code of each well-signed item to zero, or to one that sheds.
// It skips those that have a code already.
func (c *Controller) Judge(now time.Duration, items []deskapi.Item, frames []Frame, codes []protocol.Code) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(frames) > 0 { // rates go by when frames were read, since waits differ between operators
		c.accounts.advance(now - frames[len(frames)/2].Age)
	}
	claims, refs := c.claims[:0], c.refs[:0]
	for i := range items {
		from := len(claims)
		claims, refs = c.appendClaims(claims, items[i].Body), append(refs, c.hasher.hash((*[32]byte)(&items[i].Ref)))
		for at := from; at < len(claims); at++ {
			claims[at].item, claims[at].open, claims[at].cover = int32(i), codes[i] == 0, float32(unlimited)
		}
	}
	c.claims, c.refs = claims, refs
	c.noteClaims(items)
	if c.config.Passes.Enforced() {
		c.config.Passes.SetSalt(c.salt)
	}
	start := 0
	for i := range frames {
		f, count := &frames[i], 0
		for count < len(claims) && int(claims[count].item) < f.End {
			count++
		}
		if count > 0 {
			c.charge(items, claims[:count], codes, f)
			c.judgeFrame(&items[start], claims[:count], codes, f, now)
		}
		start, claims = f.End, claims[count:]
	}
}

// noteClaims brings the batch's accounts up to date, and finds its repeats.
func (c *Controller) noteClaims(items []deskapi.Item) {
	var warmed uint32
	for i := range c.claims { // a loop of nothing but loads, so that many cache misses overlap
		warmed += c.repeats.line(c.refs[c.claims[i].item])[0] + c.accounts.bucket(c.claims[i].account).sendingEpoch
	}
	c.warmed = warmed
	var owed bool
	for i := range c.claims {
		claim := &c.claims[i]
		if !claim.open {
			continue
		}
		if i == 0 || claim.item != c.claims[i-1].item {
			owed = c.repeats.add(c.refs[claim.item], items[claim.item].Expiry())
		}
		c.accounts.refresh(claim.account)
		claim.owed = owed
	}
}

// judgeFrame keeps a frame whole if it can, since all later work is done once a frame. It draws one lot, which is the same
// at every operator. Rates count all that is offered, admitted or not, so that operators do not drift apart.
func (c *Controller) judgeFrame(first *deskapi.Item, claims []claim, codes []protocol.Code, f *Frame, now time.Duration) {
	lot := float32(-1)
	loses := func(chance float32) bool {
		if chance < 1 && lot < 0 {
			lot = draw(c.salt, &first.ID)
		}
		return lot >= chance
	}
	var offer offer
	var weighed, light bool // see overdrawn.light
	sending := &c.accounts.sending
	for i := range claims {
		claim := &claims[i]
		if !claim.open {
			continue
		}
		if claim.tally = c.accounts.find(claim.account); claim.owed {
			claim.tally.offered += claim.weight * sending.unit
		}
		rate, limit := max(claim.tally.offered*sending.perUnit, claim.weight), max(c.accountLimit, claim.reserved)
		usual := c.accounts.usual(claim.tally)
		switch {
		case claim.cover < float32(unlimited): // its pass is its limit
		case rate > limit && loses(limit/rate) || claim.tally.admitted*sending.perUnit > hardLimit*limit:
			codes[claim.item], usual = protocol.CodeRateLimited, 0
			c.overdrawn.refuse(claim, rate/limit, c.accounts)
		case c.overdrawn.floods(claim):
			if usual = 0; !weighed && c.overdrawn[claim.account].held {
				weighed, light = true, c.overdrawn.light(claims[i:], c.accounts.last)
			}
			if weighed && !light {
				codes[claim.item] = protocol.CodeRateLimited
			}
		}
		offer.add(claim, rate, usual, codes[claim.item] == 0)
	}
	if offer.weight == 0 {
		return
	}
	waited := f.Age
	if f.Backlogged {
		waited = max(waited, backloggedWait)
	}
	c.checked, c.waited = c.checked+float64(offer.within), c.waited+float64(offer.within)*waited.Seconds()
	if f.From.route = direct; f.Forwarded {
		f.From.route = forwarded
	}
	urgent := first.Body.Bundle() != nil && advice.Urgent(first.Expiry())
	busy := loses(c.chance(f.From, offer, urgent)) || c.shut || !c.bulk.take(now, offer.long)
	f.Steady = f.From.rate <= max(f.From.reserved+f.From.usual+f.From.passed, lightRate)
	for i := range claims {
		switch claim := &claims[i]; {
		case codes[claim.item] != 0:
		case busy:
			codes[claim.item] = protocol.CodeBusy
		case claim.owed:
			claim.tally.admitted += claim.weight * sending.unit
			c.overdrawn.admit(claim, c.accountLimit)
		}
	}
}

// offer sums the claims of a frame.
type offer struct {
	// within is the part of weight that keeps to its accounts' limits, and long the part of that in long calls.
	weight, within, long float32
	// These are the weights, each times its account's rate of that kind over the rate that the account offers.
	usual, reserved, passed float32
}

// add gives a repeat no part in its account's rates, or a flood could pad its frames with a maker's calls.
func (o *offer) add(claim *claim, rate, usual float32, within bool) {
	if o.weight += claim.weight; within {
		o.within += claim.weight
	}
	if within && claim.long {
		o.long += claim.weight
	}
	if claim.owed {
		usual = max(usual, claim.reserved)
		if covered := max(claim.cover*rate, claim.reserved); covered < float32(unlimited) {
			usual = min(usual, covered)
			o.passed += claim.weight * (covered - usual) / rate
		}
		o.usual, o.reserved = o.usual+claim.weight*(usual-claim.reserved)/rate, o.reserved+claim.weight*claim.reserved/rate
	}
}

// chance counts a frame against its connection, and returns the chance that it is admitted.
//
// A connection has as much of an account's rates as it has of the account's calls. So more connections gain nothing.
func (c *Controller) chance(from *Connection, o offer, urgent bool) float32 {
	if from.fade(c.accounts.last); from.rate == 0 {
		from.began = from.at
	}
	from.rate += o.weight
	from.usual += o.usual - from.usual*o.weight/from.rate
	from.reserved += o.reserved - from.reserved*o.weight/from.rate
	from.passed += o.passed - from.passed*o.weight/from.rate
	c.demand.note(from)

	level, rate, weight := c.levelOf(from), float64(from.rate), float64(o.within)
	reserved := min(float64(from.reserved)/rate, 1)
	usual := min(float64(from.usual)/rate, 1-reserved)
	passing := float64(from.passed) / rate
	passed := min(passing, 1-reserved-usual)
	lots, loan, lent := 1/max(rate, lightRate), float64(o.weight), 0.0
	if urgent {
		loan += urgentLoan
	}
	favoured := urgent && o.weight <= urgentCalls
	if favoured {
		lots *= urgentCalls
	}
	if from.busy != nil && from.grant > 0 {
		chance := (overGrant*max(from.grant, from.granted) + loan) / rate
		if from.metered += weight / from.grant; from.metered <= borrowing || weight == 0 {
			from.sent += weight
			return float32(max(chance, level.allows(from)*lots))
		}
		lent = min(chance, c.loans.ask(c.accounts.last, weight, c.budget))
	}
	if from.busy != nil && (!favoured || !level.Sheds()) {
		from.sent += weight
	} else { // a favoured lot can win far more than its connection's allowance, so the level must count it as a lot
		sent := &c.demand.sent[from.route]
		sent.reserved, sent.usual, sent.rest = sent.reserved+weight*reserved, sent.usual+weight*usual, sent.rest+weight*(1-reserved-usual-passed)
		sent.passed, sent.passing = sent.passed+weight*passed, sent.passing+weight*passing
		sent.lots += weight * (1 - reserved - level.Usual*usual - min(level.Passed*passing, passed)) * lots
	}
	return float32(max(lent, reserved+level.Usual*usual+level.Passed*passing+level.Share*lots))
}

// draw returns a frame's lot, in [0, 1).
func draw(salt uint64, first *protocol.ID) float32 {
	var input [8 + len(first)]byte
	binary.BigEndian.PutUint64(input[:], salt)
	copy(input[8:], first[:])
	sum := sha256.Sum256(input[:])
	return float32(binary.BigEndian.Uint32(sum[:])>>8) / (1 << 24)
}
