package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/tune"
	"tidewater/lab/machine"
	"tidewater/lab/operator"
	"tidewater/lab/scene"
)

type operatorCommand struct {
	Scene      sceneFlags   `embed:""`
	Process    processFlags `embed:""`
	Data       string       `required:"" placeholder:"DIR" help:"The node's data folder."`
	RetainMB   int64        `name:"retain-mb" help:"Prune the log to about this many MiB. By default everything is kept."`
	Memory     int64        `name:"memory-mb" default:"4096" help:"The most memory to use, in MiB."`
	Congestion string       `placeholder:"NAME" help:"The TCP congestion controller that connections to peers start with, such as cubic or bbr."`
	Outside    []string     `enum:"kill,slow_disk,clock_skew" placeholder:"KIND" help:"Kinds of fault that are played by other means, so that this process leaves its disk or clock alone: kill, slow_disk, clock_skew."`
}

func (c *operatorCommand) Run(ctx context.Context) error {
	memory := min(c.Memory<<20, tune.Available())
	tune.Heap(memory)
	s, err := c.Process.scene(c.Scene)
	if err != nil {
		return err
	}
	listen := s.Addresses[c.Process.Index]
	listen.Host = cmp.Or(c.Process.Listen, listen.Host)
	return c.Process.run(ctx, c.Scene, s, machine.Core, listen, func(ctx context.Context, config operator.Config) error {
		config.DataDir, config.RetainBytes, config.Memory, config.Congestion, config.Outside = c.Data, c.RetainMB<<20, memory, c.Congestion, c.Outside
		return operator.Run(ctx, config)
	})
}

// processFlags are those of an operator and of a door.
type processFlags struct {
	Index      int    `required:"" help:"Which operator this is, from 0."`
	Out        string `required:"" placeholder:"DIR" help:"The folder for this process's record, which is served for reading on its record port."`
	Listen     string `placeholder:"HOST" help:"Listen on this host, such as 0.0.0.0, in place of the one that others are told."`
	AdminHost  string `default:"127.0.0.1" help:"The host for /metrics, /status and /debug/pprof, on the admin port."`
	Debug      bool   `help:"Log at the debug level."`
	Supervised bool   `hidden:"" help:"Read the start from standard input, and stop when that closes."`
}

func (f processFlags) scene(flags sceneFlags) (*scene.Scene, error) {
	if flags.Start.time.IsZero() && !f.Supervised {
		return nil, errNoStart
	}
	s, err := flags.scene()
	if err != nil {
		return nil, err
	}
	if f.Index < 0 || f.Index >= len(s.Addresses) {
		return nil, fmt.Errorf("--index must be from 0 to %d", len(s.Addresses)-1)
	}
	return s, nil
}

// run serves the process's record, and plays its machine, for as long as play runs.
func (f processFlags) run(ctx context.Context, flags sceneFlags, s *scene.Scene, door int, listen scene.Address, play func(context.Context, operator.Config) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if f.Supervised {
		go obey(s, stop)
	}
	var logging slog.HandlerOptions
	if f.Debug {
		logging.Level = slog.LevelDebug
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serveRecord(ctx, listen.Record(), f.Out) })
	group.Go(func() error { return playMachine(ctx, flags, s, f.Index, door) })
	group.Go(func() error {
		return play(ctx, operator.Config{Scene: s, Self: f.Index, Listen: listen, AdminHost: f.AdminHost, Folder: f.Out,
			Logger: slog.New(slog.NewTextHandler(os.Stderr, &logging))})
	})
	return group.Wait()
}

// obey sets the start from standard input, and calls stop when that closes.
func obey(s *scene.Scene, stop func()) {
	defer stop()
	for lines := bufio.NewScanner(tune.ParentPipe()); lines.Scan(); {
		var start instant
		if start.UnmarshalText(lines.Bytes()) == nil {
			s.Clock.SetStart(start.time)
		}
	}
}
