package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/config"
	"tidewater/lab/fleet"
	"tidewater/lab/load"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/solo"
	"tidewater/lab/workload"
)

const (
	readyWithin = 2 * time.Minute
	// runMark is the file by which a folder is known to hold an earlier run, and so to be safe to clear.
	runMark = "genesis.json"
)

type runCommand struct {
	Workload   workloadFlags  `embed:""`
	Out        string         `required:"" placeholder:"DIR" help:"The folder for the report, the record and the operators' logs and data. An earlier run in it is replaced."`
	Generator  generatorFlags `embed:""`
	Limits     limitFlags     `embed:""`
	Generators int            `placeholder:"N" help:"Split the load over at least this many processes. By default there are as many as the limit on open files needs."`
	Cores      int            `placeholder:"N" help:"Hold each operator, with its doors, to this many cores of its own, and the lab to the rest. It needs Linux."`
	RetainMB   int64          `name:"retain-mb" help:"Prune each operator's log to about this many MiB. By default everything is kept."`
	KeepData   bool           `help:"Keep the operators' data after a run that passed."`
	Check      bool           `default:"true" negatable:"" help:"Check the record. Without it only the generator's summary is printed, and nothing is proved."`
	Audit      bool           `help:"Also audit the run into DIR/audit.txt, and fail if that blames an operator that had no fault."`
	Debug      bool           `help:"Have the operators log at the debug level."`

	held solo.Cores // the operators' in turn, if Cores is set
}

func (c *runCommand) Run(ctx context.Context) error {
	w, err := c.Workload.load()
	if err != nil {
		return err
	}
	if err := refuseCrowd(w); err != nil {
		return err
	}
	addresses, err := fleet.LocalAddresses(w.Operators)
	if err != nil {
		return err
	}
	s, err := scene.New(w, addresses, true)
	if err != nil {
		return err
	}
	if err := errors.Join(fleet.LocalDoors(s, w.Operators), prepareFolder(c.Out, &c.Workload, s)); err != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if c.Cores > 0 {
		var lab solo.Cores
		if c.held, lab, err = solo.SplitCores(0, c.Cores*w.Operators, 0); err != nil {
			return err
		}
		if err := lab.Confine(ctx); err != nil {
			return err
		}
	}
	operators, err := fleet.Start(fleet.Config{
		Scene: s, DataDir: c.dataDir,
		LogFile: func(operator int) string { return c.path("logs", operator) + ".log" },
		Command: func(operator int, start time.Time) *exec.Cmd {
			return c.command(program, s, operator, start, "operator", "--data="+c.dataDir(operator), "--out="+c.path("record", operator),
				fmt.Sprint("--retain-mb=", c.RetainMB), fmt.Sprint("--memory-mb=", config.ShareMemory(w.Operators)>>20))
		},
		DoorLogFile: func(operator, door int) string { return c.doorPath("logs", operator, door) + ".log" },
		DoorCommand: func(operator, door int, start time.Time) *exec.Cmd {
			return c.command(program, s, operator, start, append([]string{"door", fmt.Sprint("--number=", door),
				"--out=" + c.doorPath("record", operator, door)}, doorFlags(s, operator, operator+1)...)...)
		},
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s: %d operators for %v; operator 0's metrics and profiles are at http://%s, and each next one's %d ports on\n",
		w.Name, w.Operators, w.Duration().Round(time.Millisecond), addresses[0].Admin(), scene.Ports)
	err = c.playAndJudge(ctx, s, operators)
	operators.Stop()
	for _, failure := range operators.Failures() {
		err = errors.Join(err, errors.New(failure))
	}
	if err != nil || c.KeepData {
		return err
	}
	return os.RemoveAll(filepath.Join(c.Out, "data"))
}

func (c *runCommand) path(kind string, operator int) string {
	return filepath.Join(c.Out, kind, fmt.Sprintf("operator-%d", operator))
}

func (c *runCommand) doorPath(kind string, operator, door int) string {
	return fmt.Sprint(c.path(kind, operator), "-door-", door)
}

func (c *runCommand) dataDir(operator int) string { return c.path("data", operator) }

// prepareFolder clears away an earlier run, but nothing that tidelab did not write.
func prepareFolder(out string, flags *workloadFlags, s *scene.Scene) error {
	original, err := os.ReadFile(flags.File)
	if err != nil {
		return err
	}
	mark := filepath.Join(out, "record", runMark)
	_, unmarked := os.Stat(mark)
	for _, name := range []string{"data", "logs", "report.json", "report.html", "audit.txt", "record"} {
		path := filepath.Join(out, name)
		if _, err := os.Lstat(path); err == nil && unmarked != nil {
			return fmt.Errorf("%s is in the way, and is not from an earlier run", path)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	genesis, err := s.Genesis.MarshalJSON()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(mark), 0o755); err != nil {
		return err
	}
	// The operators read a copy, so that a restart is not upset by an edit of the file.
	flags.File = filepath.Join(out, "record", "workload.json")
	return errors.Join(os.WriteFile(mark, genesis, 0o644), os.WriteFile(flags.File, original, 0o644))
}

// command adds to args what an operator and its doors have in common.
func (c *runCommand) command(program string, s *scene.Scene, operator int, start time.Time, args ...string) *exec.Cmd {
	// Limit each process's threads, or much of the machine goes to idle threads.
	launch, cores := exec.Command, min(max(2*runtime.GOMAXPROCS(0)/len(s.Addresses), 2), 8)
	if c.Cores > 0 {
		launch, cores = c.held[operator*c.Cores:][:c.Cores].Command, c.Cores
	}
	command := launch(program, append(args, "--supervised", fmt.Sprint("--index=", operator), operatorsFlag(s), fmt.Sprint("--debug=", c.Debug))...)
	if !start.IsZero() {
		command.Args = append(command.Args, "--start="+start.Format(time.RFC3339Nano))
	}
	command.Args = append(command.Args, c.Workload.args()...)
	command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", cores)}, os.Environ()...) // the later one wins
	return command
}

func (c *runCommand) playAndJudge(ctx context.Context, s *scene.Scene, operators *fleet.Fleet) error {
	records, summary, err := c.play(ctx, s, operators)
	if err != nil {
		return err
	}
	if !c.Check {
		fmt.Print(summary)
		return nil
	}
	run, err := describe(ctx, s, records, time.Now())
	if err != nil {
		return err
	}
	run.NeverWithin = c.Limits.NeverWithin
	for operator := range s.Addresses {
		run.Operators = append(run.Operators, record.Source(c.path("record", operator)))
		run.Doors = append(run.Doors, nil)
		for door := range s.Workload.Doors {
			run.Doors[operator] = append(run.Doors[operator], record.Source(c.doorPath("record", operator, door)))
		}
	}
	// Wait for operators that were restarted just before the end to catch up.
	// Excuse those caught lying: they are left out of blocks for 15 s or more,
	// and rightly say that they are not ready.
	caught := func(operator int, answer string) bool {
		return slices.ContainsFunc(s.Workload.Faults, func(fault workload.Fault) bool {
			leftOut := fault.Lying() && fault.Kind != workload.Withhold && strings.Contains(answer, "its reports")
			return slices.Contains(fault.Operators, operator) && (leftOut || fault.Kind == workload.Equivocate || fault.Kind == workload.Flood)
		})
	}
	recovering, cancel := context.WithTimeout(ctx, c.Generator.Options.Drain)
	defer cancel()
	if err := operators.AwaitReady(recovering, caught); err != nil && len(operators.Failures()) == 0 {
		run.Failures = append(run.Failures, "after the run, "+err.Error())
	}
	run.Failures = append(run.Failures, operators.Failures()...)
	if c.Audit {
		return judge(ctx, run, c.Out, func() error { return c.audit(ctx, s) })
	}
	return judge(ctx, run, c.Out)
}

func (c *runCommand) audit(ctx context.Context, s *scene.Scene) error {
	report, err := solo.Audit(ctx, s, 0)
	if err != nil {
		return err
	}
	var text bytes.Buffer
	err = report.Print(&text)
	err = errors.Join(err, os.WriteFile(filepath.Join(c.Out, "audit.txt"), text.Bytes(), 0o644))
	for _, suspect := range report.Cycles.Suspects {
		if suspect.Blamed() && !slices.ContainsFunc(s.Workload.Faults, func(f workload.Fault) bool { return f.Hits(suspect.Operator) }) &&
			!slices.ContainsFunc(s.Workload.ClientFaults, func(f workload.ClientFault) bool { return slices.Contains(f.AlliedWith, suspect.Operator) }) {
			err = errors.Join(err, fmt.Errorf("it blames %s, which had no fault", suspect.Name))
		}
	}
	return err
}

// play returns the generators' records and summaries.
func (c *runCommand) play(ctx context.Context, s *scene.Scene, operators *fleet.Fleet) (_ []record.Source, summary string, err error) {
	starting, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	if err := operators.AwaitReady(starting, nil); err != nil {
		return nil, "", err
	}
	count, err := countGenerators(s.Workload, s.Workload.Operators, c.Generators)
	if err != nil {
		return nil, "", err
	}
	playing, err := c.Generator.start(ctx, s, count, filepath.Join(c.Out, "record", "load"), c.Workload.args())
	if err != nil {
		return nil, "", err
	}
	defer playing.close()
	start := time.Now().Add(c.Generator.Options.LeadIn(s.Workload))
	s.Clock.SetStart(start)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return operators.Play(ctx, start) })
	group.Go(func() (err error) {
		summary, err = playing.play(ctx, start)
		return err
	})
	err = group.Wait()
	return playing.records, summary, err
}

// doorsNeeded is how many processes it takes to hold a workload's crowd.
func doorsNeeded(w *workload.Workload) (int, error) {
	files, err := openFileLimit()
	// A door gives streams 21 in 32 of its files, and clients do not spread quite evenly.
	room := max(files*64/100, 1)
	return (load.CrowdSize(w) + room - 1) / room, err
}

// refuseCrowd fails at once for a crowd that an operator's processes could not hold.
func refuseCrowd(w *workload.Workload) error {
	files, err := openFileLimit()
	if size := load.CrowdSize(w) / max(w.Doors, 1); err == nil && size > files {
		needed, _ := doorsNeeded(w)
		return fmt.Errorf("each process would have to hold %d clients, but one here may open only %d files: "+
			"raise ulimit -n, give --doors %d, or play the same traffic from fewer clients with --client-scale %.2g", size, files, needed, float64(files)/2/float64(size))
	}
	return err
}
