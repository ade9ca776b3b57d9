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

// recall is how long an account stays among them.
const recall = 6 * time.Second

// overdrawn has the accounts that met their limit in the last recall, by their hashes.
type overdrawn map[uint64]*overdraft

type overdraft struct {
	// unordered is the weight that was admitted here, and that the feed has yet to show.
	unordered float32
	refused   time.Duration // when it last was
}

func (o overdrawn) refuse(claim *claim, a *accounts) {
	if o[claim.account] == nil && len(o) < maxOverdrawn {
		o[claim.account] = &overdraft{unordered: claim.tally.admitted * a.sending.perUnit}
	}
	if d := o[claim.account]; d != nil {
		d.refused = a.last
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

func (o overdrawn) forget(now time.Duration) {
	maps.DeleteFunc(o, func(_ uint64, d *overdraft) bool { return now-d.refused > recall })
}
