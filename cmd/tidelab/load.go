package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/lab/load"
	"tidewater/internal/lab/scene"
	"tidewater/internal/lab/workload"
	"tidewater/internal/tune"
)

var errNoStart = errors.New("--start is required")

// generatorFlags tune a generator, in load and in run.
type generatorFlags struct {
	Options    load.Options `embed:""`
	CPUProfile string       `name:"cpu-profile" placeholder:"FILE" help:"Write a CPU profile of the generator."`
}

type loadCommand struct {
	Scene     sceneFlags     `embed:""`
	Out       string         `required:"" placeholder:"DIR" help:"A new or empty folder for this generator's record: about 100 bytes a transaction, and 60 more for each feed reader."`
	Sites     []string       `placeholder:"SITE" help:"Play only the clients at these sites."`
	Part      int            `help:"Which part of those clients to play, from 0."`
	Parts     int            `default:"1" help:"How many generators share those sites."`
	Serve     string         `placeholder:"HOST:PORT" help:"Serve the record for reading, and go on doing so after the run until stopped."`
	Generator generatorFlags `embed:""`
}

func (c *loadCommand) Run(ctx context.Context) error {
	if c.Scene.Start.time.IsZero() {
		return errNoStart
	}
	tune.Heap()
	s, err := c.Scene.scene()
	if err != nil {
		return err
	}
	if late := s.Clock.Now(); late > 0 {
		return fmt.Errorf("the start was %v ago", late.Round(time.Millisecond))
	}
	part := workload.Part{Index: c.Part, Count: c.Parts}
	for _, name := range c.Sites {
		site := s.Workload.Sites.Index(name)
		if site < 0 {
			return fmt.Errorf("--sites: %q is not one of %q", name, s.Workload.Sites.Names())
		}
		part.Sites = append(part.Sites, site)
	}
	group, ctx := errgroup.WithContext(ctx)
	if c.Serve != "" {
		group.Go(func() error { return serveRecord(ctx, c.Serve, c.Out) })
	}
	group.Go(func() error {
		connecting, cancel := context.WithDeadline(ctx, c.Scene.Start.time)
		defer cancel()
		generator, err := c.Generator.connect(connecting, s, part, c.Out)
		if err != nil {
			return err
		}
		defer generator.Close()
		summary, err := c.Generator.play(ctx, generator)
		if err == nil {
			summary.Print(os.Stdout)
		}
		return err
	})
	return group.Wait()
}

func (f generatorFlags) connect(ctx context.Context, s *scene.Scene, part workload.Part, folder string) (*load.Generator, error) {
	generator, err := load.New(load.Config{Options: f.Options, Scene: s, Part: part, Folder: folder, Progress: os.Stderr})
	if err != nil {
		return nil, err
	}
	if err := generator.Connect(ctx); err != nil {
		generator.Close()
		return nil, err
	}
	return generator, nil
}

func (f generatorFlags) play(ctx context.Context, generator *load.Generator) (*load.Summary, error) {
	defer collectLessOften()()
	if f.CPUProfile != "" {
		file, err := os.Create(f.CPUProfile)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return generator.Play(ctx)
}
