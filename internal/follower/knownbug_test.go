package follower

import (
	"errors"
	"testing"

	"github.com/coder/websocket"

	"tidewater/internal/door/desk"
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
	q, trader := newInquiries(), &asker{address: 1, done: func([]desk.Fate) {}}
	pruned := make([]protocol.ID, maxInquiries/2)
	for i := range pruned {
		pruned[i] = protocol.ID{1, byte(i >> 8), byte(i)}
	}
	q.enter(pruned, trader, 0)
	var seen error
	if fresh, _ := q.enter([]protocol.ID{{2}}, trader, 0); len(fresh)+len(q.refresh()) == 0 {
		seen = errors.New("a live ID waits until those time out")
	}
	knownbug.Always(t, seen)
}
