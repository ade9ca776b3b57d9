// Command trader is the program of docs/getting-started.md. It quotes, replaces its quote and cancels, on one Stream.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

func main() {
	log.SetFlags(0)
	text, err := os.ReadFile(os.Getenv("TIDEWATER_GENESIS"))
	if err != nil {
		log.Fatalf("TIDEWATER_GENESIS must name the genesis file: %v", err)
	}
	genesis, err := protocol.ParseGenesis(text)
	if err != nil {
		log.Fatal(err)
	}
	if err := trade(genesis, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func trade(genesis *protocol.Genesis, out io.Writer) error {
	ctx, stop := context.WithTimeout(context.Background(), 30*time.Second)
	defer stop()
	c, err := client.Dial(ctx, client.Config{Genesis: genesis})
	if err != nil {
		return err
	}
	defer c.Close()
	stream, err := c.Stream(client.StreamConfig{})
	if err != nil {
		return err
	}
	key := protocol.GenerateKey()
	call := func(nonce uint64, payload string) client.Call {
		return client.Call{Key: key, Nonce: nonce, Payload: []byte(payload)}
	}

	quote, err := stream.Send(nil, call(1, "sell 10 at 105"))
	if err != nil {
		return err
	}
	// This does not wait for the quote's receipt, and cannot pass it. Its two calls are both ordered, or neither is.
	replacement, err := stream.Send(nil, call(2, "cancel 1"), call(3, "sell 10 at 104"))
	if err != nil {
		return err
	}
	// A cancel waits only for its own order, and leaves even in an overload.
	cancel, err := stream.SendAfter(replacement, nil, call(4, "cancel 3"))
	if err != nil {
		return err
	}

	for _, ticket := range []*client.Ticket{quote, replacement, cancel} {
		outcomes, err := ticket.Wait(ctx)
		if errors.Is(err, client.ErrNotSent) || errors.Is(err, client.ErrNever) {
			return fmt.Errorf("it is safe to place this again: %w", err)
		} else if err != nil {
			return err // not known yet: c.Await can tell later
		}
		for _, outcome := range outcomes {
			fmt.Fprintln(out, "ordered at", outcome.Entry.Position)
		}
	}
	return nil
}
