package desk

import (
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// NoPosition stands for an ID that has no position.
const NoPosition = ^uint64(0)

// Backend is the node behind a desk. Its methods are called from many goroutines,
// once or twice for every batch, and must not block for long.
type Backend interface {
	// State describes the node now.
	State() State
	// Positions sets positions[i] to the position of ids[i], or to NoPosition.
	// It must know every unexpired ID that the archive holds. It may also give
	// positions that are not final yet: the desk checks against the archive.
	Positions(ids []protocol.ID, positions []uint64)
	// Draft takes the judged frames of one batch, which are only lent. It may keep
	// the bodies and Refused, and must not change them. A backend that has no lane deals with
	// the frames at once, and returns nil.
	Draft(frames []Frame) Draft
}

// Draft is a batch's frames, ready to be listed.
type Draft interface {
	// List is called by Desk.Take, once for each frame, in the order of the stamps.
	List(frame int, stamp protocol.Stamp)
	// TurnAway is called in place of List for a frame that came too late for its place. The backend
	// refuses what was admitted of it, unless it has listed that on a peer's word.
	TurnAway(frame int, stamp protocol.Stamp)
}

// Worker is a Backend that orders transactions itself.
type Worker interface {
	// Strain is called by one goroutine, every admit.Interval.
	Strain() admit.Strain
}

// State is what a desk needs to know of its node.
type State struct {
	// Clock is the node's time.
	Clock protocol.Stamp
	// Behind is empty while the node is in step with the network. Otherwise it
	// says why not; readiness then fails and transactions are refused.
	Behind string
	// NeedlessUntil is the time until which doors refuse frames unchecked, since the node is to take a checkpoint that covers them.
	NeedlessUntil protocol.Stamp
	// PeersAdmit says that other operators are likely to admit whatever the node's doors would refuse for being late. It would have to fetch that.
	PeersAdmit bool
	// Advice and Allowance are what a follower hears from upstream. They are zero if there is none.
	Advice, Allowance float32
	// Lag is how far the final watermark trails Clock.
	Lag time.Duration
	// ArchiveLag is the same for what the archive serves, which follows later. It
	// is zero for a node whose Behind covers that.
	ArchiveLag time.Duration
	// Excused is the part of those lags that a long tick accounts for. It is zero unless the node knows that it is current.
	Excused time.Duration
	// Final, unless zero, is a time up to which the archive has all that is final. A follower
	// gives it in place of the lags, since its archive is sent no empty blocks.
	Final protocol.Stamp
	// Lingering is nil at a follower, and if nothing can be pending past its expiry, as in tests.
	Lingering *Lingering
	// Notary is nil but at an operator.
	Notary Notary
	// Horizon is that of the last block which the archive has been given, or zero. An ID that expires
	// below it has a position in that block or an earlier one, or never will. In format 1 that
	// holds from Crossover on, and Lingering speaks of the rest. A follower gives the last that it has proved.
	Horizon   protocol.Stamp
	Crossover ledger.Crossover
}

// lag is how long a client waits for what is final.
func (s State) lag() time.Duration { return max(s.Lag, s.ArchiveLag) }

// Frame is the well-signed transactions of one client frame, in the client's order.
type Frame struct {
	Client *Client
	Source *Source
	// Forward is set when the client did not send them to the other operators.
	Forward bool
	// Confirm asks for Client.Confirm once the frame's one transaction is sure to be ordered.
	// A backend that cannot tell, as a follower cannot, leaves the caller to get its receipt.
	Confirm bool
	// Steady is admit.Frame's.
	Steady bool
	Items  []deskapi.Item
	// Refused, unless nil, marks those that are final or expired, or were refused for load
	// or because the node is behind. The node may hold them a moment, in case a peer lists them.
	Refused []bool
	// Reprieve is nil but for a cancel. A backend that would refuse it for load calls that once, and takes it on true.
	Reprieve func() bool
}

// Admitted reports whether the frame's i-th transaction was.
func (f *Frame) Admitted(i int) bool { return f.Refused == nil || !f.Refused[i] }

// Source is one client connection. All the HTTP calls at a door share one.
type Source struct {
	// Address stands for where it comes from.
	Address uint32
	// Attachment is the backend's own, and only Draft may use it.
	Attachment any
}
