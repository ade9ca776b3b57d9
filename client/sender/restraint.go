package sender

import (
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	// resendCredit is how many transactions may be sent again before the budget has earned them. It is
	// small, so that a stalled network is not sent its whole backlog twice.
	resendCredit = 100
	// watchCredit is the same, at least, for IDs that are asked for again.
	watchCredit = 64
	// A client takes no more calls of format 1 while it has had stalledCalls open, and no receipt, for protocol.MaxLag. All
	// clients replay together after an outage, and many more would expire before their turn.
	stalledCalls = 10_000
)

// restraint keeps a client from adding to an overload: by new calls, by further copies, or by asking further nodes.
//
// In an overload each door gives the connection an allowance, and admits what keeps to it. So all that the client sends
// comes out of one bucket. What it holds back costs the operators nothing.
type restraint struct {
	began  time.Time
	bucket advice.Bucket
	// resends pays for further copies, and watches for asking further nodes for receipts.
	resends, watches advice.Budget
	moved            time.Time // when a receipt last came, or fewer than stalledCalls were open
}

func (r *restraint) allow(rate float32, now time.Time) {
	r.bucket.SetRate(now.Sub(r.began), float64(rate))
}

// allowsCalls charges for calls that are yet to be signed, and reports whether they may be.
func (r *restraint) allowsCalls(calls []protocol.UnsignedCall, urgent bool, now time.Time) bool {
	if r.bucket.Rate() == 0 {
		return true
	}
	var weight float32
	for _, call := range calls {
		weight += advice.WeighCall(len(call.Payload))
	}
	return r.allows(weight, urgent, r.bucket.BurstOf(now.Sub(r.began), calls[0].Key.Public(), float64(weight)), now)
}

// allowsItem is allowsCalls for one that was signed elsewhere.
func (r *restraint) allowsItem(f *Flight, i int, now time.Time) bool {
	if r.bucket.Rate() == 0 {
		return true
	}
	var space [1]advice.Share
	first := f.items[i].shares(space[:0])[0]
	return r.allowsItems(f.items[i:i+1], r.bucket.BurstOf(now.Sub(r.began), first.Account, float64(first.Weight)), now)
}

// allowsItems is allowsCalls for the open ones among some items of a flight.
func (r *restraint) allowsItems(items []item, burst time.Duration, now time.Time) bool {
	if r.bucket.Rate() == 0 {
		return true
	}
	var weight float32
	var space [1]advice.Share
	for i := range items {
		if !items[i].ended {
			for _, share := range items[i].shares(space[:0]) {
				weight += share.Weight
			}
		}
	}
	return r.allows(weight, items[0].flight.urgent(), burst, now)
}

func (r *restraint) allows(weight float32, urgent bool, burst time.Duration, now time.Time) bool {
	if urgent {
		r.bucket.Force(now.Sub(r.began), float64(weight))
		return true
	}
	return r.bucket.Take(now.Sub(r.began), float64(weight), burst)
}

// allowsCopy charges for sending f again. If it is needed, only the allowance applies, and not the budget.
func (r *restraint) allowsCopy(f *Flight, needed bool, now time.Time) bool {
	return (needed || r.resends.Take(now.Sub(r.began), f.calls(), resendCredit)) && r.allowsItems(f.items, advice.ResendBurst, now)
}

// allowsWatch charges for asking one more node for f's receipts. The credit covers all open calls once, as when the source of receipts hangs.
func (r *restraint) allowsWatch(f *Flight, open int, now time.Time) bool {
	return r.watches.Take(now.Sub(r.began), f.open, max(open, watchCredit))
}

// earn notes that calls have got their receipts.
func (r *restraint) earn(calls int, now time.Time) {
	r.moved = now
	r.resends.Earn(calls)
	r.watches.Earn(calls)
}

// stalled reports whether so many open calls are a backlog that does not move.
func (r *restraint) stalled(open int, now time.Time) bool {
	if open < stalledCalls {
		r.moved = now
	}
	return now.Sub(r.moved) > protocol.MaxLag.Duration()
}
