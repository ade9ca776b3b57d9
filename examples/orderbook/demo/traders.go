package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"tidewater/client"
	"tidewater/examples/orderbook/book"
	"tidewater/executor"
	"tidewater/protocol"
)

var markets = []struct {
	name  string
	price int
}{{"BT", 60_000}, {"ET", 3_000}, {"SO", 150}}

// quotes replaces all the maker's orders. If it stops sending, the book pulls them within 5 s.
func quotes() []string {
	payloads := []string{"cancel all", "cancel all after 5000"}
	for _, m := range markets {
		middle := m.price + rand.IntN(7) - 3
		payloads = append(payloads, fmt.Sprintf("%s buy 10 at %d", m.name, middle-1), fmt.Sprintf("%s sell 10 at %d", m.name, middle+1))
	}
	return payloads
}

// takers crosses the spread in one market.
func takers() []string {
	m, quantity := markets[rand.IntN(len(markets))], 1+rand.IntN(5)
	if rand.IntN(2) == 0 {
		return []string{fmt.Sprintf("%s buy %d at %d", m.name, quantity, m.price+10)}
	}
	return []string{fmt.Sprintf("%s sell %d at %d", m.name, quantity, m.price-10)}
}

// repeat sends a key's next payloads twice a second, as one bundle.
func repeat(ctx context.Context, network *client.Client, key *protocol.PrivateKey, next func() []string) error {
	stream, err := network.Stream(client.StreamConfig{})
	if err != nil {
		return err
	}
	for ticks := time.Tick(500 * time.Millisecond); ; {
		var calls []client.Call
		for _, payload := range next() {
			calls = append(calls, client.Call{Key: key, Nonce: client.NextNonce(), Payload: []byte(payload)})
		}
		if _, err := stream.Send(nil, calls...); err != nil && !errors.Is(err, client.ErrNotSent) { // the next round replaces it
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

var errEnough = errors.New("enough fills")

func printFills(ctx context.Context, url string, limit int) error {
	socket, _, err := websocket.Dial(ctx, url, nil) //nolint:bodyclose // Dial closes it
	if err != nil {
		return err
	}
	defer socket.CloseNow() //nolint:errcheck // nothing is left to send
	socket.SetReadLimit(executor.MaxMessage)
	for fills := 0; ; {
		var message executor.Message[book.Report]
		if err := wsjson.Read(ctx, socket, &message); err != nil {
			return err
		}
		for _, numbered := range message.Events {
			if e := numbered.Event; e.Type == "fill" {
				fmt.Printf("fill: %s %s %d at %d as %s, %d left\n", e.Market, e.Side, e.Quantity, e.Price, e.Role, e.Left)
				if fills++; fills == limit {
					return errEnough
				}
			}
		}
	}
}
