package socket

import (
	"errors"
	"net"
	"net/netip"
	"sync"
)

// table counts connections by their source, and chooses who makes room. Nobody is
// turned away or closed while there is room, however many share an address.
type table struct {
	maxConns, maxStreams, room int

	mu      sync.Mutex
	callers census[*transport]
	streams census[*Conn]
	// held counts the streams that have a socket, with those that are opening or ending.
	held    int
	stopped bool
}

// addCaller returns the caller to close in exchange, if any: the one that has been
// still for longest, at the source that has most. So a newcomer is always heard.
func (t *table) addCaller(c *transport) (victim *transport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fit := max(t.room-t.held, t.room/callersShare) / callerWeight
	if t.callers.size > 0 && t.callers.size >= min(maxCallers, t.maxConns-t.held, fit) {
		victim = t.callers.heaviest().Front().Value.(*transport)
	}
	c.caller.place = t.callers.add(c.address, c)
	return victim
}

// touch notes that a caller has begun or ended a request.
func (t *table) touch(c *transport) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.caller != nil && c.caller.place != nil {
		t.callers.at(c.address).MoveToBack(c.caller.place)
	}
}

// moveCaller counts a caller against another address. Only the goroutine that serves it may do so.
func (t *table) moveCaller(c *transport, address netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.caller.place != nil {
		t.callers.remove(c.address, c.caller.place)
		c.caller.place = t.callers.add(address, c)
	}
	c.address = address
}

// removeCaller returns nil if c is a stream, or has been removed already.
func (t *table) removeCaller(c *transport) *caller {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.removeLocked(c)
}

func (t *table) removeLocked(c *transport) *caller {
	if c.caller == nil || c.caller.place == nil {
		return nil
	}
	t.callers.remove(c.address, c.caller.place)
	c.caller.place = nil
	c.caller.cancel()
	return c.caller
}

// release takes a caller's socket for a stream. It returns nil if that has been closed.
func (t *table) release(c *transport) net.Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	removed := t.removeLocked(c)
	if removed == nil {
		return nil
	}
	c.caller, t.held = nil, t.held+1
	return removed.socket
}

// closing undoes release.
func (t *table) closing() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held--
}

// reserve reports whether a stream from address is welcome, and if so adds one to opening.
func (t *table) reserve(address netip.Addr, opening *sync.WaitGroup) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	crowded := t.held > (t.maxStreams+t.maxConns)/2 // with streams on their way in or out
	if t.stopped || crowded || t.streams.size >= t.maxStreams && t.streams.count(address)+1 >= t.streams.most() {
		return false
	}
	opening.Add(1)
	return true
}

var errEvicted = errors.New("the server is full, and this address has the most streams")

// addStream returns the stream to close in exchange, if any: the newest, at the
// source that has most.
func (t *table) addStream(c *Conn) (victim *Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.ended.Load() {
		return nil
	}
	c.place = t.streams.add(c.address, c)
	if t.streams.size <= t.maxStreams {
		return nil
	}
	victim = t.streams.heaviest().Back().Value.(*Conn)
	t.streams.remove(victim.address, victim.place)
	victim.place = nil
	return victim
}

func (t *table) removeStream(c *Conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.place != nil {
		t.streams.remove(c.address, c.place)
		c.place = nil
	}
}

func (t *table) listStreams(into []*Conn) []*Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.streams.appendAll(into)
}

func (t *table) listCallers() []*transport {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.callers.appendAll(nil)
}

// stop refuses further streams.
func (t *table) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopped = true
}

func (t *table) count() (streams, callers int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.streams.size, t.callers.size
}
