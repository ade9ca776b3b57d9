package sender

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/protocol"
)

const (
	// maxShown bounds what one connection remembers having shown.
	maxShown = 1 << 16
	// A node that has lost a pass says no_pass, and is then shown it again, at most every showAgain.
	showAgain = time.Second
)

// Shown is what one connection's node knows of the client's passes. One goroutine may call Hear while another calls Precede.
type Shown struct {
	issuers atomic.Pointer[protocol.Issuers] // nil until it names any
	stale   atomic.Bool                      // it may have forgotten some, or ignored them
	doubted time.Time                        // belongs to Hear
	// passes has part of each one's signature, and belongs to Precede.
	passes map[protocol.PublicKey][8]byte
}

// Issuers returns those that the node names.
func (s *Shown) Issuers() *protocol.Issuers { return cmp.Or(s.issuers.Load(), new(protocol.Issuers)) }

// Hear takes each of the node's frames.
func (s *Shown) Hear(frame protocol.Frame) {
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

// Precede returns frames, after those that show the passes which they need and the node lacks.
func (s *Shown) Precede(frames [][]byte, passOf func(protocol.PublicKey) (protocol.Pass, bool)) [][]byte {
	issuers := s.issuers.Load()
	if issuers == nil {
		return frames
	}
	if s.stale.Swap(false) || s.passes == nil || len(s.passes) > maxShown {
		s.passes = map[protocol.PublicKey][8]byte{}
	}
	var shows [][]byte
	show := func(account protocol.PublicKey) {
		if pass, has := passOf(account); has && s.passes[account] != [8]byte(pass.Signature[:]) && issuers.Names(pass.Issuer) {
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
