// Command later is tidewater with one more edition of the rules, for tests.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"tidewater/internal/cli"
	"tidewater/internal/core/rules"
	"tidewater/internal/core/rules/rulestest"
)

func main() {
	rules.Known = rulestest.Later()
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
