// Command demo runs five operators, the example book, a maker and a taker, and prints the maker's fills until Ctrl-C.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/examples/orderbook/book"
	"tidewater/executor"
	"tidewater/grant"
	"tidewater/internal/cli"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if len(os.Args) > 1 && os.Args[1] == "start" {
		// The network starts its operators from this binary.
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	port := flag.Int("port", 0, "the first of 15 ports for the operators, or 0 for any free ones")
	fills := flag.Int("fills", 0, "stop after so many fills, unless it is 0")
	flag.Parse()
	if err := run(ctx, *port, *fills); !errors.Is(err, errEnough) && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "demo:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, port, fills int) error {
	dir, err := os.MkdirTemp("", "tidewater-demo")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	operators, err := localnet.Create(binary, filepath.Join(dir, "localnet"), localnet.Options{Operators: 5, Port: port})
	if err != nil {
		return err
	}
	defer func() { _ = operators.StopAll() }() // their folders go too
	fmt.Fprintf(os.Stderr, "Starting five operators. Their genesis is %s.\n", localnet.GenesisPath(filepath.Join(dir, "localnet")))
	starting, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := operators.StartAll(starting); err != nil {
		return err
	}
	network, err := client.Dial(starting, client.Config{Genesis: operators.Genesis, SkipSignatures: true})
	if err != nil {
		return err
	}
	defer network.Close()
	return trade(ctx, network, filepath.Join(dir, "book"), fills)
}

func trade(ctx context.Context, network *client.Client, dir string, fills int) error {
	b, err := book.Open(executor.Config{Dir: dir, Venue: grant.Venue{Network: network.Genesis().Network()}}, book.Earlier{})
	if err != nil {
		return err
	}
	defer b.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	go func() { _ = http.Serve(listener, b) }() // it ends with the listener

	maker := protocol.GenerateKey()
	url := fmt.Sprintf("ws://%v/events?owner=%v&from=0", listener.Addr(), maker.Public())
	fmt.Fprintf(os.Stderr, "The maker's events are at %s\n", url)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return b.Run(ctx, network) })
	group.Go(func() error { return repeat(ctx, network, maker, quotes) })
	group.Go(func() error { return repeat(ctx, network, protocol.GenerateKey(), takers) })
	group.Go(func() error { return printFills(ctx, url, fills) })
	return group.Wait()
}
