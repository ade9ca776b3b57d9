package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/lab/operator"
	"tidewater/internal/lab/scene"
	"tidewater/internal/tune"
)

type operatorCommand struct {
	Scene      sceneFlags `embed:""`
	Index      int        `required:"" help:"Which operator this is, from 0."`
	Data       string     `required:"" placeholder:"DIR" help:"The node's data folder."`
	Out        string     `required:"" placeholder:"DIR" help:"The folder for this operator's record, which is served for reading on its fourth port."`
	Listen     string     `placeholder:"HOST" help:"Listen on this host, such as 0.0.0.0, in place of the one in --operators."`
	AdminHost  string     `default:"127.0.0.1" help:"The host for /metrics, /status and /debug/pprof, on the third port."`
	RetainMB   int64      `name:"retain-mb" help:"Prune the log to about this many MiB. By default everything is kept."`
	Congestion string     `placeholder:"NAME" help:"The TCP congestion controller for peers, such as cubic or bbr."`
	Outside    []string   `enum:"kill,slow_disk,clock_skew" placeholder:"KIND" help:"Kinds of fault that are played by other means, so that this process leaves its disk or clock alone: kill, slow_disk, clock_skew."`
	Debug      bool       `help:"Log at the debug level."`
	Supervised bool       `hidden:"" help:"Read the start from standard input, and stop when that closes."`
}

func (c *operatorCommand) Run(ctx context.Context) error {
	if c.Scene.Start.time.IsZero() && !c.Supervised {
		return errNoStart
	}
	tune.Heap()
	s, err := c.Scene.scene()
	if err != nil {
		return err
	}
	if c.Index < 0 || c.Index >= len(s.Addresses) {
		return fmt.Errorf("--index must be from 0 to %d", len(s.Addresses)-1)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.Supervised {
		go obey(s, stop)
	}
	listen := s.Addresses[c.Index]
	listen.Host = cmp.Or(c.Listen, listen.Host)
	var logging slog.HandlerOptions
	if c.Debug {
		logging.Level = slog.LevelDebug
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serveRecord(ctx, listen.Record(), c.Out) })
	group.Go(func() error {
		return operator.Run(ctx, operator.Config{
			Scene: s, Self: c.Index, Listen: listen, AdminHost: c.AdminHost, DataDir: c.Data, Folder: c.Out,
			RetainBytes: c.RetainMB << 20, Congestion: c.Congestion, Outside: c.Outside,
			Logger: slog.New(slog.NewTextHandler(os.Stderr, &logging)),
		})
	})
	return group.Wait()
}

func obey(s *scene.Scene, stop func()) {
	defer stop()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var start instant
		if start.UnmarshalText(lines.Bytes()) == nil {
			s.Clock.SetStart(start.time)
		}
	}
}
