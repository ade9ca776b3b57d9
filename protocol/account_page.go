package protocol

import "time"

const (
	// CallsPath is where a follower searches for an account's calls, and proves no absence: see SelectionPath.
	CallsPath = "/v1/calls"
	// MaxAccountCalls bounds the calls of an AccountPage.
	MaxAccountCalls = 64
	// AccountWait is how long a follower waits for an account's next call before it sends an empty page.
	AccountWait = 10 * time.Second
)

// AccountPage is one account's calls in a part of the feed, with their receipts.
type AccountPage struct {
	Calls []Found `json:"calls"`
	// Next is the position at which to go on.
	Next uint64 `json:"next"`
}
