// Command later is tidewater as the next release might be, for tests. It has one more edition of
// the rules, which takes a new version of the data folder, and one more version of each link.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"tidewater/internal/cli"
	"tidewater/internal/core/rules"
	"tidewater/internal/core/rules/rulestest"
	"tidewater/internal/door/doorlink"
	"tidewater/internal/net/peer"
	"tidewater/internal/release"
	"tidewater/internal/store/owner"
)

func main() {
	release.Version += "-later"
	peer.Versions.Newest++
	doorlink.Versions.Newest++
	owner.Version++
	rules.Known = rulestest.Later()
	rules.Known[len(rules.Known)-1].DataVersion = owner.Version
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
