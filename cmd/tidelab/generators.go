package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater/lab/load"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// connectedLine is what a supervised generator prints once its clients are connected.
const connectedLine = "connected"

// generators are the processes that play a load on this machine. Call play and then close.
type generators struct {
	// records are their folders.
	records []record.Source
	parts   []*generatorProcess
}

type generatorProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

// openFileLimit is how many files a process may hold. The runtime has raised it as far as it goes.
func openFileLimit() (int, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return int(min(files.Cur, 1<<30)), os.NewSyscallError("getrlimit", err)
}

// countGenerators returns asked if that is set. Otherwise it returns how many
// generators the clients need, if each client connects to the given number of
// operators.
func countGenerators(w *workload.Workload, operators, asked int) (int, error) {
	files, err := openFileLimit()
	// A tenth is left for chance in the split, for handshakes, and for the clients that are not the crowd's.
	room := max(files*9/10, 1)
	return max((load.CrowdSize(w)*operators+room-1)/room, asked, 1), err
}

// start runs count generators, and returns once their clients are connected. args must end with the workload's.
// The first records in folder, and the next ones beside it.
func (f generatorFlags) start(ctx context.Context, s *scene.Scene, count int, folder string, args []string) (*generators, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	g := new(generators)
	for part := range count {
		suffix := ""
		if part > 0 {
			suffix = fmt.Sprint("-", part)
		}
		command := exec.Command(program, "load", "--supervised", fmt.Sprint("--part=", part), fmt.Sprint("--parts=", count),
			"--out="+folder+suffix, operatorsFlag(s))
		command.Args = append(append(command.Args, f.args(s, suffix)...), args...)
		// Limit each generator's threads, since idle ones are costly, and its heap,
		// since the generators share this machine. The caller's environment
		// overrides both.
		cores := min(max(runtime.GOMAXPROCS(0)/count, 6), runtime.GOMAXPROCS(0))
		command.Env = append([]string{fmt.Sprint("GOMAXPROCS=", cores), fmt.Sprint("GOGC=", f.gcPercent())}, os.Environ()...)
		if err := g.launch(command); err != nil {
			g.close()
			return nil, fmt.Errorf("starting generator %d: %w", part, err)
		}
		g.records = append(g.records, record.Source(folder+suffix))
	}
	err = g.each(ctx, func(p *generatorProcess) error {
		if line, _ := p.output.ReadString('\n'); strings.TrimSpace(line) != connectedLine {
			return errors.New("its clients did not connect")
		}
		return nil
	})
	if err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

// args repeats the flags for another process.
func (f generatorFlags) args(s *scene.Scene, suffix string) []string {
	o := f.Options
	args := []string{
		fmt.Sprint("--sessions=", o.Sessions), fmt.Sprint("--tick=", o.Tick), fmt.Sprint("--ahead=", o.Ahead),
		fmt.Sprint("--lifetime=", o.Lifetime), fmt.Sprint("--drain=", o.Drain), fmt.Sprint("--ignore-advice=", o.IgnoreAdvice),
		fmt.Sprint("--scripted=", o.Scripted),
	}
	if f.CPUProfile != "" {
		args = append(args, "--cpu-profile="+f.CPUProfile+suffix)
	}
	return append(args, doorFlags(s, 0, len(s.Doors))...)
}

func (g *generators) launch(command *exec.Cmd) error {
	command.Stderr = os.Stderr
	// In a group of its own it misses the terminal's Ctrl-C, and ends when its input closes.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		g.parts = append(g.parts, &generatorProcess{command, input, bufio.NewReader(output)})
	}
	return err
}

// each calls do for all generators at once. The first failure, or the end of ctx, tells them all to stop.
func (g *generators) each(ctx context.Context, do func(*generatorProcess) error) error {
	defer context.AfterFunc(ctx, g.dismiss)()
	var group sync.WaitGroup
	failures := make(chan error, len(g.parts))
	for part, p := range g.parts {
		group.Go(func() {
			if err := do(p); err != nil {
				failures <- fmt.Errorf("generator %d: %w", part, err)
				g.dismiss()
			}
		})
	}
	group.Wait()
	close(failures)
	return cmp.Or(ctx.Err(), <-failures)
}

// play tells the generators the start, waits until they have finished their records, and returns their summaries.
func (g *generators) play(ctx context.Context, start time.Time) (string, error) {
	summaries := make([]strings.Builder, len(g.parts))
	err := g.each(ctx, func(p *generatorProcess) error {
		fmt.Fprintln(p.input, start.Format(time.RFC3339Nano))
		_, err := io.Copy(&summaries[slices.Index(g.parts, p)], p.output)
		return errors.Join(err, p.command.Wait())
	})
	var all strings.Builder
	for i := range summaries {
		all.WriteString(summaries[i].String())
	}
	return all.String(), err
}

func (g *generators) dismiss() {
	for _, p := range g.parts {
		p.input.Close()
	}
}

func (g *generators) close() {
	g.dismiss()
	for _, p := range g.parts {
		_ = p.command.Wait() // play has reported how it ended, or nobody asks
	}
}
