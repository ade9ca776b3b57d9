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

// Periods are not signed, and a relayed word may be waiting for this follower's own.
func TestALiarClosesNoExpiryThatAFollowerWithUpstreamsLeavesOpen(t *testing.T) {
	f := &follower{config: Config{Genesis: doortest.Start(t, nil).Genesis, Upstreams: make([]string, 2)}, words: make([]atomic.Pointer[protocol.Expiries], 2)}
	f.words[0].Store(&protocol.Expiries{Closed: protocol.Periods{}.Add(0, 1000)})
	f.words[1].Store(&protocol.Expiries{Closed: protocol.Periods{}.Add(0, 10), Relayed: true})
	var seen error
	if newJudge(f).vouchedClosed().Has(10) {
		seen = errors.New("the liar is believed, up to the time of the newest certificate")
	}
	knownbug.Always(t, seen)
}
