package catchup

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// A joiner takes a checkpoint that retired keys could have forged only if f+1 peers offer it. Liars can see to it that
// each certificate reaches one honest operator. So in a halt they pass those on, and offer the checkpoints that they fit.

// maxUncertified is how many checkpoints in a row may become final without a certificate of their own.
const maxUncertified = 8

// uncertified is a final checkpoint, later than the last that was given to Offer.
type uncertified struct {
	data   []byte
	commit func() protocol.Commit // with no view, or zero if data cannot be read
}

// Hold keeps a final checkpoint that lacks a certificate, in case Certify brings one. Its bytes must not change.
func (s *Service) Hold(checkpoint []byte) {
	held := uncertified{checkpoint, sync.OnceValue(func() protocol.Commit {
		c, err := ledger.DecodeCheckpoint(checkpoint)
		if err != nil {
			return protocol.Commit{}
		}
		return protocol.Commit{Block: c.Block.Hash(), Result: c.Result()}
	})}
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	if slices.ContainsFunc(s.server.uncertified, func(u uncertified) bool { return bytes.Equal(u.data, checkpoint) }) {
		return // a node that restores its own checkpoint gives it again
	}
	if len(s.server.uncertified) == maxUncertified {
		s.server.uncertified = slices.Delete(s.server.uncertified, 0, 1)
	}
	s.server.uncertified = append(s.server.uncertified, held)
}

// Doubted returns the certificate of the newest checkpoint on offer if retired keys could have forged it, and otherwise nil.
func (s *Service) Doubted() *protocol.Certificate {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	if kept := s.server.kept; len(kept) > 0 && kept[len(kept)-1].certificate.Forgeable(s.config.Genesis) {
		return kept[len(kept)-1].certificate
	}
	return nil
}

// Certify takes what a peer's Doubted returned, and offers the checkpoint if it is held. It fails only for false votes.
func (s *Service) Certify(now time.Duration, certificate *protocol.Certificate) error {
	if !certificate.Result.HasCheckpoint() || !certificate.Forgeable(s.config.Genesis) {
		return nil
	}
	s.server.mu.Lock()
	all := slices.Clone(s.server.uncertified)
	s.server.mu.Unlock()
	for _, held := range all {
		if held.commit() != (protocol.Commit{Block: certificate.Block, Result: certificate.Result}) {
			continue
		}
		if err := certificate.Verify(s.config.Genesis); err != nil {
			return err
		}
		s.server.offer(now, certificate, held.data)
	}
	return nil
}
