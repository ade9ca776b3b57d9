package sender

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/protocol"
)

// Package client says what each of these proves.
var (
	ErrFull            = errors.New("too many transactions await an outcome")
	ErrTooLarge        = errors.New("the calls do not fit in one bundle")
	ErrNoReceipt error = protocol.Errorf(protocol.CodeTimeout, "no receipt came in time; the transaction may still be ordered")
	ErrTooFast         = errors.New("format 1 sends an account's next call only once the last has an outcome, and this one would wait too long; use a Stream, or set Unordered")
	ErrNotSent   error = &RefusedError{Code: protocol.CodeBusy}
)

var errTooFast = NotSent(ErrTooFast)

// ErrUnasked ends a transaction whose receipt was not asked for, and that was not refused.
var ErrUnasked = errors.New("no receipt was asked for")

// ErrNever and ErrUnknown match every NeverError and UnknownError.
var (
	ErrNever   = errors.New("it was not ordered, and never will be")
	ErrUnknown = errors.New("the outcome is not known yet")
)

// NeverError ends a call that has no position and can get none.
type NeverError struct {
	// Proof is verified. For a call on a Stream, its ID is the bundle's.
	Proof *protocol.NeverProof
	// Refusal is the reason that f+1 operators gave, or zero.
	Refusal protocol.Code
}

func (e *NeverError) Error() string {
	if e.Refusal != 0 {
		return fmt.Sprintf("%v: %v", ErrNever, e.Refusal.Err())
	}
	return fmt.Sprintf("%v: it expired first", ErrNever)
}

// Is matches ErrNever.
func (e *NeverError) Is(target error) bool { return target == ErrNever }

// Unwrap makes protocol.CodeOf see the refusal, or else CodeExpired.
func (e *NeverError) Unwrap() error { return cmp.Or(e.Refusal, protocol.CodeExpired).Err() }

// UnknownError means that the client stopped waiting before it knew a call's
// outcome. The call may have been ordered, or may still be.
type UnknownError struct {
	// ID is the call's, by which to ask later.
	ID    protocol.ID
	Cause error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("%v, so ask for %v later: %v", ErrUnknown, e.ID, e.Cause)
}

// Is matches ErrUnknown.
func (e *UnknownError) Is(target error) bool { return target == ErrUnknown }

func (e *UnknownError) Unwrap() error { return e.Cause }

// notSentError is ErrNotSent with its reason.
type notSentError struct{ reason error }

// NotSent returns an error that matches both ErrNotSent and reason.
func NotSent(reason error) error { return notSentError{reason} }

func (e notSentError) Error() string        { return "not sent: " + e.reason.Error() }
func (e notSentError) Is(target error) bool { return target == ErrNotSent }
func (e notSentError) Unwrap() error        { return e.reason }

// RefusedError says that too many operators refused a transaction to expect a
// receipt. It wraps the *protocol.Error that most of them gave.
type RefusedError struct {
	Code protocol.Code
	// Count is how many nodes refused. It is zero in ErrNotSent.
	Count int

	skew time.Duration // by which the clock that Sign goes by is ahead of the nodes'
}

func (e *RefusedError) Error() string {
	if e.Count == 0 {
		return fmt.Sprintf("not sent: %v: the network is overloaded or stalled; try again later", e.Code)
	}
	if AboutTheClock(e.Code) && e.skew.Abs() > MaxSkew {
		return fmt.Sprintf("refused by %d of the nodes: %v (this machine's clock is off by %v from theirs)", e.Count, e.Code.Err(), e.skew.Round(time.Second))
	}
	return fmt.Sprintf("refused by %d of the nodes: %v (not final: it is ordered if any operator admitted it)", e.Count, e.Code.Err())
}

// Unwrap makes protocol.CodeOf and errors.Is see the code.
func (e *RefusedError) Unwrap() error { return e.Code.Err() }

// Commonest returns the code that most nodes gave, ignoring zero.
func Commonest(codes []protocol.Code) protocol.Code {
	if len(codes) > 0 && slices.Min(codes) == slices.Max(codes) {
		return codes[0] // as for each transaction in an overload
	}
	var counts [256]uint8
	var best protocol.Code
	for _, code := range codes {
		if code != 0 {
			if counts[code]++; counts[code] > counts[best] {
				best = code
			}
		}
	}
	return best
}
