// Command orderbook runs the example exchange of package book on a Tidewater feed, and prints its events.
//
// Payloads are text, such as "buy 10 at 99", "BT sell 10 at 101", "cancel NONCE" or "cancel all": see docs/venue.md.
// It also takes grants for the venue "orderbook": see docs/grants.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tidewater/client"
	"tidewater/examples/orderbook/book"
	"tidewater/executor"
	"tidewater/grant"
	"tidewater/internal/config"
	"tidewater/protocol"
)

var (
	genesisPath = flag.String("genesis", "genesis.json", "the network's genesis `file`")
	dir         = flag.String("dir", "orderbook-data", "the `folder` for the book's state and its events")
	via         = flag.String("via", "", "comma-separated `URLs` of followers to use in place of the operators")
	origin      = flag.String("origin", "http://localhost:8000", "the `site` on which passkeys may sign grants; give every copy and every restart the same")
	keepResults = flag.Bool("keep-results", false, "go on from a folder that an earlier release's rules made")
	grants      = flag.Int("grants", 0, "how many grants and revocations to keep, if not 67,108,864")
	names       = flag.String("name", "orderbook", "the `name` that owners sign in their grants, and then any former ones, with commas")
	stopAt      = flag.Uint64("stop-at", 0, "the `position` before which every copy stops, for a change of rules")
	newRules    = flag.Uint64("new-rules-from", 0, "the `position` at which every copy of a book that began under release 0.7.0 leaves that release's rules")
	keepMiB     = flag.Int64("keep-mib", 64<<10, "how many `MiB` of the log to keep, and of the owners' events")
	listen      = flag.String("listen", "", "the `address` at which to stream each owner's events, such as 127.0.0.1:7300")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "orderbook:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if flag.NArg() > 0 {
		return fmt.Errorf("it takes only flags, and got %q", flag.Arg(0))
	}
	genesis, err := config.ReadGenesis(*genesisPath)
	if err != nil {
		return err
	}
	relays := strings.FieldsFunc(*via, func(r rune) bool { return r == ',' })
	network, err := client.New(client.Config{Genesis: genesis, Relays: relays, SkipSignatures: true})
	if err != nil {
		return err
	}
	defer network.Close()
	b, err := open(ctx, network)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	err = unlessStopped(ctx, follow(ctx, b, network))
	if closing := b.Close(); !errors.Is(closing, err) {
		return errors.Join(err, closing)
	}
	return err
}

func follow(ctx context.Context, b *book.Book, network *client.Client) error {
	if err := serve(b); err != nil {
		return err
	}
	if err := network.Wait(ctx); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Following from position %d.\n", b.Next())
	if err := b.Run(ctx, network); !errors.Is(err, executor.ErrStopped) {
		return err
	}
	fmt.Fprintf(os.Stderr, "Stopped at position %d.\n", b.Next())
	return nil
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() == nil {
		return err
	}
	return nil
}

func open(ctx context.Context, network *client.Client) (*book.Book, error) {
	if err := shareLog(); err != nil {
		return nil, err
	}
	all := strings.Split(*names, ",")
	return book.Open(executor.Config{
		Dir:          *dir,
		Venue:        grant.Venue{Network: network.Genesis().Network(), Name: all[0], FormerNames: all[1:], Origins: []string{*origin}},
		Grants:       *grants,
		KeepBytes:    min(*keepMiB, 1<<40) << 20,
		StopAt:       *stopAt,
		NewRulesFrom: *newRules,
		Output:       os.Stdout,
		Saved:        func(s executor.Snapshot) { fmt.Fprintf(os.Stderr, "Saved: %v.\n", s) },
	}, book.Earlier{KeepResults: *keepResults, Follow: func(from uint64, handle func(protocol.Entry, protocol.Call) error) error {
		fmt.Fprintln(os.Stderr, "Checking the feed for payloads that the earlier book ignored. -keep-results skips this.")
		return network.Follow(ctx, from, func(page *protocol.Proven) error {
			for entry, call := range page.All() {
				if err := handle(entry, call); err != nil {
					return err
				}
			}
			return nil
		})
	}})
}

// shareLog makes the event log, so that other users' programs can read it. The executor's own files are private.
func shareLog() error {
	if err := os.MkdirAll(*dir, 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(*dir, "events.log"), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return log.Close()
}

// serve streams events until the process ends.
func serve(b *book.Book) error {
	if *listen == "" {
		return nil
	}
	listener, err := executor.Listen(*listen)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /events", b)
	server := http.Server{Handler: routes, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 8 << 10}
	go func() {
		fmt.Fprintln(os.Stderr, "orderbook:", server.Serve(listener))
	}()
	fmt.Fprintf(os.Stderr, "Streaming events at ws://%v/events?owner=ACCOUNT.\n", listener.Addr())
	return nil
}
