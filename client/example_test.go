package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"tidewater/client"
	"tidewater/protocol"
)

func Example() {
	ctx := context.Background()
	text, err := os.ReadFile("genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	genesis, err := protocol.ParseGenesis(text)
	if err != nil {
		log.Fatal(err)
	}
	c, err := client.Dial(ctx, client.Config{Genesis: genesis})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	tx, _ := c.Sign(protocol.GenerateKey(), 1, []byte("buy 10 at 99"))
	switch receipt, err := c.Submit(ctx, tx); {
	case err == nil:
		fmt.Println("position", receipt.Entry.Position)
	case client.Final(err):
		fmt.Println("never ordered:", err)
	default:
		fmt.Println("unknown, so submit the same bytes again or look them up:", err)
	}
}
