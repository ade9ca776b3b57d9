// Command tidelab plays a workload file against a Tidewater network and checks every promise.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

const description = `Play a workload against a Tidewater network, and check every promise.

On one machine:

    tidelab run workloads/smoke.json --out runs/smoke

On many, give each of operator, door, load and check the same file, scales, --operators, --door and --start.`

type commands struct {
	Run      runCommand      `cmd:"" help:"Start the operators on this machine, play a workload, check it and write a report."`
	Burst    burstCommand    `cmd:"" help:"Play the burst and its faults, scaled down to this machine, and print how much got through."`
	Solo     soloCommand     `cmd:"" help:"Measure one real operator under a whole network's load, with stand-ins for the others."`
	Operator operatorCommand `cmd:"" help:"Run one operator of a workload."`
	Door     doorCommand     `cmd:"" help:"Run one door of an operator, in a workload with doors."`
	Load     loadCommand     `cmd:"" help:"Play all or part of a workload's traffic against running operators."`
	Check    checkCommand    `cmd:"" help:"Check the generators' records against the running operators, and write a report."`
	Trace    traceCommand    `cmd:"" help:"Show the metrics of a run's operators, second by second."`
	Time     timeCommand     `cmd:"" help:"Show where each operator's time went, and which were last."`
	Sim      simCommand      `cmd:"" help:"Run whole networks from seeds, on simulated time, disks and links, and check every promise."`
	Machine  machineCommand  `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	parsed := kong.Parse(new(commands), kong.Name("tidelab"), kong.Description(description), kong.BindTo(ctx, (*context.Context)(nil)))
	err := parsed.Run()
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		parsed.Fatalf("interrupted")
	}
	parsed.FatalIfErrorf(err)
}
