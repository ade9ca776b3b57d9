package replica

import (
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// A caller that is told "accepted" leaves, and no later refusal can reach it. So it is told only once
// 2f+1 lanes list its transaction in time. Then f+1 honest operators have the body on their disks, and
// promise 4 applies. The own lane is not counted, since its report may not be durable yet.

// maxConfirmations bounds the callers that wait, in 2 MiB. Further ones are confirmed by their
// receipts, as are those whose transactions the other lanes list within longer frames.
const maxConfirmations = 1 << 16

// confirmation is a caller that waits for lanes to list a run of one transaction.
type confirmation struct {
	run    *pool.Run
	client Client
	until  protocol.Stamp
}

func (oc *outcomes) awaitListers(a *Arrival, run *pool.Run) {
	if a.admitted(0) && len(oc.confirmations) < maxConfirmations {
		run.Watch()
		oc.confirmations = append(oc.confirmations, confirmation{run, a.client, oc.now.Clock + maxLag})
	}
}

func (oc *outcomes) confirmListed() {
	oc.confirmations = slices.DeleteFunc(oc.confirmations, func(c confirmation) bool {
		listed := oc.widelyListed(c.run)
		if listed {
			c.client.Confirm()
		}
		return listed || oc.now.Clock > c.until
	})
}

// widelyListed reports whether 2f+1 other lanes list a run of one transaction, and have not passed its expiry.
func (oc *outcomes) widelyListed(run *pool.Run) bool {
	needed := 2*oc.Genesis.F() + 1
	if run.Listers.Len() < needed {
		return false
	}
	for l := range run.Listers.All() {
		if latest := oc.lanes.Latest(l); latest != nil && latest.Frontier <= run.Txs[0].Expiry() {
			needed--
		}
	}
	return needed <= 0
}
