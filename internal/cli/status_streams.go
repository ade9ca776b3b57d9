package cli

import (
	"context"
	"fmt"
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
		if err := awaitStream(ctx, session, i); err != nil {
			row.State, row.Error = noStream, err.Error()
		}
	}
	return nil
}

// checkStream is checkStreams for one address.
func checkStream(ctx context.Context, g *protocol.Genesis, url string) error {
	session, err := client.New(client.Config{Genesis: g, Relays: []string{url}})
	if err != nil {
		return err
	}
	defer session.Close()
	return awaitStream(ctx, session, 0)
}

func awaitStream(ctx context.Context, session *client.Client, number int) error {
	node := session.Status()[number]
	for ; node.Connecting() && ctx.Err() == nil; node = session.Status()[number] {
		time.Sleep(2 * time.Millisecond)
	}
	if node.Err != nil {
		return fmt.Errorf("it answers plain calls, but opens no WebSocket, which clients need: %w", node.Err)
	}
	return nil
}
