package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sys/cpu"

	"tidewater/lab/report"
)

type burstCommand struct {
	Files     []string `arg:"" optional:"" help:"The workloads. By default they are the step when healthy, with three slow machines and with five dead, and the aftermath."`
	Out       string   `required:"" placeholder:"DIR" help:"The folder for each workload's report, record and logs."`
	Committee int      `placeholder:"N" help:"How many operators to play, with one core each. By default it is as many as leave a third of the cores to the lab."`
	RateScale float64  `placeholder:"SCALE" help:"Multiply every rate. By default the burst is about as near to one core's peak as the full one is to eight cores'."`
	TimeScale float64  `default:"1" help:"Multiply every time given in seconds."`
}

var burstFiles = []string{"workloads/step.json", "workloads/step-slow.json", "workloads/step-five-dead.json", "workloads/aftermath.json"}

// burstScales are the default scales of rates, by f. A larger committee leaves less of a core for calls.
var burstScales = [...]float64{1: 0.22, 2: 0.2, 3: 0.18, 4: 0.16, 5: 0.15}

// withoutIFMA is how much of that a core carries if it must check signatures without those instructions.
const withoutIFMA = 0.73

func (c *burstCommand) Run(ctx context.Context) error {
	if len(c.Files) == 0 {
		c.Files = burstFiles
	}
	if c.Committee == 0 {
		f := min((runtime.NumCPU()*2/3-1)/4, len(burstScales)-1)
		if f < 1 {
			return fmt.Errorf("five operators and the lab need 8 cores, and there are %d here", runtime.NumCPU())
		}
		c.Committee = 4*f + 1
	}
	if c.RateScale == 0 {
		c.RateScale = burstScales[min(max(c.Committee/4, 1), len(burstScales)-1)]
		if !cpu.X86.HasAVX512IFMA {
			c.RateScale = math.Round(100*withoutIFMA*c.RateScale) / 100
		}
	}
	var reports []*report.Report
	var failed error
	for _, file := range c.Files {
		r, err := c.play(ctx, file)
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		if reports = append(reports, r); !r.Passed() {
			failed = errors.New("not every run passed its check")
		}
	}
	fmt.Printf("%d operators of one core, at %g of the rates\n", c.Committee, c.RateScale)
	report.PrintShares(os.Stdout, reports)
	return failed
}

// play runs a workload in a process of its own, since a run confines its process to the lab's cores.
// A run that fails its check still has a report.
func (c *burstCommand) play(ctx context.Context, file string) (*report.Report, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	out := filepath.Join(c.Out, strings.TrimSuffix(filepath.Base(file), ".json"))
	if err := errors.Join(os.MkdirAll(out, 0o755), os.RemoveAll(filepath.Join(out, report.File))); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(out, "output.txt"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	run := exec.CommandContext(ctx, program, "run", "--out="+out, "--cores=1", fmt.Sprint("--committee=", c.Committee),
		fmt.Sprint("--rate-scale=", c.RateScale), fmt.Sprint("--time-scale=", c.TimeScale), "--", file)
	both := io.MultiWriter(os.Stderr, log)
	run.Stdout, run.Stderr, run.Cancel = both, both, func() error { return run.Process.Signal(os.Interrupt) }
	ended := run.Run()
	r, err := report.Load(out)
	if err != nil {
		return nil, errors.Join(ended, err)
	}
	return r, os.RemoveAll(filepath.Join(out, "data"))
}
