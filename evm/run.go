package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/evm/gateway"
	"tidewater/evm/rollup"
	settings "tidewater/internal/config"
	"tidewater/internal/door/socket"
	"tidewater/internal/net/clock"
	"tidewater/internal/recency"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// requestTimeout bounds reading a request, and writing its answer.
const requestTimeout = 30 * time.Second

// ownFiles are for the store and the links to operators. An executor that cannot open a file stops.
const ownFiles = 768

type runCommand struct {
	Genesis string `required:"" env:"TIDEWATER_GENESIS" placeholder:"FILE" help:"The network's genesis file."`
	Rollup  string `required:"" placeholder:"FILE" help:"The rollup's file, the same for every executor."`
	DataDir string `required:"" placeholder:"DIR" help:"Where blocks and state are kept."`
	Listen  string `default:"127.0.0.1:8545" help:"Where wallets connect, by HTTP or WebSocket."`

	TrustedProxies string `placeholder:"CIDR,..." help:"Your proxies, which are believed when they name a caller (default: none)."`
}

func load[T any](path string, parse func([]byte) (T, error)) (value T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	if value, err = parse(text); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func (c *runCommand) Run(ctx context.Context) error {
	genesis, err := load(c.Genesis, protocol.ParseGenesis)
	if err != nil {
		return err
	}
	config, err := load(c.Rollup, rollup.ParseConfig)
	if err != nil {
		return err
	}
	proxies, err := settings.ParseProxies(c.TrustedProxies)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	defer listener.Close()
	chain, err := rollup.Open(c.DataDir, config, genesis.Network())
	if err != nil {
		return err
	}
	defer chain.Close()
	secret, err := loadSecret(c.DataDir)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Connecting to %d operators, to go on from block %v and position %d.\n", genesis.N(), chain.CurrentHeader().Number, chain.Cursor())
	network, err := client.Dial(ctx, client.Config{Genesis: genesis, ForStrangers: true, SkipSignatures: true})
	if err != nil {
		return err
	}
	defer network.Close()
	latest, err := network.Certificate(ctx, 0)
	if err != nil {
		return err
	}
	own := recency.New(recency.Config{Genesis: genesis, Nodes: recency.NodesOf(network, genesis, nil), Limit: gateway.MaxLag, Stopwatch: clock.Stopwatch(),
		Certified: chain.Time, Logger: slog.Default()})
	own.Check(ctx)
	now := func() protocol.Stamp {
		if signed, known := own.Now(); known {
			return signed
		}
		return network.Now()
	}
	checked := func() bool { _, known := own.Now(); return known }
	node := &node{target: latest.Result.Size, banner: fmt.Sprintf("Ready: chain %d at http://%v", config.ChainID, listener.Addr())}
	node.Gateway, err = gateway.New(ctx, gateway.Config{
		Chain: chain, Queue: chain.Queue(), Secret: secret, Clock: now, Checked: checked, MaxPayload: genesis.Params.MaxPayload,
		NewStream: func() (gateway.Stream, error) { return network.Stream(client.StreamConfig{}) },
	})
	if err != nil {
		return err
	}
	if node.rpc, err = node.Handler(); err != nil {
		return err
	}

	server := &http.Server{Handler: node, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	group, ctx := errgroup.WithContext(ctx)
	wallets := socket.New(socket.Config{TrustedProxies: proxies, OwnFiles: ownFiles, Log: slog.Default()})
	group.Go(func() error { return wallets.Serve(ctx, listener, server) })
	group.Go(func() error { own.Run(ctx); return nil })
	group.Go(func() error {
		if latest.Result.Size < config.From {
			fmt.Printf("Waiting for the feed to reach position %d, the rollup's \"from\". It has %d positions.\n", config.From, latest.Result.Size)
			if err := awaitSize(ctx, network, config.From); err != nil {
				return err
			}
		}
		return chain.Follow(ctx, network, node)
	})
	return group.Wait()
}

// awaitSize returns once the feed has size positions, or ctx ends.
func awaitSize(ctx context.Context, network *client.Client, size uint64) error {
	for wait.Sleep(ctx, time.Second) {
		if _, err := network.Certificate(ctx, size); err == nil {
			return nil
		}
	}
	return ctx.Err()
}

// node serves the gateway, but refuses wallets until the executor has caught up
// with the feed as it was at the start.
// One operator gave that target, and may be behind, so the node says that it is ready only once it is current too.
type node struct {
	*gateway.Gateway
	rpc    http.Handler
	target uint64
	banner string

	serving, ready atomic.Bool
}

func (n *node) Saved(cursor uint64, outcomes []rollup.Outcome) {
	n.Gateway.Saved(cursor, outcomes)
	n.serving.Store(cursor >= n.target)
	if !n.ready.Load() && n.serving.Load() && n.Behind() == nil {
		n.ready.Store(true)
		fmt.Println(n.banner)
	}
}

func (n *node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !n.serving.Load() {
		http.Error(w, "the executor is catching up", http.StatusServiceUnavailable)
		return
	}
	n.rpc.ServeHTTP(w, r)
}
