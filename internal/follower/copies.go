package follower

import (
	"sync"

	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

// maxWaiting bounds the copies that wait for another's outcome. The client's MaxPending bounds the rest.
const maxWaiting = 1 << 20

// route is what becomes of a copy of a transaction.
type route int

// Upstreams may be followers that send a transaction back. So a copy that comes while one is on its
// way goes to all of them, which gets it out of any ring, and further ones wait for that one's outcome.
const (
	toNearest route = iota
	toAll
	waits
	noRoom
)

// copies knows who awaits each copy that is on its way, and who pays for it. The zero value is ready.
type copies struct {
	outbound outbound
	ration   ration

	mu      sync.Mutex
	senders map[routed][]*desk.Client
	waiting int
}

// routed names a copy by its bytes, since another signature may fare differently.
type routed struct {
	ref   protocol.Ref
	route route
}

// add takes a copy, and returns its route.
func (c *copies) add(ref protocol.Ref, sender *desk.Client) route {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.senders == nil {
		c.senders = map[routed][]*desk.Client{}
	}
	if key := (routed{ref, toAll}); c.senders[key] != nil {
		if c.waiting == maxWaiting {
			return noRoom
		}
		c.senders[key], c.waiting = append(c.senders[key], sender), c.waiting+1
		return waits
	}
	key := routed{ref, toNearest}
	if c.senders[key] != nil {
		key.route = toAll
	}
	c.senders[key] = []*desk.Client{sender}
	return key.route
}

// end forgets a copy that has its outcome, and returns who else awaited that.
func (c *copies) end(key routed) []*desk.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	senders := c.senders[key]
	if senders == nil {
		return nil
	}
	delete(c.senders, key)
	c.waiting -= len(senders) - 1
	return senders[1:]
}
