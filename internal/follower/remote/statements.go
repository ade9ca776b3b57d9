package remote

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/coder/websocket"

	"tidewater/protocol"
)

// Statements asks 2f nodes at once for their statements of never, and gives found those that are valid.
// It takes up to protocol.MaxFrameItems IDs. Whoever then lacks a proof asks again.
func (n *Nodes) Statements(ctx context.Context, ids []protocol.ID, found func(*protocol.NeverProof)) {
	var asking sync.WaitGroup
	defer asking.Wait()
	urls := n.inTurn()
	for _, node := range urls[:min(len(urls), 2*n.genesis.F())] {
		asking.Go(func() { n.statementsOf(ctx, node, ids, found) })
	}
}

// statementsOf asks for each ID once, on a stream of its own. So the node has no cause to ask others in turn.
func (n *Nodes) statementsOf(ctx context.Context, node string, ids []protocol.ID, found func(*protocol.NeverProof)) {
	url := strings.TrimSuffix(node, "/") + protocol.StreamPath + "?" + protocol.QuietParameter + "=1&" + protocol.NeverParameter + "=1"
	socket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: &n.web}) //nolint:bodyclose // The library closes the body.
	if err != nil {
		return
	}
	defer socket.CloseNow() //nolint:errcheck // Nothing more is wanted of it.
	socket.SetReadLimit(protocol.MaxServerFrame)
	wanted := map[protocol.ID]bool{}
	for _, id := range ids {
		wanted[id] = true
	}
	err = socket.Write(ctx, websocket.MessageBinary, (&protocol.Watch{IDs: slices.Collect(maps.Keys(wanted))}).AppendFrame(nil))
	for message := []byte(nil); err == nil && len(wanted) > 0; {
		_, message, err = socket.Read(ctx)
		frame, _ := new(protocol.StreamDecoder).Decode(message) // a statement needs no earlier frame
		never, ok := frame.(*protocol.Never)
		if !ok {
			continue
		}
		before := len(wanted)
		for _, id := range never.IDs {
			delete(wanted, id)
		}
		if len(wanted) != before-len(never.IDs) || never.Verify(n.genesis) != nil {
			return
		}
		found(&protocol.NeverProof{Statements: []*protocol.Never{never}})
	}
}
