package follower

import (
	"sync"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol/advice"
)

// Senders who are not steady may put the follower so far ahead of its allowance. Both leave room before its client holds back.
const (
	surplusBurst = advice.CallBurst / 4
	urgentBurst  = advice.CallBurst / 2
)

// ration decides who loses when the follower's door has admitted more than its one allowance upstream covers, as the door's
// leeway and bursts let a flood bring about. The client would hold back whatever came next. The zero value is ready.
type ration struct {
	mu     sync.Mutex
	bucket advice.Bucket
	// urgent has only the urgent bundles. The client sends all of those, and operators admit little more than the allowance of them.
	urgent advice.Bucket
}

// take charges for a frame's items, or reports that they may not go.
func (r *ration) take(now time.Duration, allowance float32, steady bool, items []deskapi.Item) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.urgent.SetRate(now, float64(allowance))
	if r.bucket.SetRate(now, float64(allowance)); allowance == 0 {
		return true
	}
	weight, burst := float32(0), surplusBurst
	for _, item := range items {
		bundle := item.Body.Bundle()
		if bundle == nil {
			weight += advice.Weigh(item.Body.Tx())
		} else if weight += advice.WeighBundle(bundle.Header()); advice.Urgent(item.Expiry()) {
			burst = urgentBurst
		}
	}
	if !steady && !r.bucket.Take(now, float64(weight), burst) || burst == urgentBurst && !r.urgent.Take(now, float64(weight), advice.ResendBurst) {
		return false
	}
	if steady {
		r.bucket.Force(now, float64(weight))
	}
	return true
}
