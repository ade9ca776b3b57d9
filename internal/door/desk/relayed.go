package desk

import (
	"sync"
	"sync/atomic"

	"tidewater/protocol"
)

// Once the lane has a refused transaction from a peer, nothing need wait for it. The client's
// Release comes only after the receipt, which in an overload is several times later.

// maxRelayed bounds what is noted between two batches or ticks. The rest is left to the clients.
const maxRelayed = 1 << 15

// relayed has a lock of its own, so that the voting goroutine never waits for a batch to be judged.
type relayed struct {
	wanted atomic.Bool // some refusal stands
	mu     sync.Mutex
	ids    []protocol.ID
}

// Relayed tells the desk that the lane has listed a transaction on a peer's word.
func (d *Desk) Relayed(id protocol.ID) {
	if r := &d.relayed; r.wanted.Load() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.ids) < maxRelayed {
			r.ids = append(r.ids, id)
		}
	}
}

// liftRelayed lifts the marks of the IDs that the lane has relayed. Each line's
// next batch then passes on the freed frames. The caller holds the desk's lock.
func (d *Desk) liftRelayed() {
	d.relayed.mu.Lock()
	ids := d.relayed.ids
	d.relayed.ids = nil
	d.relayed.mu.Unlock()

	d.queues.Lift(ids)
	d.relayed.wanted.Store(d.queues.Bytes() > 0)
}
