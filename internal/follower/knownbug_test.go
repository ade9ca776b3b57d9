package follower

import (
	"errors"
	"sync/atomic"
	"testing"

	"tidewater/internal/door/doortest"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// Nobody answers for an ID whose time the operators have pruned.
func TestLookupsOfPrunedIDsDelayNoOtherProofOfTheirAddress(t *testing.T) {
	var seen error
	if waitsBehindPruned(t, 30*protocol.Second) {
		seen = errors.New("an old ID that operators still keep waits until those time out")
	}
	knownbug.Always(t, seen)
}

// A follower of 0.7.0 gives no drafts, and so passes for an operator. If it reads only from this one, each waits for the other.
func TestAnOldFollowerThatReadsOnlyFromThisOneKeepsNoExpiryOpen(t *testing.T) {
	f := &follower{config: Config{Genesis: doortest.Start(t, nil).Genesis, Upstreams: make([]string, 2)}, words: make([]atomic.Pointer[protocol.Expiries], 2)}
	f.words[0].Store(&protocol.Expiries{Closed: protocol.Periods{}.Add(0, 10)})
	var closed protocol.Periods
	for range protocol.ExpiryDrafts + 2 {
		f.words[1].Store(&protocol.Expiries{Closed: closed})
		closed, _ = newJudge(f).vouchedClosed()
	}
	var seen error
	if !closed.Has(5) {
		seen = errors.New("it never closes what the operator has")
	}
	knownbug.Always(t, seen)
}
