package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/lab/fleet"
	"tidewater/internal/lab/load"
	"tidewater/internal/lab/record"
	"tidewater/internal/lab/scene"
	"tidewater/internal/lab/workload"
)

const (
	readyWithin = 2 * time.Minute
	// leadIn lets the generator sign its first transactions, and the clients measure their links.
	leadIn = 1500 * time.Millisecond
	// runMark is the file by which a folder is known to hold an earlier run, and so to be safe to clear.
	runMark = "genesis.json"
)

type runCommand struct {
	Workload  workloadFlags  `embed:""`
	Out       string         `required:"" placeholder:"DIR" help:"The folder for the report, the record and the operators' logs and data. An earlier run in it is replaced."`
	Generator generatorFlags `embed:""`
	RetainMB  int64          `name:"retain-mb" help:"Prune each operator's log to about this many MiB. By default everything is kept."`
	KeepData  bool           `help:"Keep the operators' data after a run that passed."`
	Check     bool           `default:"true" negatable:"" help:"Check the record. Without it only the generator's summary is printed, and nothing is proved."`
	Debug     bool           `help:"Have the operators log at the debug level."`
}

func (c *runCommand) Run(ctx context.Context) error {
	w, err := c.Workload.load()
	if err != nil {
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
	if err := c.prepareFolder(s); err != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	operators, err := fleet.Start(fleet.Config{
		Scene: s, DataDir: c.dataDir,
		LogFile: func(operator int) string { return c.path("logs", operator) + ".log" },
		Command: func(operator int, start time.Time) *exec.Cmd { return c.command(program, s, operator, start) },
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

func (c *runCommand) dataDir(operator int) string { return c.path("data", operator) }

// prepareFolder clears away an earlier run, but nothing that tidelab did not write.
func (c *runCommand) prepareFolder(s *scene.Scene) error {
	original, err := os.ReadFile(c.Workload.File)
	if err != nil {
		return err
	}
	mark := filepath.Join(c.Out, "record", runMark)
	_, unmarked := os.Stat(mark)
	for _, name := range []string{"data", "logs", "report.json", "report.html", "record"} {
		path := filepath.Join(c.Out, name)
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
	c.Workload.File = filepath.Join(c.Out, "record", "workload.json")
	return errors.Join(os.WriteFile(mark, genesis, 0o644), os.WriteFile(c.Workload.File, original, 0o644))
}

func (c *runCommand) command(program string, s *scene.Scene, operator int, start time.Time) *exec.Cmd {
	var addresses []string
	for _, address := range s.Addresses {
		addresses = append(addresses, address.Peer())
	}
	command := exec.Command(program, "operator", "--supervised", fmt.Sprint("--index=", operator),
		"--data="+c.dataDir(operator), "--out="+c.path("record", operator), "--operators="+strings.Join(addresses, ","),
		fmt.Sprint("--rate-scale=", c.Workload.RateScale), fmt.Sprint("--time-scale=", c.Workload.TimeScale),
		fmt.Sprint("--liars-lead=", c.Workload.LiarsLead), fmt.Sprint("--network-tick=", c.Workload.NetworkTick),
		fmt.Sprint("--retain-mb=", c.RetainMB), fmt.Sprint("--debug=", c.Debug))
	if !start.IsZero() {
		command.Args = append(command.Args, "--start="+start.Format(time.RFC3339Nano))
	}
	command.Args = append(command.Args, "--", c.Workload.File)
	// Processes that each think the whole machine theirs spend much of it on idle threads. The environment,
	// which comes later, overrides this.
	cores := min(max(2*runtime.GOMAXPROCS(0)/len(addresses), 2), 8)
	command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", cores)}, os.Environ()...)
	return command
}

func (c *runCommand) playAndJudge(ctx context.Context, s *scene.Scene, operators *fleet.Fleet) error {
	folder := filepath.Join(c.Out, "record", "load")
	summary, err := c.play(ctx, s, operators, folder)
	if err != nil {
		return err
	}
	if !c.Check {
		summary.Print(os.Stdout)
		return nil
	}
	run, err := describe(ctx, s, []record.Source{record.Source(folder)}, time.Now())
	if err != nil {
		return err
	}
	for operator := range s.Addresses {
		run.Operators = append(run.Operators, record.Source(c.path("record", operator)))
	}
	// One that was restarted just before the end must first catch up.
	recovering, cancel := context.WithTimeout(ctx, c.Generator.Options.Drain)
	defer cancel()
	if err := operators.AwaitReady(recovering); err != nil && len(operators.Failures()) == 0 {
		run.Failures = append(run.Failures, "after the run, "+err.Error())
	}
	run.Failures = append(run.Failures, operators.Failures()...)
	return judge(ctx, run, c.Out)
}

func (c *runCommand) play(ctx context.Context, s *scene.Scene, operators *fleet.Fleet, folder string) (summary *load.Summary, err error) {
	starting, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	if err := operators.AwaitReady(starting); err != nil {
		return nil, err
	}
	generator, err := c.Generator.connect(starting, s, workload.Whole, folder)
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	start := time.Now().Add(leadIn)
	s.Clock.SetStart(start)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return operators.Play(ctx, start) })
	group.Go(func() (err error) {
		summary, err = c.Generator.play(ctx, generator)
		return err
	})
	err = group.Wait()
	return summary, err
}
