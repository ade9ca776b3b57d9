package admit

import (
	"maps"
	"time"
)

// All operators must order what any one admits. An account that sends each of them other transactions would so get
// n times its limit, and a flood does that unasked, since doors stop reading it at different moments.
// So an account that has met its limit is also charged for what the feed has of it beyond what was admitted here.

// maxOverdrawn bounds those accounts. So many at their limit are far more than any network carries, and the level sheds them.
const maxOverdrawn = 1024

// floodRate is what an account that floods keeps while work queues. It leaves most of minRate to others.
const floodRate = minRate / 5

// recall is how long an account stays among them.
const recall = 6 * time.Second

// overdrawn has the accounts that met their limit in the last recall, by their hashes.
type overdrawn map[uint64]*overdraft

type overdraft struct {
	// unordered is the weight that was admitted here, and that the feed has yet to show.
	unordered float32
	refused   time.Duration // when it last was
	// floods says that it has been further over its limit than luck explains. It then has no usual rate, and only a light one once
	// work queues. No grant could steer it: doors stop reading it for seconds, so it comes in lumps, and other lumps to each.
	floods bool
	// held says that work has queued since.
	held bool
	// paid is when a light rate will have covered what it has still sent. Anybody can send repeats, so they have their own.
	paid, repeatsPaid time.Duration
}

// light reports whether a frame keeps an account that floods within a light rate, as its cancels do. If so, it charges for that.
// The frame is given from that account's first claim on.
func (o overdrawn) light(frame []claim, now time.Duration) bool {
	d := o[frame[0].account]
	ration := &d.paid
	if !frame[0].owed {
		ration = &d.repeatsPaid
	}
	paid := max(*ration, now)
	for i := range frame {
		if frame[i].open && o.floods(&frame[i]) {
			paid += time.Duration(frame[i].weight * float32(time.Second/floodRate))
		}
	}
	if paid > now+time.Second {
		return false
	}
	*ration = paid
	return true
}

func (o overdrawn) floods(claim *claim) bool {
	d := o[claim.account]
	return d != nil && d.floods && claim.reserved == 0
}

// refuse takes a claim whose account sends so many times its limit.
func (o overdrawn) refuse(claim *claim, times float32, a *accounts) {
	if o[claim.account] == nil && len(o) < maxOverdrawn {
		o[claim.account] = &overdraft{unordered: claim.tally.admitted * a.sending.perUnit}
	}
	if d := o[claim.account]; d != nil {
		d.refused, d.floods = a.last, d.floods || times > hardLimit
	}
}

func (o overdrawn) admit(claim *claim, limit float32) {
	if d := o[claim.account]; d != nil {
		d.unordered = min(d.unordered+claim.weight, max(limit, claim.reserved)*float32(recall.Seconds())) // the rest has died
	}
}

func (o overdrawn) order(claims []claim, a *accounts) {
	for i := 0; i < len(claims) && len(o) > 0; i++ {
		d := o[claims[i].account]
		if d == nil {
			continue
		}
		if d.unordered -= claims[i].weight; d.unordered < 0 {
			a.refresh(claims[i].account)
			a.find(claims[i].account).admitted -= d.unordered * a.sending.unit
			d.unordered = 0
		}
	}
}

// look forgets the accounts that have kept to their limit, and holds those that flood if work is queued.
func (o overdrawn) look(now time.Duration, queued bool) {
	for _, d := range o {
		d.held = d.held || d.floods && queued
	}
	maps.DeleteFunc(o, func(_ uint64, d *overdraft) bool { return now-d.refused > recall })
}
