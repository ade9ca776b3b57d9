package gateway

import (
	"sync"
	"time"

	"tidewater/protocol"
)

// Steady returns the network's clock, but never less than any certified time plus 98% of the time since it came.
// The network's clock comes by the same lines as its blocks, so alone it would hide a growing delay.
func Steady(network, certified func() protocol.Stamp) func() protocol.Stamp {
	var mu sync.Mutex
	began, offset := time.Now(), certified()
	return func() protocol.Stamp {
		mu.Lock()
		defer mu.Unlock()
		latest, since := certified(), time.Since(began)
		elapsed := protocol.SpanOf(since - since/50)
		offset = max(offset, latest-elapsed)
		return max(network(), offset+elapsed)
	}
}
