package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/tune"
	"tidewater/lab/fleet"
	"tidewater/lab/load"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/solo"
	"tidewater/lab/solo/standin"
	"tidewater/lab/workload"
)

type soloCommand struct {
	Workload   workloadFlags  `embed:""`
	Out        string         `required:"" placeholder:"DIR" help:"The folder for the report, the record and the operator's logs and data. An earlier run in it is replaced."`
	Cores      int            `default:"8" help:"How many cores operator 0's processes share."`
	DoorCores  int            `placeholder:"N" help:"How many of those are for its door processes alone. By default they share the core's."`
	Memory     int64          `name:"memory-mb" placeholder:"4096" help:"How many MiB operator 0's processes share."`
	FirstCore  int            `help:"The first of those cores, counting from 0 among those that tidelab may use."`
	LabCores   int            `placeholder:"N" help:"Keep the stand-ins, generators and checker to this many of the cores that follow. By default they have all the others."`
	Program    string         `placeholder:"FILE" help:"The tidewater program to measure. By default it is the one beside tidelab."`
	Profile    string         `placeholder:"PHASE" help:"Write a CPU profile and an allocation profile of each of operator 0's processes during the phase with this label, beside its log."`
	Generator  generatorFlags `embed:""`
	Generators int            `placeholder:"N" help:"Split the load over at least this many processes. By default there are as many as the rate and the limit on open files need."`
	KeepData   bool           `help:"Keep the operator's data and the record. Each takes about 300 bytes a transaction."`
}

// soloRun is one use of the command.
type soloRun struct {
	*soloCommand
	scene    *scene.Scene
	operator *solo.Operator
	standIns *standin.Network
	tap      string // the stand-ins' address for generators
	profiled int    // a phase, or -1
}

func (c *soloCommand) Run(ctx context.Context) error {
	r := &soloRun{soloCommand: c}
	if err := r.prepare(); err != nil {
		return err
	}
	// Take the heap for the busiest phase now. New memory is slow to touch, and
	// each collection scans the stacks of all unopened links, which makes every
	// stand-in late.
	tune.HeapFor(uint64(r.scene.Workload.PeakRate()) * standInHeap)
	cores, labCores, err := solo.SplitCores(c.FirstCore, c.Cores, c.LabCores)
	if err != nil {
		return err
	}
	if err := errors.Join(labCores.Confine(ctx), prepareFolder(c.Out, &c.Workload, r.scene)); err != nil {
		return err
	}
	taps, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer taps.Close()
	r.standIns, r.tap = standin.New(r.scene), taps.Addr().String()
	r.operator, err = solo.StartOperator(solo.OperatorConfig{
		Scene: r.scene, Program: c.Program, Cores: cores, DoorCores: r.DoorCores,
		Memory: c.Memory << 20, Home: filepath.Join(c.Out, "data"), Logs: filepath.Join(c.Out, "logs"),
	})
	if err != nil {
		return err
	}
	w := r.scene.Workload
	fmt.Fprintf(os.Stderr, "%s: operator 0 of %d, with %d door processes, on cores %v for %v; operator %d leads; metrics and profiles are at http://%s\n",
		w.Name, w.Operators, w.Doors, cores, w.Duration().Round(time.Millisecond), *w.Leader, r.scene.Addresses[0].Admin())

	group, ctx := errgroup.WithContext(ctx)
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	group.Go(func() error { return r.standIns.Run(ctx) })
	group.Go(func() error { return r.standIns.ServeTaps(ctx, taps) })
	group.Go(func() error { return r.operator.Watch(ctx) })
	group.Go(func() error {
		defer finish()
		return r.playAndJudge(ctx)
	})
	err = group.Wait()
	r.operator.Stop()
	return errors.Join(err, r.tidy())
}

// prepare checks the flags and the workload, and sets the scene.
func (r *soloRun) prepare() error {
	w, err := r.Workload.load()
	if err != nil {
		return err
	}
	if needed, _ := doorsNeeded(w); needed > 1 && w.Doors == 0 && r.Workload.Doors == nil { // refuseCrowd reports the error
		w.Doors, r.Workload.Doors = needed, &needed
	}
	if w.Doors == 0 {
		r.DoorCores = 0
	} else if r.DoorCores < 0 || r.DoorCores >= r.Cores {
		return fmt.Errorf("--door-cores must be from 0 to %d, to leave one for the core", r.Cores-1)
	}
	leader, err := solo.Leader(w)
	if err = errors.Join(err, refuseCrowd(w)); err != nil {
		return err
	}
	if r.Generator.Options.Scripted {
		if err := load.Scriptable(w); err != nil {
			return err
		}
	}
	w.Leader, r.Workload.Leader = &leader, &leader
	if r.profiled = -1; r.Profile != "" {
		if r.profiled = slices.IndexFunc(w.Phases, func(p workload.Phase) bool { return p.Label == r.Profile }); r.profiled < 0 {
			return fmt.Errorf("--profile: no phase has the label %q", r.Profile)
		}
	}
	if r.Program == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		r.Program = filepath.Join(filepath.Dir(self), "tidewater")
	}
	if _, err := exec.LookPath(r.Program); err != nil {
		return fmt.Errorf("%w; build it with go build -o bin/ ./cmd/..., or name it with --program", err)
	}
	addresses, err := fleet.LocalAddresses(w.Operators)
	if err != nil {
		return err
	}
	if r.scene, err = scene.New(w, addresses, true); err != nil {
		return err
	}
	return fleet.LocalDoors(r.scene, 1)
}

func (r *soloRun) playAndJudge(ctx context.Context) error {
	starting, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	if err := r.operator.AwaitReady(starting); err != nil {
		return err
	}
	count, err := countGenerators(r.scene.Workload, 1, cmp.Or(r.Generators, generatorsForRate(r.scene.Workload)))
	if err != nil {
		return err
	}
	playing, err := r.Generator.start(ctx, r.scene, count, filepath.Join(r.Out, "record", "load"), append([]string{"--tap=" + r.tap}, r.Workload.args()...))
	if err != nil {
		return err
	}
	defer playing.close()
	evidence, err := r.play(ctx, playing)
	if err != nil {
		return err
	}
	verdict, err := solo.Judge(ctx, r.scene, evidence)
	if err != nil {
		return err
	}
	if err := verdict.Save(r.Out); err != nil {
		return err
	}
	if verdict.Print(os.Stdout); !verdict.Passed() {
		return fmt.Errorf("the run did not pass; see %s", filepath.Join(r.Out, "report.json"))
	}
	return nil
}

// generatorsForRate is how many keep time in the busiest phase, since each sends from one goroutine.
// More would be dear, since each works out the whole schedule.
func generatorsForRate(w *workload.Workload) int {
	const txPerS = 340_000
	return int(math.Ceil(w.PeakRate() / txPerS))
}

// standInHeap is the size of the stand-ins' heap, for each transaction a second.
const standInHeap = 8 << 10

func (r *soloRun) play(ctx context.Context, playing *generators) (e solo.Evidence, err error) {
	stop, err := r.Generator.profile("-stand-ins")
	if err != nil {
		return e, err
	}
	defer stop()
	start, samples := time.Now().Add(r.Generator.Options.LeadIn(r.scene.Workload)), filepath.Join(r.Out, "record", "operator-0")
	r.scene.Clock.SetStart(start)
	group, playtime := errgroup.WithContext(ctx)
	sampling, stopSampling := context.WithCancel(playtime)
	defer stopSampling()
	group.Go(func() error { return r.operator.Sample(sampling, samples) })
	group.Go(func() (err error) { e.Planted, err = solo.Plant(playtime, r.scene, r.tap); return err })
	group.Go(func() (err error) { e.StandInCores, err = solo.OwnCores(playtime, r.scene); return err })
	group.Go(func() error { return r.operator.Pause(playtime) })
	if r.profiled >= 0 {
		group.Go(func() error { return r.operator.Profile(playtime, r.profiled) })
	}
	group.Go(func() error {
		defer stopSampling()
		_, err := playing.play(playtime, start)
		return err
	})
	if err := group.Wait(); err != nil {
		return e, err
	}
	if e.Run, err = describe(ctx, r.scene, playing.records, time.Now()); err != nil {
		return e, err
	}
	e.Run.Solo, e.Run.Operators, e.StandIns = true, []record.Source{record.Source(samples)}, r.standIns.Findings()
	return e, nil
}

// tidy deletes what is large, whether or not the run passed: runs that overload the operator are meant to fail.
func (r *soloRun) tidy() error {
	if r.KeepData {
		return nil
	}
	large, err := filepath.Glob(filepath.Join(r.Out, "record", "load*"))
	for _, folder := range append(large, filepath.Join(r.Out, "data")) {
		err = errors.Join(err, os.RemoveAll(folder))
	}
	return err
}
