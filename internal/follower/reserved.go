package follower

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewater/internal/wait"
	"tidewater/protocol"
)

// reservedInterval is how often an upstream node is asked for its reserved rates. At first that is more often, since it may be starting too.
const reservedInterval = 10 * time.Second

// hearReserved keeps the Book to the reserved rates that at least half of the upstream nodes give. A node's last word stands while it is down.
func (f *follower) hearReserved(ctx context.Context) {
	var mu sync.Mutex
	var group sync.WaitGroup
	lists := map[int]*protocol.Reserved{}
	note := func(upstream int, list *protocol.Reserved) {
		mu.Lock()
		defer mu.Unlock()
		if last := lists[upstream]; len(list.Rates) <= protocol.MaxReserved && (last == nil || !maps.Equal(last.Rates, list.Rates)) {
			lists[upstream] = list
			f.passes.SetReserved(protocol.CommonReserved(slices.Collect(maps.Values(lists)), (len(lists)+1)/2))
		}
	}
	for upstream := range f.client.Status() {
		group.Go(func() {
			for pause := judgeInterval; wait.Sleep(ctx, pause); {
				if len(f.passes.Issuers().List) == 0 { // so they make no difference here
					pause = judgeInterval
					continue
				}
				if list, err := f.client.Reserved(ctx, upstream); err == nil { // the judge reports on nodes that do not answer
					note(upstream, list)
				}
				pause = min(2*pause, reservedInterval)
			}
		})
	}
	group.Wait()
}
