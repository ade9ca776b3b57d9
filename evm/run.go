package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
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

// maxFileBytes bounds a rollup file, and a file to encode.
const maxFileBytes = 1 << 30

// stopGrace is how long a signal leaves an executor to close its folder, which needs no closing to be sound.
const stopGrace = 3 * time.Second

// lastAnswers is how long wallets have to hear why an executor stops.
const lastAnswers = 250 * time.Millisecond

// ownFiles are for the store and the links to operators. An executor that cannot open a file stops.
const ownFiles = 768

type runCommand struct {
	Genesis string `required:"" env:"TIDEWATER_GENESIS" placeholder:"FILE" help:"The network's genesis file."`
	Rollup  string `required:"" placeholder:"FILE" help:"The rollup's file, the same for every executor."`
	DataDir string `required:"" placeholder:"DIR" help:"Where blocks and state are kept."`
	Listen  string `default:"127.0.0.1:8545" help:"Where wallets connect, by HTTP or WebSocket."`

	passFlags

	TrustedProxies string `placeholder:"CIDR,..." help:"Your proxies, which are believed when they name a caller (default: none)."`
}

// readRollup leaves a slip to rollup.Open, which knows whether a chain has run on it.
func readRollup(path string) (rollup.Config, error) {
	text, err := settings.ReadTextUpTo(path, maxFileBytes)
	if err != nil {
		return rollup.Config{}, err
	}
	config, err := rollup.ParseConfig(text)
	if err != nil && !errors.Is(err, rollup.ErrSlip) {
		return config, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

func (c *runCommand) Run(ctx context.Context) error { return untilStopped(ctx, c.serve) }

// untilStopped leaves work behind if that outlasts ctx by stopGrace, as it would on a disk that hangs.
func untilStopped(ctx context.Context, work func(context.Context) error) error {
	done := make(chan error, 1)
	go func() { done <- work(ctx) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return err
	case <-time.After(stopGrace):
		return ctx.Err()
	}
}

func (c *runCommand) serve(ctx context.Context) error {
	genesis, err := settings.ReadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	config, err := readRollup(c.Rollup)
	if err != nil {
		return err
	}
	proxies, err := settings.ParseProxies(c.TrustedProxies)
	if err != nil {
		return err
	}
	payer, err := c.readPayer(genesis)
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
	if err := payer.carry(network); err != nil {
		return err
	}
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
	group, ctx := errgroup.WithContext(ctx)
	node := &node{chain: chain, target: latest.Result.Size, banner: fmt.Sprintf("Ready: chain %d at http://%v", config.ChainID, listener.Addr())}
	node.Gateway, err = gateway.New(ctx, gateway.Config{
		Chain: chain, Queue: chain.Queue(), Secret: secret, Payer: payer.key, Clock: now, Checked: checked, MaxPayload: genesis.Params.MaxPayload,
		Covers:    func(calls, bytes int) bool { return payer.covers(genesis.N(), now(), calls, bytes) },
		NewStream: func() (gateway.Stream, error) { return network.Stream(client.StreamConfig{}) },
	})
	if err != nil {
		return err
	}
	rpc, err := node.Handler()
	if err != nil {
		return err
	}

	server := &http.Server{Handler: node.routes(rpc), ReadTimeout: requestTimeout, WriteTimeout: requestTimeout}
	wallets := socket.New(socket.Config{TrustedProxies: proxies, OwnFiles: ownFiles, Log: slog.Default()})
	answering, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	defer hangUp()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastAnswers, hangUp) })
	group.Go(func() error { return wallets.Serve(answering, listener, server) })
	group.Go(func() error { own.Run(ctx); return nil })
	group.Go(func() error { payer.renew(ctx, network); return nil })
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
