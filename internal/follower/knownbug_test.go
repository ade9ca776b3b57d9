package follower

import (
	"errors"
	"testing"

	"github.com/coder/websocket"

	"tidewater/internal/door/doortest"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestAReaderThatKnowsNoBundlesIsToldWhyItsFeedEnds(t *testing.T) {
	network := doortest.Start(t, nil)
	network.SealUnits(numbered(t, network, 0, 2))
	socket, _, err := websocket.Dial(t.Context(), network.URL()+protocol.StreamPath+"?quiet=1&ordered=1", nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = socket.CloseNow() }()
	err = socket.Write(t.Context(), websocket.MessageBinary, new(protocol.Follow).AppendFrame(nil))
	var seen error
	for message := []byte{0}; err == nil && protocol.FrameKind(message[0]) != protocol.KindError; _, message, err = socket.Read(t.Context()) {
		if protocol.FrameKind(message[0]) == protocol.KindBundlePage {
			seen = errors.New("a stream of 5c5849b gets a page that it cannot decode, and no error")
			break
		}
	}
	knownbug.Always(t, seen)
}

// Nobody answers for an ID whose time the operators have pruned.
func TestLookupsOfPrunedIDsDelayNoOtherProofOfTheirAddress(t *testing.T) {
	var seen error
	if waitsBehindPruned(t, 30*protocol.Second) {
		seen = errors.New("an old ID that operators still keep waits until those time out")
	}
	knownbug.Always(t, seen)
}
