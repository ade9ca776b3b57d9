package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// readGenesis returns that of the network that `tidewater localnet` runs.
func readGenesis() *protocol.Genesis {
	text, err := os.ReadFile("localnet/genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	genesis, err := protocol.ParseGenesis(text)
	if err != nil {
		log.Fatal(err)
	}
	return genesis
}

func dial(ctx context.Context) *client.Client {
	c, err := client.Dial(ctx, client.Config{Genesis: readGenesis()})
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func Example() {
	ctx := context.Background()
	c := dial(ctx)
	defer c.Close()
	stream, _ := c.Stream(client.StreamConfig{})

	outcomes, err := stream.Submit(ctx, client.Call{Key: protocol.GenerateKey(), Payload: []byte("buy 10 at 99")})
	switch {
	case err == nil:
		fmt.Println("ordered at", outcomes[0].Entry.Position)
	case errors.Is(err, client.ErrNotSent), errors.Is(err, client.ErrNever):
		fmt.Println("it is safe to place it again:", err)
	default:
		fmt.Println(err) // not known yet: see Await
	}
}

// A trader cancels an order without waiting for its receipt.
func ExampleStream_SendAfter() {
	ctx, key := context.Background(), protocol.GenerateKey()
	c := dial(ctx)
	defer c.Close()
	stream, _ := c.Stream(client.StreamConfig{})

	order, err := stream.Send(nil, client.Call{Key: key, Nonce: 1, Payload: []byte("sell 10 at 101")})
	if err != nil {
		fmt.Println(err) // there is nothing to cancel
		return
	}
	cancel, err := stream.SendAfter(order, nil, client.Call{Key: key, Nonce: 2, Payload: []byte("cancel 1")})
	if err != nil {
		fmt.Println(err) // the order stands, so try again
		return
	}
	for _, ticket := range []*client.Ticket{order, cancel} {
		if outcomes, err := ticket.Wait(ctx); err == nil {
			fmt.Println("ordered at", outcomes[0].Entry.Position)
		}
	}
}

// A maker replaces its quote in one Send, so that both calls are ordered or neither is, and does not block.
func ExampleStream_Send() {
	key := protocol.GenerateKey()
	c := dial(context.Background())
	defer c.Close()
	stream, _ := c.Stream(client.StreamConfig{})

	results := make(chan string, 1)
	_, err := stream.Send(func(outcomes []client.Outcome) {
		if receipt, err := outcomes[1].Receipt(); err == nil {
			results <- fmt.Sprint("the new quote is at ", receipt.Entry.Position)
		} else {
			results <- err.Error()
		}
	}, client.Call{Key: key, Payload: []byte("cancel 7")}, client.Call{Key: key, Payload: []byte("buy 10 at 100")})
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println(<-results)
}

// Await finds out what became of a transaction that was signed elsewhere, and maybe never sent.
func ExampleClient_Await() {
	ctx := context.Background()
	c := dial(ctx)
	defer c.Close()
	network := readGenesis().Network()
	tx, _ := protocol.SignTx(network, protocol.GenerateKey(), 1, protocol.StampOf(time.Now()), []byte("buy 10 at 99"))

	receipt, err := c.Await(ctx, tx.ID(network))
	if never, ok := errors.AsType[*client.NeverError](err); ok {
		fmt.Println("never, by the word of", len(never.Proof.Statements), "operators")
	} else if err == nil {
		fmt.Println("ordered at", receipt.Entry.Position)
	}
}

// A venue delays takers by 200 ms of the settled time, so that a cancel that was sent first takes effect first.
func ExampleDelay() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	c := dial(ctx)
	defer c.Close()
	stream, _ := c.Stream(client.StreamConfig{})
	key := protocol.GenerateKey()
	outcomes, err := stream.Submit(ctx, client.Call{Key: key, Payload: []byte("take 10")}, client.Call{Key: key, Payload: []byte("cancel 1")})
	if err != nil || outcomes[0].Err != nil {
		return
	}

	takers := client.Delay[string]{Length: 200 * time.Millisecond}
	settle := func(settled protocol.Stamp) {
		for _, taker := range takers.Due(settled) {
			fmt.Println("executed", taker)
			stop() // a real venue goes on
		}
	}
	_ = c.FollowSettled(ctx, outcomes[0].Entry.Position, func(page *protocol.Proven) error {
		for entry, call := range page.All() {
			settle(entry.Settled())
			if order := string(call.Payload); strings.HasPrefix(order, "take") {
				takers.Add(entry, order)
			} else {
				fmt.Println("executed", order)
			}
		}
		return nil // a real venue saves page.End() and takers with its state
	}, func(certificate *protocol.Certificate) error {
		settle(certificate.Result.Settled())
		return nil
	})
}
