// Package deskapi holds the values that pass between a door and its desk, which are
// the same in one process as across a link.
//
// A session begins when the two are joined, and ends when either goes. Within it
// nothing is lost or reordered. Nothing outlives it: the door closes its streams,
// and the desk forgets them. HTTP calls other than submissions do not pass here:
// the door gives them to an http.Handler.
package deskapi

import (
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// Desk is a desk as one door sees it.
type Desk interface {
	// Hand passes on a batch. Calls do not overlap, and may block briefly. The
	// batch is only lent, and so are its bodies unless it is Owned.
	Hand(*Batch)
}

// Door is a door as its desk sees it.
type Door interface {
	// Deliver passes on a delivery. Calls may overlap, and never wait for a client.
	// The delivery is only lent, but the door may keep its frames, which nobody changes.
	Deliver(*Delivery)
	// Renew acknowledges a batch. Calls do not overlap, and a link passes on only the last before each write.
	Renew(Lease)
	// Backlog returns the bytes delivered that are still on their way to the door.
	Backlog() int
}

// Stream names one client's stream, or one HTTP submission. A door never uses a name twice.
type Stream uint64

const (
	// MaxHold is the most that a door can hold the lane behind the clock. A frame that the lane has passed is refused.
	MaxHold = time.Second
	// MaxTrail is the same once the door has been silent for MaxHold. A door that is well stays within it.
	MaxTrail = 100 * time.Millisecond
)

// Limits of one batch, and of one delivery.
const (
	// MaxEvents, MaxItems and MaxIDs bound a batch's lists, and MaxBodyBytes its bodies together.
	MaxEvents    = 1 << 13
	MaxItems     = 1 << 13
	MaxIDs       = 1 << 13
	MaxBodyBytes = 4 << 20
	// MaxSends bounds a delivery's sends, and MaxFrameBytes its frames together.
	MaxSends      = 1 << 15
	MaxFrameBytes = 8 << 20
	// MaxWaiting bounds State.Waiting.
	MaxWaiting = 1 << 20
	// MaxGrants bounds State.Grants.
	MaxGrants = 1 << 14
)

// Batch is what a door has read and checked. One with no events only tells of
// the time. One stream's frames come in order; those of different streams may not.
type Batch struct {
	// Sent is the door's stopwatch as the batch left. It never falls, and only its
	// differences mean anything: they tell the desk which batches were held up on the way.
	Sent time.Duration
	// Pending is the age at Sent of the oldest frame that the door has read and not
	// yet handed over, or zero if there is none.
	Pending time.Duration
	// Lapsed says that makers cannot count on the door: it is stopping, or has no lease. It may be only the door that cannot hear.
	Lapsed bool
	// Full says that since the last batch the door has had no room for a cancel, which may be waiting to come again.
	Full bool
	// Private says that the door serves only some accounts, beside doors for the rest. The core's end of a link sets it.
	Private bool
	// Owned says that each item's body is an allocation of its own, which the desk may keep. It does not cross a link.
	Owned  bool
	Events []Event
	// Items are the transactions of the Submit events, and IDs those of the Watch, Decline and Release events, in turn.
	Items []Item
	IDs   []protocol.ID
	// Passes are verified, and count from the first event on. There are at most MaxEvents.
	Passes []protocol.Pass
}

// Kind says what an Event is.
type Kind uint8

// The kinds of event.
const (
	// Submit takes the next Count of Items. A bundle is the only one of its event.
	Submit Kind = iota + 1
	// Watch takes the next Count of IDs.
	Watch
	// Decline takes the next Count of IDs: those of a frame that the door has left unchecked. They may be forged.
	Decline
	// Release takes the next Count of IDs. Only a door of release 0.6.0 sends it, and the desk ignores it.
	Release
	// Follow asks for the feed from position From. A core of 0.6.0 ignores its Strand.
	Follow
	// Drained answers one Send with Mark set.
	Drained
	// Closed is the last event of a stream that has sent any frame, but for a late Drained.
	Closed
)

// Flags qualify a client's frame.
type Flags uint16

// The flags of an event.
const (
	// Receipts and Forward are the client's own.
	Receipts Flags = 1 << iota
	Forward
	// Confirm, on a frame of one transaction, asks for a Send with NoFrame once
	// ordering no longer depends on this node, or after a refusal. The receipt
	// may come first. An expired transaction, and any at a follower, gets only
	// its receipt or refusal.
	Confirm
	// ByBlock asks that no page of a Follow join several blocks under one certificate.
	ByBlock
	// A door of release 0.6.0 may set these two, and the desk ignores them.
	_
	_
	// Backlogged is on a Submit whose socket has not been emptied for MaxTrail, so that more is offered than is read.
	Backlogged
	// Never is on every frame of a stream with protocol.NeverParameter.
	Never
	// Settled is the same for protocol.SettledParameter.
	Settled
	// A door of release 0.6.0 may set this one too.
	_
	// Excess is on a Submit that is past its allowance. The desk refuses it, and the node holds it in case a peer has admitted it.
	// A desk of release 0.6.0 grants nothing, and so never sees it.
	Excess
)

// Event is a client's frame, or news of its stream.
type Event struct {
	Stream Stream
	// Age is how long before Batch.Sent the frame was read.
	Age   time.Duration
	From  uint64
	Count uint32
	// Address stands for the client's network address, so that its streams share a budget.
	Address uint32
	Strand  protocol.Strand
	Kind    Kind
	Flags   Flags
}

// Item is a well-formed and well-signed unit, with its names.
type Item struct {
	Body protocol.Unit
	ID   protocol.ID
	Ref  protocol.Ref
}

// Expiry goes by the body's format, since a format 1 expiry can have the format bit.
func (i *Item) Expiry() protocol.Stamp {
	if i.Body.Bundle() != nil {
		return i.ID.UnitExpiry()
	}
	return i.ID.Expiry()
}

// Delivery is what a desk has for a door. Any part may be empty.
type Delivery struct {
	// Frames are whole encoded frames of the stream. Many sends may share one.
	Frames [][]byte
	// Sends are carried out in order. Neighbours for one stream make one write.
	Sends  []Send
	Credit Credit
	State  *State
	// Undecided is the number of the session's first Submit event, counted from 1, that the backend has yet to take or
	// refuse. All refusals of earlier ones have been delivered. The first delivery has 1, and zero says nothing.
	Undecided uint64
}

// NoFrame stands for none of Delivery.Frames.
const NoFrame = -1

// Send gives one frame to one stream. The door ignores it if the stream has gone.
type Send struct {
	Stream Stream
	// Frame is an index into Delivery.Frames, or NoFrame.
	Frame int32
	// Certificate is the index of the Certificate frame that Frame rests on, or
	// NoFrame. The door writes it first, unless it is the stream's certificate already.
	Certificate int32
	// Wasted is the Bulk of what Frame refuses as over an account's limit, or all the bytes that an urgent bundle weighs if
	// it has nothing to cancel. No account pays for that, so the stream does.
	Wasted uint32
	// Mark asks for a Drained event once the client has taken all up to here.
	Mark bool
	// Close ends the stream after Frame, which is an Error.
	Close bool
}

// Bulk returns how many more bytes some transactions have than those of a trader would.
func Bulk(count, bytes int) int { return max(bytes-count*2*advice.UnitBytes, 0) }

// Credit is how many calls and bytes a door may have submitted since the session began. It only
// grows, so the door keeps the most that it has seen. A door that has any left of
// both may hand over one more frame, whatever its size.
type Credit struct{ Items, Bytes uint64 }

// State is the node's heartbeat. The desk sends one when a session begins, every
// protocol.Heartbeat after that, and when the feed grows.
type State struct {
	Head protocol.Head
	// Advice is protocol.Advice's rate.
	Advice float32
	// Doors are the client URLs of the operator's live doors, if it has several. Doors may share one.
	Doors []string
	// Moved is protocol.Moved's epoch, or zero.
	Moved uint64
	// Issuers are those in force, or nil if there are none. Nobody changes them.
	Issuers *protocol.Issuers
	// NeedlessUntil is the time by Head.Clock until which the node has no use for frames: see desk.State.
	NeedlessUntil protocol.Stamp
	// PeersAdmit is desk.State's.
	PeersAdmit bool
	// Unheard is how long it is since the desk's end of a link has heard from the door. The link sets it.
	Unheard time.Duration
	// Beat is set on the regular ones, and Waiting then lists this door's streams
	// that await a receipt or follow the feed.
	Beat    bool
	Waiting []Stream
	// Granting says that Grants replaces this door's last list. A stream that it leaves out has no limit. Nobody changes it.
	Granting bool
	Grants   []Grant
}

// Grant is one stream's allowance in an overload, or while it sends more than its passes cover.
type Grant struct {
	Stream Stream
	// Rate is protocol.Allowance's, and above zero.
	Rate float32
	// Limit is the code of the limit on passes that it has met, or zero.
	Limit protocol.Code
}
