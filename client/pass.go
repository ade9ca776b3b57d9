package client

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater/protocol"
)

const (
	// MaxPasses is how many passes a client carries. Past that it drops the one that it has left unused for longest.
	MaxPasses = 1 << 18
	// maxShown bounds what one connection remembers having shown.
	maxShown = 1 << 16
	// A node that has lost a pass says no_pass, and is then shown it again, at most every showAgain.
	showAgain = time.Second
)

// Carry gives the client passes, which a network with issuers asks for: see docs/passes.md. Each node is shown an
// account's pass just before the first call that needs it. To renew one, carry its successor at any time before it
// expires. The pass that was carried last counts for its account. If any is invalid, none is carried.
func (c *Client) Carry(passes ...protocol.Pass) error {
	held := c.passes.table()
	for _, pass := range passes {
		if known, _ := held.Peek(pass.Account); known != pass {
			if err := pass.Verify(c.genesis.Network()); err != nil {
				return fmt.Errorf("client: %w", err)
			}
		}
	}
	for _, pass := range passes {
		held.Add(pass.Account, pass)
	}
	return nil
}

// Issuers returns those that most of the connected nodes name, or nil if none is connected. The list is empty if
// calls need no passes. It is not signed.
func (c *Client) Issuers() *protocol.Issuers {
	var lists []*protocol.Issuers
	c.mu.Lock()
	for _, l := range c.links {
		if l.connection == nil {
			continue
		}
		if list := l.connection.shown.issuers.Load(); list != nil {
			lists = append(lists, list)
		} else {
			lists = append(lists, new(protocol.Issuers))
		}
	}
	c.mu.Unlock()
	if len(lists) == 0 {
		return nil
	}
	return protocol.MedianIssuers(lists)
}

// carried has a client's passes by their accounts. The zero value has none, and costs nothing.
type carried struct {
	once sync.Once
	held atomic.Pointer[lru.Cache[protocol.PublicKey, protocol.Pass]]
}

func (c *carried) table() *lru.Cache[protocol.PublicKey, protocol.Pass] {
	c.once.Do(func() {
		held, _ := lru.New[protocol.PublicKey, protocol.Pass](MaxPasses) // fails only for a size below one
		c.held.Store(held)
	})
	return c.held.Load()
}

// shown is what one connection's node knows of the client's passes.
type shown struct {
	issuers atomic.Pointer[protocol.Issuers] // nil until it names any
	stale   atomic.Bool                      // it may have forgotten some, or ignored them
	doubted time.Time                        // belongs to the reader
	// passes has part of each one's signature, and belongs to the writer.
	passes map[protocol.PublicKey][8]byte
}

// hear takes each of the node's frames.
func (s *shown) hear(frame protocol.Frame) {
	switch frame := frame.(type) {
	case *protocol.Issuers:
		s.issuers.Store(frame)
		s.stale.Store(true)
	case *protocol.Refusals:
		if slices.ContainsFunc(frame.Items, func(r protocol.Refusal) bool { return r.Code == protocol.CodeNoPass }) && time.Since(s.doubted) > showAgain {
			s.doubted = time.Now()
			s.stale.Store(true)
		}
	}
}

// precede returns frames, after those that show the passes which they need and the node lacks.
func (s *shown) precede(frames [][]byte, c *carried) [][]byte {
	issuers, held := s.issuers.Load(), c.held.Load()
	if issuers == nil || held == nil {
		return frames
	}
	if s.stale.Swap(false) || s.passes == nil || len(s.passes) > maxShown {
		s.passes = map[protocol.PublicKey][8]byte{}
	}
	var shows [][]byte
	show := func(account protocol.PublicKey) {
		if pass, has := held.Get(account); has && s.passes[account] != [8]byte(pass.Signature[:]) && issuers.Names(pass.Issuer) {
			s.passes[account], shows = [8]byte(pass.Signature[:]), append(shows, (&protocol.ShowPass{Pass: pass}).AppendFrame(nil))
		}
	}
	for _, frame := range frames {
		if submit, ok := protocol.PeekBundle(frame); ok {
			for account := range submit.Bundle.Accounts() {
				show(account)
			}
		} else if submit, ok := protocol.PeekSubmit(frame); ok {
			for rest := submit.Txs; len(rest) > 0; {
				var tx protocol.Tx
				tx, rest, _ = protocol.CutTx(rest)
				show(tx.Account())
			}
		}
	}
	if shows == nil {
		return frames
	}
	return append(shows, frames...)
}
