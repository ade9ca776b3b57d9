package pass

import (
	"math"
	"slices"
	"time"

	"tidewater/protocol"
)

// The feed does not say which pass a call came under, and an operator may know only another pass of its account. So a debt
// stands only until a pass turns up that could have paid, and the operator asks its peers for one.

// maxDoubted is how many accounts' doubts are sure to be kept, with up to maxDoubts for each, at 32 bytes a doubt.
const maxDoubted, maxDoubts = 1 << 12, 16

// usage is what the feed has gained since a time.
type usage struct {
	since        time.Duration
	calls, bytes float64
}

func usageOf(calls int, body protocol.Unit) usage {
	return usage{calls: float64(calls), bytes: float64(len(body)*calls) / float64(body.Calls())}
}

func (u usage) cost(quota protocol.Quota) time.Duration { return quota.Cost(u.calls, u.bytes) }

func (u usage) plus(times float64, more usage) usage {
	return usage{u.since, max(u.calls+times*more.calls, 0), max(u.bytes+times*more.bytes, 0)}
}

// doubt is what a pass owes for bundles that another account has signed too.
type doubt struct {
	debtor *holder
	usage
}

// Ordered takes the units that the feed has gained, and the agreed time of the last. A follower
// ignores them, since it cannot ask for passes, and the operators judge what it sends on.
func (b *Book) Ordered(at protocol.Stamp, units []protocol.Unit) {
	const locked = 256 // units at a time, so that nobody waits long
	if !b.Enforced() || b.config.Carry != nil {
		return
	}
	for part := range slices.Chunk(units, locked) {
		b.mu.Lock()
		for _, body := range part {
			b.feed(at.Duration(), body)
		}
		b.mu.Unlock()
	}
}

// feed charges a unit's passes.
func (b *Book) feed(at time.Duration, body protocol.Unit) {
	if b.findCharges(body, at); len(b.charges) == 0 {
		return
	}
	from := at - lumps - b.stall
	passHasRoom := func(c *charge, calls int) bool {
		return c.holder.fedBy(from, costOf(c.holder.quota, c.calls+calls, body)) <= at
	}
	left := b.divide(body, func(c *charge, calls int) bool {
		return passHasRoom(c, calls) && (c.issuer == nil || c.issuer.fedBy(from, c.issuer.due+costOf(c.issuer.Total, calls, body)) <= at)
	})
	if left > 0 {
		if _, ref := body.Names(b.config.Network); b.taken.has(freed(b.hash(ref))) {
			return
		}
		b.askAll(body)
		left = b.divide(body, passHasRoom)
	}
	for c := range b.payers() {
		c.pay(from, at, usageOf(c.calls, body))
	}
	if left > 0 {
		b.indebt(from, at, usageOf(left, body), body)
	}
}

// pay charges a pass and its issuer. The issuer's other holders would suffer for a wrong guess, so
// it pays for a debt only as fast as the pass's own quota does, and never owes for long.
func (c *charge) pay(from, at time.Duration, u usage) {
	h := c.holder
	if h.spend(from, u); c.issuer == nil {
		return
	}
	paid, part := min(h.fed, at), 1.0
	if cost := u.cost(h.quota); cost > 0 {
		part = max(float64(paid-max(h.billed, h.used.since))/float64(cost), 0)
	}
	h.billed = paid
	c.issuer.fed = min(c.issuer.fedBy(from, usage{}.plus(part, u).cost(c.issuer.Total)), at+lumps)
}

// spend charges a pass for what the feed has gained. What its quota left unused before from is forfeit.
func (h *holder) spend(from time.Duration, u usage) {
	if h.fed < from {
		h.used = usage{since: from}
	}
	h.fed, h.used = h.fedBy(from, u.cost(h.quota)), h.used.plus(1, u)
}

// indebt makes what none of b.charges has room for a debt of the one that can repay it soonest.
func (b *Book) indebt(from, at time.Duration, debt usage, body protocol.Unit) {
	debtor, soonest := b.charges[0], time.Duration(math.MaxInt64)
	for _, c := range b.charges {
		if repaid := c.holder.fedBy(from, debt.cost(c.holder.quota)); repaid < soonest {
			debtor, soonest = c, repaid
		}
	}
	debtor.pay(from, at, debt)
	debt.since = debtor.holder.used.since
	for _, account := range accountsOf(body) {
		if account != debtor.account {
			b.noteDoubt(b.hash(account), doubt{debtor.holder, debt})
		}
	}
}

func (b *Book) noteDoubt(account uint64, d doubt) {
	doubts := b.doubts.get(account)
	if doubts == nil {
		doubts = b.doubts.put(account, new([]doubt))
	}
	*doubts = slices.DeleteFunc(*doubts, func(old doubt) bool { return !old.stands(b.now) })
	if i := slices.IndexFunc(*doubts, func(old doubt) bool { return old.debtor == d.debtor }); i >= 0 {
		(*doubts)[i].usage = (*doubts)[i].plus(1, d.usage)
	} else if len(*doubts) < maxDoubts {
		*doubts = append(*doubts, d)
	}
}

// stands reports whether its debtor still owes for it.
func (d doubt) stands(now time.Duration) bool {
	return d.debtor.used.since == d.since && d.debtor.fed > now
}

// reassign has an account's new pass take over the debts of its other passes, and those of bundles that it has signed.
func (b *Book) reassign(account uint64, h *holder) {
	relieve := func(other *holder) {
		if other != nil && other != h && other.fed > b.now {
			owed := float64(other.fed-b.now) / float64(other.fed-min(other.used.since, b.now))
			h.assume(b.now, doubt{other, usage{since: other.used.since}.plus(owed, other.used)})
		}
	}
	relieve(b.reserved[account])
	for _, book := range b.books {
		relieve(book.holders.get(account))
	}
	if doubts := b.doubts.get(account); doubts != nil {
		for _, d := range *doubts {
			h.assume(b.now, d)
		}
		*doubts = nil
	}
}

// assume takes over a debt, if this pass repays it sooner, and before it expires.
func (h *holder) assume(now time.Duration, d doubt) {
	other := d.debtor
	if repaid := h.fedBy(d.since, d.cost(h.quota)); d.stands(now) && repaid < other.fed && repaid <= h.expiry.Duration() {
		h.spend(d.since, d.usage)
		h.billed = min(h.fed, now) // or the past would fall on its issuer all at once
		other.used = other.used.plus(-1, d.usage)
		other.fed = other.used.since + other.used.cost(other.quota)
	}
}
