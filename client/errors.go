package client

import (
	"errors"

	"tidewater/client/sender"
	"tidewater/protocol"
)

var (
	// ErrClosed ends whatever is under way when a Client closes. A transaction
	// that was already sent may still be ordered.
	ErrClosed = errors.New("client is closed")
	// ErrFull is Send's answer when Config.MaxPending would be passed, or 1 GiB
	// of transactions. Nothing was sent.
	ErrFull = sender.ErrFull
	// ErrTooLarge is a Stream's answer to calls that do not fit in one bundle. The error
	// gives their size and the limit. It matches ErrNotSent too, but trying again cannot help.
	ErrTooLarge = sender.ErrTooLarge
	// ErrNoReceipt ends a transaction that has no receipt Config.Patience after
	// its expiry. If an operator reported it in time it may still be ordered once
	// the network recovers, so look it up before signing a replacement. Test for it with errors.Is.
	ErrNoReceipt = sender.ErrNoReceipt
	// ErrTooFast ends a format 1 call that would wait too long for the earlier calls of its
	// account: see Send. The error matches ErrNotSent too. Use a Stream to send faster.
	ErrTooFast = sender.ErrTooFast
	// ErrOvertaken ends no call.
	//
	// Deprecated: the client no longer gives up a call because a later one is ordered.
	ErrOvertaken = errors.New("a later call of its account is ordered")
	// ErrNotSent means that the client held a call back: too many calls were open
	// in a stall, the connections were too slow, or the client was over its
	// allowance. Test for it with errors.Is. On a Stream it is final: no
	// byte of the call has left, and none will. In format 1, an earlier Send or
	// Submit may still have sent the same bytes. In an overload it is a *RefusedError
	// with the code busy and a Count of zero. If a call expires unsent in an outage, its
	// error wraps both ErrNotSent and ErrNoReceipt.
	ErrNotSent = sender.ErrNotSent

	// ErrNever matches every *NeverError.
	ErrNever = sender.ErrNever
	// ErrUnknown matches every *UnknownError.
	ErrUnknown = sender.ErrUnknown

	errConnecting = errors.New("no answer yet")
)

// RefusedError says that too many operators refused a transaction to expect a receipt. Without
// Config.EndOnRefusal, it ends a call only if nothing was sent or the expiry is too far to wait for. It wraps the
// *protocol.Error that most of them gave. Code is its code, and Count how many refused, which is zero in ErrNotSent.
type RefusedError = sender.RefusedError

// NeverError ends a call that has no position and can get none. Its Proof is verified, and convinces anyone who
// has the genesis. Its Refusal is the operators' reason, if they gave one.
type NeverError = sender.NeverError

// UnknownError means that the client stopped waiting before it knew a call's
// outcome. The call may have been ordered, or may still be. Pass its ID to
// Await to find out. It wraps its Cause, such as a context's error or
// ErrClosed.
type UnknownError = sender.UnknownError

// Final reports whether err, from Submit, Send, Await or an Outcome, proves that those
// bytes will never be ordered. That is so only for a NeverError, and for faults that the client has
// checked for itself.
func Final(err error) bool { return errors.Is(err, ErrNever) || protocol.CodeOf(err).Final() }
