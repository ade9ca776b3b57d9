// Package gateway serves clients: the binary WebSocket stream and the HTTP calls.
//
// It reads the feed from an archive and hands transactions to a Backend, which
// is an operator or a follower. A connection holds only cursors and positions,
// never a queue of pages, so a slow client costs a fixed amount of memory and
// holds nobody else up. limits.go states every limit.
package gateway

import (
	"sync"
	"time"

	"tidewater/internal/admit"
	"tidewater/protocol"
)

// NoPosition stands for an ID that has no position.
const NoPosition = ^uint64(0)

// Backend is the node behind a gateway. Its methods are called from many
// goroutines, once or twice for every frame, and must not block for long.
type Backend interface {
	// Receive takes the stamp of a frame that has just been read. The gateway
	// calls the ticket's Done exactly once, without waiting for I/O in between.
	Receive() Ticket
	// State describes the node now.
	State() State
	// Positions sets positions[i] to the position of ids[i], or to NoPosition.
	// It must know every unexpired ID that the archive holds. It may also give
	// positions that are not final yet: the gateway checks against the archive.
	Positions(ids []protocol.ID, positions []uint64)
}

// Worker is a Backend that orders transactions itself.
type Worker interface {
	// Strain is called by one goroutine, every admit.Interval.
	Strain() admit.Strain
}

// Ticket holds a frame's place in the order of arrival.
type Ticket interface {
	// Stamp returns the time of arrival, by which expiries are judged.
	Stamp() protocol.Stamp
	// Done hands over what the frame held, which may be nothing. Its Txs are only
	// lent for the call. The backend may keep the bodies, and must not change them.
	Done(Submission)
}

// State is what a gateway needs to know of its node.
type State struct {
	// Clock is the node's time.
	Clock protocol.Stamp
	// Behind is empty while the node is in step with the network. Otherwise it
	// says why not; readiness then fails and transactions are refused.
	Behind string
	// Lag is how far the final watermark trails Clock.
	Lag time.Duration
	// ArchiveLag is the same for what the archive serves, which follows later. It
	// is zero for a node whose Behind covers that.
	ArchiveLag time.Duration
}

// Submission is the well-formed transactions of one frame, in the client's order.
type Submission struct {
	Source *Source
	// Forward is set when the client did not send them to the other operators.
	Forward bool
	Txs     []Item

	box     *inbox
	metrics *metrics
}

// Refuse tells the client, later on, of admitted transactions that could not be
// passed on. It does not block, and any goroutine may call it.
func (s Submission) Refuse(refusals []protocol.Refusal) {
	if s.box != nil {
		s.metrics.countRefusals(refusals)
		s.box.post(mail{refusals: refusals})
	}
}

// Item is one transaction with its names.
type Item struct {
	Body protocol.Tx
	ID   protocol.ID
	Ref  protocol.Ref
	// Admit is false if it is final or expired, or was refused for load or because
	// the node is behind. The node may hold the body a moment, in case a peer lists it.
	Admit bool
	// Verified is set if the gateway has checked the signature.
	Verified bool
}

// Source is one client connection. All HTTP calls share one Source, whose
// transactions are always verified.
type Source struct {
	drop       func(*protocol.Error)
	attach     sync.Once
	attachment any
}

// Attachment returns the backend's own state for s, which the first call makes.
// It is safe for concurrent use.
func (s *Source) Attachment(create func() any) any {
	s.attach.Do(func() { s.attachment = create() })
	return s.attachment
}

// Drop tells the client that it sent a badly signed transaction and closes the
// connection. It does not block, and any goroutine may call it, more than once.
func (s *Source) Drop(reason string) {
	if s.drop != nil {
		s.drop(&protocol.Error{Code: protocol.CodeBadSignature, Message: reason})
	}
}
