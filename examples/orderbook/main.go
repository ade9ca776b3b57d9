// Command orderbook is a small exchange on a Tidewater feed. It shows what a
// rollup needs to do: follow the verified feed, execute it by position, delay takers
// by the settled time, and save its cursor together with its state.
//
// Payloads are text: "buy 10 at 99", "sell 10 at 101" or "cancel NONCE". It also takes grants
// for the venue "orderbook", and "cancel NONCE of KEY" from granted keys: see docs/grants.md.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"tidewater/client"
	"tidewater/grant"
	"tidewater/protocol"
)

func main() {
	genesis := flag.String("genesis", "genesis.json", "the network's genesis `file`")
	dir := flag.String("dir", "orderbook-data", "the `folder` for the book, its cursor and its event log")
	via := flag.String("via", "", "comma-separated `URLs` of followers to use in place of the operators")
	origin := flag.String("origin", "http://localhost:8000", "the `site` on which passkeys may sign grants; give every copy and every restart the same")
	keepResults := flag.Bool("keep-results", false, "go on from a folder that an earlier release's rules made")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *genesis, *dir, *origin, *keepResults, strings.FieldsFunc(*via, func(r rune) bool { return r == ',' }))
	interrupted := ctx.Err() != nil
	stop()
	if !interrupted {
		fmt.Fprintln(os.Stderr, "orderbook:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, genesisPath, dir, origin string, keepResults bool, relays []string) error {
	text, err := os.ReadFile(genesisPath)
	if err != nil {
		return err
	}
	genesis, err := protocol.ParseGenesis(text)
	if err != nil {
		return err
	}
	store, err := openStore(dir, genesis.Network())
	if err != nil {
		return err
	}
	defer store.close()
	if err := store.checkRules(keepResults); err != nil {
		return fmt.Errorf("the state in %s: %w", dir, err)
	}
	if err := store.commit(nil); err != nil { // so that the choice is made only once
		return err
	}
	store.Book.Keys.Venue = grant.Venue{Network: genesis.Network(), Name: "orderbook", Origins: []string{origin}}
	network, err := client.Dial(ctx, client.Config{Genesis: genesis, Relays: relays})
	if err != nil {
		return err
	}
	defer network.Close()

	fmt.Fprintf(os.Stderr, "Following from position %d.\n", store.Next)
	var events bytes.Buffer
	publish := func() error {
		if err := store.commit(events.Bytes()); err != nil {
			return err
		}
		_, err := events.WriteTo(os.Stdout)
		return err
	}
	return network.FollowSettled(ctx, store.Next, func(page *protocol.Proven) error {
		store.Book.Keys.VerifyAhead(page.All())
		for entry, call := range page.All() {
			store.Book.apply(entry, call, &events)
		}
		store.Next = page.End()
		return publish()
	}, func(certificate *protocol.Certificate) error {
		if store.Book.settle(certificate.Result.Settled(), &events); events.Len() == 0 {
			return nil
		}
		return publish()
	})
}
