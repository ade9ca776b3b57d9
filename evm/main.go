// Command evm runs an EVM rollup on a Tidewater network: an executor, and a gateway for wallets. See docs/evm.md.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
	"github.com/ethereum/go-ethereum/log"

	"tidewater/internal/cli"
)

// setLogs shows only the errors of go-ethereum, whose SetDefault would hide our own warnings too.
func setLogs() {
	log.SetDefault(log.NewLogger(log.NewTerminalHandlerWithLevel(os.Stderr, log.LevelError, false)))
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if len(os.Args) > 1 && os.Args[1] == "start" {
		// A localnet starts its operators from this binary.
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	setLogs()
	var commands struct {
		Localnet localnetCommand `cmd:"" help:"Run five operators and a rollup with funded accounts, until Ctrl-C."`
		Run      runCommand      `cmd:"" help:"Run an executor and its gateway on a network."`
		Encode   encodeCommand   `cmd:"" help:"Print the calls of the Solidity verifier that check some JSON files."`
	}
	command := kong.Parse(&commands, kong.Description("An EVM rollup on Tidewater."), kong.BindTo(ctx, (*context.Context)(nil)))
	if err := command.Run(); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}
