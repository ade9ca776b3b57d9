package sender

import (
	"cmp"
	"sync/atomic"

	"tidewater/protocol"
)

// maxShown bounds what one connection remembers having shown, and maxLacked the accounts that wait to be shown again.
const maxShown, maxLacked = 1 << 16, 1 << 10

// Holding names an account's passes from one issuer, of which each replaces the last.
type Holding struct{ Issuer, Account protocol.PublicKey }

// Shown is what one connection's node knows of the client's passes. One goroutine may call Hear while another calls Precede.
type Shown struct {
	issuers  atomic.Pointer[protocol.Issuers] // nil until it names any
	stale    atomic.Bool                      // it has changed its issuers
	informed atomic.Bool                      // it has been ready
	// passes has part of each one's signature, and belongs to Precede.
	passes map[Holding][8]byte
}

// Issuers returns those that the node names.
func (s *Shown) Issuers() *protocol.Issuers { return cmp.Or(s.issuers.Load(), new(protocol.Issuers)) }

// Informed reports whether the node has been ready. Before that it may not have heard of any issuer.
func (s *Shown) Informed() bool { return s.informed.Load() }

// Hear takes each of the node's frames.
func (s *Shown) Hear(frame protocol.Frame) {
	switch frame := frame.(type) {
	case *protocol.Issuers:
		s.issuers.Store(frame)
		s.stale.Store(true)
	case *protocol.Head:
		if frame.Ready {
			s.informed.Store(true)
		}
	}
}

// noteLacked is for an item that a node has refused for want of a pass. It may have dropped one that it was shown.
func (l *link) noteLacked(it *item) {
	for _, share := range it.shares(nil) {
		if len(l.lacked) < maxLacked && (len(l.lacked) == 0 || l.lacked[len(l.lacked)-1] != share.Account) {
			l.lacked = append(l.lacked, share.Account)
		}
	}
}

// Precede returns a load's frames, after those that show the passes which they need and the node lacks.
func (s *Shown) Precede(w *Load, passOf func(Holding) (protocol.Pass, bool)) [][]byte {
	issuers, frames := s.issuers.Load(), w.Frames
	if issuers == nil {
		return frames
	}
	if s.stale.Swap(false) || s.passes == nil || len(s.passes) > maxShown {
		s.passes = map[Holding][8]byte{}
	}
	for _, account := range w.lacked {
		for _, issuer := range issuers.List {
			delete(s.passes, Holding{issuer.Key, account})
		}
	}
	var shows [][]byte
	show := func(account protocol.PublicKey) {
		for _, issuer := range issuers.List {
			holding := Holding{issuer.Key, account}
			if pass, has := passOf(holding); has && s.passes[holding] != [8]byte(pass.Signature[:]) {
				s.passes[holding], shows = [8]byte(pass.Signature[:]), append(shows, (&protocol.ShowPass{Pass: pass}).AppendFrame(nil))
			}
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
