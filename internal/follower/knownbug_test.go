package follower

import (
	"errors"
	"testing"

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
