package protocol

import (
	"errors"
	"fmt"
	"time"
)

const (
	// CallsPath is where a follower serves the feed filtered by account. SelectionPath also proves absence.
	CallsPath = "/v1/calls"
	// MaxAccountCalls bounds the calls of an AccountPage.
	MaxAccountCalls = 64
	// AccountWait is how long a follower waits for an account's next call before it sends an empty page.
	AccountWait = 10 * time.Second
)

// AccountPage is one account's calls in a part of the feed. Each call is proven.
// Only a Selection proves that the follower left none out.
type AccountPage struct {
	Calls []Found `json:"calls"`
	// Next is the position at which to go on.
	Next uint64 `json:"next"`
}

// VerifyProofs checks that the calls are account's, at rising positions in [from, Next), and that
// each path leads to its certificate. The caller must also verify the certificates.
func (p *AccountPage) VerifyProofs(network Hash, account PublicKey, from uint64) error {
	if len(p.Calls) > MaxAccountCalls || p.Next < from {
		return errors.New("the page has too many calls, or ends before it starts")
	}
	for _, found := range p.Calls {
		if err := found.VerifyBody(network); err != nil {
			return err
		}
		position := found.Receipt.Entry.Position
		if found.Body().Account != account || position < from || position >= p.Next {
			return fmt.Errorf("the call at position %d is another account's, or out of order", position)
		}
		if err := found.Receipt.VerifyProof(); err != nil {
			return err
		}
		from = position + 1
	}
	return nil
}
