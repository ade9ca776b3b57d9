package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/tune"
	"tidewater/lab/crowd"
	"tidewater/lab/load"
	"tidewater/lab/scene"
	"tidewater/lab/solo"
	"tidewater/lab/solo/standin"
	"tidewater/lab/workload"
)

var errNoStart = errors.New("--start is required")

// generatorFlags tune a generator, in load and in run.
type generatorFlags struct {
	Options    load.Options `embed:""`
	CPUProfile string       `name:"cpu-profile" placeholder:"FILE" help:"Write a CPU profile of the generator, and in solo one of the stand-ins beside it."`
}

type loadCommand struct {
	Scene      sceneFlags     `embed:""`
	Out        string         `required:"" placeholder:"DIR" help:"A new or empty folder for this generator's record: about 100 bytes a transaction, and 60 more for each feed reader."`
	Sites      []string       `placeholder:"SITE" help:"Play only the clients at these sites."`
	Part       int            `help:"Which part of those clients to play, from 0."`
	Parts      int            `default:"1" help:"How many generators share those sites."`
	Serve      string         `placeholder:"HOST:PORT" help:"Serve the record for reading, and go on doing so after the run until stopped."`
	Generator  generatorFlags `embed:""`
	Tap        string         `hidden:"" help:"Play for solo, whose stand-ins are at this address."`
	Supervised bool           `hidden:"" help:"Say when the clients are connected, read the start from standard input, and stop when that closes."`
}

func (c *loadCommand) Run(ctx context.Context) error {
	if c.Scene.Start.time.IsZero() && !c.Supervised {
		return errNoStart
	}
	s, err := c.Scene.scene()
	if err != nil {
		return err
	}
	tune.HeapFor(c.heapBytes(s.Workload))
	if err := requireDoors(s, c.Tap != ""); err != nil {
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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	connectBy := c.Scene.Start.time
	if c.Supervised {
		connectBy = time.Now().Add(readyWithin)
		go obey(s, stop)
	}
	wanted := ctx
	group, ctx := errgroup.WithContext(ctx)
	if c.Serve != "" {
		group.Go(func() error { return serveRecord(ctx, c.Serve, c.Out) })
	}
	group.Go(func() (err error) {
		var alone *load.Solo
		if c.Tap != "" {
			tap, dialErr := standin.DialTap(ctx, c.Tap)
			if dialErr != nil {
				return dialErr
			}
			defer func() { err = errors.Join(err, tap.Close()) }()
			alone = solo.Clients(s, c.Generator.Options.SessionsAtASite(s.Workload, c.Parts), tap)
		}
		connecting, cancel := context.WithDeadline(ctx, connectBy)
		defer cancel()
		generator, err := c.Generator.connect(connecting, s, part, c.Out, alone)
		if err != nil {
			return err
		}
		defer generator.Close()
		if c.Supervised {
			fmt.Println(connectedLine)
			// Signing needs the start, for the expiries.
			if !s.Clock.SleepUntil(ctx, -time.Hour) {
				return ctx.Err()
			}
		}
		summary, err := c.Generator.play(ctx, generator)
		if err == nil {
			summary.Print(os.Stdout)
		}
		return err
	})
	if err := group.Wait(); !c.Supervised || wanted.Err() == nil {
		return err
	}
	return nil // whoever dismissed it knows why
}

// heapBytes is how much memory to take before the start. In a virtual machine,
// the first touch of a huge page can stall a loop for 10 ms. An unsupervised
// generator cannot delay the start, so it takes its memory in the background.
func (c *loadCommand) heapBytes(w *workload.Workload) uint64 {
	if !c.Supervised {
		return 0
	}
	operators := w.Operators
	if c.Tap != "" {
		operators = 1
	}
	return c.Generator.Options.LiveBytes(w, operators, c.Parts) * uint64(100+c.Generator.gcPercent()) / 100
}

func (f generatorFlags) gcPercent() int {
	if f.Options.Scripted { // most of the heap is then the script, which costs the collector nothing
		return 50
	}
	return generatorGCPercent
}

func (f generatorFlags) connect(ctx context.Context, s *scene.Scene, part workload.Part, folder string, alone *load.Solo) (*load.Generator, error) {
	generator, err := load.New(load.Config{Options: f.Options, Scene: s, Part: part, Folder: folder, Progress: os.Stderr, Solo: alone})
	if err != nil {
		return nil, err
	}
	if err := generator.Connect(ctx); err != nil {
		generator.Close()
		if errors.Is(err, crowd.ErrTurnedAway) {
			err = fmt.Errorf("%w; --client-scale plays the same traffic from fewer", err)
		}
		return nil, err
	}
	return generator, nil
}

func (f generatorFlags) play(ctx context.Context, generator *load.Generator) (*load.Summary, error) {
	defer collectLessOften()()
	stop, err := f.profile("")
	if err != nil {
		return nil, err
	}
	defer stop()
	return generator.Play(ctx)
}

// profile starts a CPU profile of this process, if one is asked for.
func (f generatorFlags) profile(suffix string) (stop func(), err error) {
	if f.CPUProfile == "" {
		return func() {}, nil
	}
	file, err := os.Create(f.CPUProfile + suffix)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, nil
}
