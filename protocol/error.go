package protocol

import (
	"errors"
	"fmt"
)

// Code says why a request failed. Its number (on the stream) and its name (in
// JSON) never change. docs/errors.md describes each one.
type Code uint8

// The error codes.
const (
	CodeMalformed          Code = 1
	CodeUnsupportedVersion Code = 2
	CodeTooLarge           Code = 3
	CodeWrongNetwork       Code = 4
	CodeBadSignature       Code = 5
	CodeExpired            Code = 6
	CodeExpiryTooFar       Code = 7
	CodeBusy               Code = 8
	CodeRateLimited        Code = 9
	CodeBehind             Code = 10
	CodeNotFound           Code = 11
	CodePruned             Code = 12
	CodeNotHeld            Code = 13
	CodeLimit              Code = 14
	CodeTimeout            Code = 15
	CodeInternal           Code = 16
	CodeNotEnabled         Code = 17
	CodeNoPass             Code = 18
	CodeOverPass           Code = 19
	CodeOverIssuer         Code = 20

	// LastCode is the highest that this version knows.
	LastCode = CodeOverIssuer
)

var codes = [...]struct {
	name, text   string
	retry, final bool
}{
	CodeMalformed:          {"malformed", "the input cannot be decoded", false, true},
	CodeUnsupportedVersion: {"unsupported_version", "the format version or signature scheme is unknown", false, true},
	CodeTooLarge:           {"too_large", "the input is over a size limit", false, true},
	CodeWrongNetwork:       {"wrong_network", "the transaction was signed for another network", false, true},
	CodeBadSignature:       {"bad_signature", "the signature does not match the account and the transaction", false, true},
	CodeExpired:            {"expired", "the expiry has passed by this node's clock", false, false},
	CodeExpiryTooFar:       {"expiry_too_far", "the expiry is further ahead than the network allows", true, false},
	CodeBusy:               {"busy", "this node is overloaded", true, false},
	CodeRateLimited:        {"rate_limited", "the account is over its rate limit", true, false},
	CodeBehind:             {"behind", "this node is not in step with the network", true, false},
	CodeNotFound:           {"not_found", "this node knows no such final transaction", true, false},
	CodePruned:             {"pruned", "this node no longer keeps that part of the feed", false, false},
	CodeNotHeld:            {"not_held", "this node does not hold that part of the feed yet", true, false},
	CodeLimit:              {"limit", "a limit on connections or watches is reached", true, false},
	CodeTimeout:            {"timeout", "the wait ended before the outcome was known", true, false},
	CodeInternal:           {"internal", "this node failed to answer", true, false},
	CodeNotEnabled:         {"not_enabled", "the network takes no calls until its operators approve new rules with tidewater rules", true, false},
	CodeNoPass:             {"no_pass", "the account has shown no valid pass, and the free part is used up; GET /v1/issuers says where to get one", true, false},
	CodeOverPass:           {"over_pass", "the account is over the calls or bytes of its pass; its issuer can give a larger one: see GET /v1/issuers", true, false},
	CodeOverIssuer:         {"over_issuer", "the passes of this issuer are over their total; the operators can raise it: see GET /v1/issuers", true, false},
}

func (c Code) known() bool { return c > 0 && int(c) < len(codes) }

// String returns the code's stable name, such as "wrong_network".
func (c Code) String() string {
	if !c.known() {
		return fmt.Sprintf("code_%d", uint8(c))
	}
	return codes[c].name
}

// Retry reports whether the same request to the same node may succeed later.
func (c Code) Retry() bool { return c.known() && codes[c].retry }

// Final reports whether every honest node gives this answer to the same bytes,
// now and later. A code that depends on one node's load, clock or history is
// not final: the transaction may still take a position through the others.
func (c Code) Final() bool { return c.known() && codes[c].final }

// OfPasses reports whether the code names a limit of a network with issuers.
func (c Code) OfPasses() bool { return c == CodeNoPass || c == CodeOverPass || c == CodeOverIssuer }

// Sheds reports whether the code says that too much was sent, by this sender or by all.
func (c Code) Sheds() bool { return c == CodeBusy || c == CodeRateLimited || c.OfPasses() }

// Err returns the code as an error with its usual message.
func (c Code) Err() *Error {
	if !c.known() {
		return &Error{Code: c, Message: "unknown error code"}
	}
	return &Error{Code: c, Message: codes[c].text}
}

// MarshalText writes the code's name.
func (c Code) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText reads a code's name. An unknown name gives zero.
func (c *Code) UnmarshalText(text []byte) error {
	*c = 0
	for code := range codes {
		if codes[code].name == string(text) {
			*c = Code(code)
		}
	}
	return nil
}

// Error is a failure with a stable code.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Code.String() + ": " + e.Message }

// Retry reports whether the same request to the same node may succeed later.
func (e *Error) Retry() bool { return e.Code.Retry() }

// Final reports whether every honest node gives the same answer.
func (e *Error) Final() bool { return e.Code.Final() }

// Is makes errors.Is compare codes.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// CodeOf returns the code of the Error that err wraps, or zero.
func CodeOf(err error) Code {
	var coded *Error
	if errors.As(err, &coded) {
		return coded.Code
	}
	return 0
}
