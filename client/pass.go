package client

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/client/sender"
	"tidewater/protocol"
)

// MaxPasses is how many passes a client carries. Past that it drops the one that it has left unused for longest.
const MaxPasses = 1 << 18

// Carry gives the client passes, which a network with issuers asks for: see docs/passes.md. Each node is shown an
// account's pass just before the first call that needs it. To renew one, carry its successor at any time before it
// expires. The pass that expires last counts for its account and issuer. If any is invalid, none is carried.
func (c *Client) Carry(passes ...protocol.Pass) error {
	held := c.passes.table()
	for _, pass := range passes {
		if known, _ := held.Peek(holdingOf(pass)); known != pass {
			if err := pass.Verify(c.genesis.Network()); err != nil {
				return fmt.Errorf("client: %w", err)
			}
		}
	}
	for _, pass := range passes {
		if known, _ := held.Get(holdingOf(pass)); known.Expiry <= pass.Expiry {
			held.Add(holdingOf(pass), pass)
		}
	}
	return nil
}

func holdingOf(pass protocol.Pass) sender.Holding {
	return sender.Holding{Issuer: pass.Issuer, Account: pass.Account}
}

// Issuers returns those that at least half of the nodes name. It counts each connected node once that has been ready, and
// returns nil if there is none. The list is empty if calls need no passes. If half name none, passes are worth carrying
// but the free part has no bound, so one node of two can neither void passes nor demand them. It is not signed.
func (c *Client) Issuers() *protocol.Issuers {
	var lists []*protocol.Issuers
	c.mu.Lock()
	c.sender.Refresh(time.Now())
	for _, l := range c.links {
		if l.connection != nil && l.connection.shown.Informed() {
			lists = append(lists, l.connection.shown.Issuers())
		}
	}
	c.mu.Unlock()
	if len(lists) == 0 {
		return nil
	}
	nodes, common := len(lists), protocol.CommonIssuers(lists, (len(lists)+1)/2)
	closed := slices.DeleteFunc(lists, func(list *protocol.Issuers) bool { return len(list.List) == 0 })
	if len(common.List) > 0 && 2*len(closed) <= nodes {
		common.Free = protocol.Quota{Calls: math.MaxUint32, Bytes: math.MaxUint32}
	}
	return common
}

// Reserved returns the reserved rates that one node applies. They are not signed.
func (c *Client) Reserved(ctx context.Context, node int) (*protocol.Reserved, error) {
	if node < 0 || node >= len(c.links) {
		return nil, fmt.Errorf("there is no node %d", node)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	list := new(protocol.Reserved)
	if err := c.links[node].get(ctx, protocol.ReservedPath, list); err != nil {
		return nil, err
	}
	return list, nil
}

// carried has a client's passes. The zero value has none, and costs nothing.
type carried struct {
	once sync.Once
	held atomic.Pointer[lru.Cache[sender.Holding, protocol.Pass]]
}

func (c *carried) table() *lru.Cache[sender.Holding, protocol.Pass] {
	c.once.Do(func() {
		held, _ := lru.New[sender.Holding, protocol.Pass](MaxPasses) // fails only for a size below one
		c.held.Store(held)
	})
	return c.held.Load()
}

// precede is sender.Shown.Precede.
func (c *carried) precede(w *sender.Load, shown *sender.Shown) [][]byte {
	if held := c.held.Load(); held != nil {
		return shown.Precede(w, held.Get)
	}
	return w.Frames
}
