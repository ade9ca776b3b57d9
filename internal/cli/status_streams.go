package cli

import (
	"context"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// noStream is the state of an operator that says that it serves, but to which no client can open a stream.
const noStream = "no-stream"

// checkStreams connects as a trader would, since a proxy may pass plain calls and no WebSocket.
func checkStreams(ctx context.Context, g *protocol.Genesis, rows []operatorStatus, timeout time.Duration) error {
	session, err := client.New(client.Config{Genesis: g})
	if err != nil {
		return err
	}
	defer session.Close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for i := range rows {
		row := &rows[i]
		if row.State == "down" || row.State == "behind" {
			continue
		}
		node := session.Status()[i]
		for ; node.Connecting() && ctx.Err() == nil; node = session.Status()[i] {
			time.Sleep(2 * time.Millisecond)
		}
		if node.Err != nil {
			row.State, row.Error = noStream, "it answers plain calls, but opens no WebSocket, which clients need: "+node.Err.Error()
		}
	}
	return nil
}
