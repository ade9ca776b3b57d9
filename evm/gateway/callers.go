package gateway

import (
	"context"
	"errors"
	"net/netip"
	"sync"
)

const (
	// roomBytes bounds what requests, answers and pending transactions hold.
	roomBytes = 1 << 30
	// A request or a pending transaction is charged baseBytes, and its own bytes once for each of their copies.
	baseBytes, copiesKept = 16 << 10, 4
	// turnsOfCaller is how many of one address's requests and checks run at once.
	turnsOfCaller = 8
)

var (
	errNoRoom = errors.New("the gateway has no more room for this address; try again later")
	errBusy   = errors.New("the gateway is too busy; try again later")
)

// callers shares a gateway among addresses. None may hold more bytes than it leaves free.
type callers struct {
	mu       sync.Mutex
	bytes    int
	bySource map[netip.Addr]*caller
}

// caller is an address that holds some room.
type caller struct {
	bytes int
	// An eth_call waits for the EVM in a line of its own, so that it holds up no other request.
	turns, simulations chan struct{}
}

type sourceKey struct{}

func sourceOf(ctx context.Context) netip.Addr {
	source, _ := ctx.Value(sourceKey{}).(netip.Addr)
	return source
}

// claim is the room that one request or pending transaction holds.
type claim struct {
	callers *callers
	source  netip.Addr
	caller  *caller // nil until it has grown
	bytes   int
}

func (c *callers) claim(ctx context.Context, bytes int) (*claim, error) {
	held := &claim{callers: c, source: sourceOf(ctx)}
	return held, held.grow(bytes)
}

// reclaim is for what was given room before a restart, and so cannot be refused.
func (c *callers) reclaim(bytes int) *claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := &claim{callers: c}
	held.take(bytes)
	return held
}

func (h *claim) grow(bytes int) error {
	c := h.callers
	c.mu.Lock()
	defer c.mu.Unlock()
	owned := bytes
	if own := c.bySource[h.source]; own != nil {
		owned += own.bytes
	}
	if owned > roomBytes-c.bytes-bytes {
		return errNoRoom
	}
	h.take(bytes)
	return nil
}

// take needs the callers' lock.
func (h *claim) take(bytes int) {
	c := h.callers
	own := c.bySource[h.source]
	if own == nil {
		own = &caller{turns: make(chan struct{}, turnsOfCaller), simulations: make(chan struct{}, turnsOfCaller)}
	}
	h.caller, c.bySource[h.source] = own, own
	h.bytes, own.bytes, c.bytes = h.bytes+bytes, own.bytes+bytes, c.bytes+bytes
}

func (h *claim) release() {
	c := h.callers
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.caller.bytes, c.bytes = h.caller.bytes-h.bytes, c.bytes-h.bytes; h.caller.bytes == 0 {
		delete(c.bySource, h.source)
	}
}

// inTurn runs work in one of the caller's turns. So one address is never more than a few places ahead of another.
func (h *claim) inTurn(ctx context.Context, work func() error) error {
	return inLine(ctx, h.caller.turns, work)
}

func inLine(ctx context.Context, line chan struct{}, work func() error) error {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	select {
	case line <- struct{}{}:
		defer func() { <-line }()
		return work()
	case <-ctx.Done():
		return errBusy
	}
}

// rest gives up the turn that inTurn gave, until resume.
func (h *claim) rest() (resume func()) {
	turns := h.caller.turns
	<-turns
	return func() { turns <- struct{}{} }
}
