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
	// ErrNoReceipt ends a transaction that has no receipt Config.Patience after
	// its expiry. If an operator reported it in time it is still ordered once
	// the network recovers, so look it up before signing a replacement. Test for it with errors.Is.
	ErrNoReceipt = sender.ErrNoReceipt
	// ErrOvertaken ends a transaction that has no receipt though a later call of its account
	// has one. It was not sent again, since it could only come after that one. It wraps ErrNoReceipt.
	ErrOvertaken = sender.ErrOvertaken
	// ErrNotSent ends a call at once that the client held back: too many of its calls were open in an overload,
	// its connections were too slow, or the account was over the operators' advice. This call sent nothing, though an
	// earlier one may have sent the same bytes. It is a *RefusedError with the code busy and a Count of zero.
	// The error of a call that expired unsent in an outage wraps both this and ErrNoReceipt.
	// On a Stream it is an outcome: no byte of the call has left, and none will. Test for it with errors.Is.
	ErrNotSent = sender.ErrNotSent

	// ErrNever matches every *NeverError.
	ErrNever = sender.ErrNever
	// ErrUnknown matches every *UnknownError.
	ErrUnknown = sender.ErrUnknown

	errConnecting = errors.New("no answer yet")
)

// RefusedError says that too many operators refused a transaction to expect a receipt. It wraps the
// *protocol.Error that most of them gave. Code is its code, and Count how many refused, which is zero in ErrNotSent.
type RefusedError = sender.RefusedError

// NeverError ends a call that has no position and can get none. Its Proof is verified, and convinces anyone who
// has the genesis. Its Refusal is the operators' reason, if they gave one.
type NeverError = sender.NeverError

// UnknownError says that the wait for a call has ended, and the call has not: it may be ordered, or may yet be.
// Give its ID to Await. It wraps its Cause, such as a context's error or ErrClosed.
type UnknownError = sender.UnknownError

// Final reports whether err, from Submit, Send, Await or an Outcome, proves that those
// bytes will never be ordered. That is so only for a NeverError, and for faults that the client has
// checked for itself.
func Final(err error) bool { return errors.Is(err, ErrNever) || protocol.CodeOf(err).Final() }
