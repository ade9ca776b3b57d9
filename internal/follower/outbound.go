package follower

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/net/budget"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

const (
	// maxOutboundBytes bounds what has been sent upstream and has no outcome. A call counts for at
	// least outboundCallBytes, so the client's own limits, which go by no sender, are never reached.
	maxOutboundBytes  = 240 << 20
	outboundCallBytes = 256
	// outboundOverhead is about what a frame takes besides its bodies.
	outboundOverhead = 1 << 10
	// rememberedRefs is how many units are known again if they are repeated.
	rememberedRefs = 1 << 16
)

// repeatRate counts calls. It is under half of what an
// upstream door allows a connection, since all of a follower's clients would wait while that was in debt.
var repeatRate = budget.Rate{PerSecond: 50_000, Burst: 200_000}

// As at a door, a frame costs as much as repeatFrameCost calls, and repeatBulkBytes of bulk as much as one.
const (
	repeatFrameCost = 10
	repeatBulkBytes = 32
)

// outbound shares the way upstream among senders. A bundle can wait there for all its lifetime. The zero value is ready.
type outbound struct {
	memory int64 // of the process: see tune.TableSize

	mu        sync.Mutex
	bytes     int
	bySource  map[*desk.Source]int
	byAddress map[uint32]int
	sent      *lru.Cache[protocol.Ref, struct{}]
	repeats   budget.Meter
}

// take charges a source for a frame's items until end is called, or reports that they may not go.
func (o *outbound) take(now time.Duration, source *desk.Source, items []deskapi.Item) (end func(), taken bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sent == nil {
		o.bySource, o.byAddress = map[*desk.Source]int{}, map[uint32]int{}
		o.sent, _ = lru.New[protocol.Ref, struct{}](rememberedRefs) // fails only for a size below one
	}
	bytes, repeated := outboundOverhead, 0
	for _, item := range items {
		if bytes += max(len(item.Body), item.Body.Calls()*outboundCallBytes); o.sent.Contains(item.Ref) {
			repeated += item.Body.Calls() + deskapi.Bulk(item.Body.Calls(), len(item.Body))/repeatBulkBytes
		}
	}
	if !o.hasRoom(source, bytes) || repeated > 0 && !o.repeats.Take(repeatRate, now, repeatFrameCost+repeated) {
		return nil, false
	}
	for _, item := range items {
		o.sent.Add(item.Ref, struct{}{})
	}
	o.charge(source, bytes)
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.charge(source, -bytes)
	}, true
}

// hasRoom lets a connection have half as much as is free, and an address as much. Beyond
// that only the address's light connections go on, and they too leave room for other addresses.
func (o *outbound) hasRoom(source *desk.Source, bytes int) bool {
	free, own, shared := tune.TableSize(maxOutboundBytes, o.memory)-o.bytes-bytes, o.bySource[source]+bytes, o.byAddress[source.Address]+bytes
	return own <= free/2 && shared <= free || own <= free/512 && shared <= 8*free
}

func (o *outbound) charge(source *desk.Source, bytes int) {
	o.bytes += bytes
	addTo(o.bySource, source, bytes)
	addTo(o.byAddress, source.Address, bytes)
}

func addTo[K comparable](sums map[K]int, key K, more int) {
	if sums[key] += more; sums[key] == 0 {
		delete(sums, key)
	}
}
