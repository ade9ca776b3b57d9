// Command witness checks a network's promises from the outside, with its own
// code for the wire format and the proofs. docs/promises.md lists the checks.
//
//	go run ./lab/witness                     start operators, play faults, check
//	go run ./lab/witness -plant all          show that broken promises are noticed
//	go run ./lab/witness -genesis URL -for D check a network that someone else runs
//
// It exits with 0 only if every check met cases and held.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

type options struct {
	limits
	sizes, liars         []int
	seed                 uint64
	rate                 int
	genesis              string
	duration             time.Duration
	noQuorum             []interval
	slack                time.Duration
	program, old, folder string
	faults, plant        string
}

func numbers(into *[]int) func(string) error {
	return func(text string) error {
		*into = nil
		for word := range strings.SplitSeq(text, ",") {
			number, err := strconv.Atoi(word)
			if err != nil {
				return err
			}
			*into = append(*into, number)
		}
		return nil
	}
}

func windows(into *[]interval) func(string) error {
	return func(text string) error {
		for word := range strings.SplitSeq(text, ",") {
			start, span, _ := strings.Cut(word, "+")
			seconds, startErr := strconv.ParseFloat(start, 64)
			length, err := time.ParseDuration(span)
			if err := errors.Join(startErr, err); err != nil {
				return err
			}
			from := time.UnixMilli(int64(seconds * 1000))
			*into = append(*into, interval{from, from.Add(length)})
		}
		return nil
	}
}

func main() {
	var o options
	flag.Func("n", "the sizes of the networks to start, side by side (default 5,9, and one that replaces every disk)", numbers(&o.sizes))
	flag.Uint64Var(&o.seed, "seed", uint64(rand.Uint32()), "decides the traffic and the faults; fresh by default")
	flag.IntVar(&o.rate, "rate", 500, "plain transactions a second; about 250 others come on top")
	flag.StringVar(&o.program, "tidewater", "", "the program to run (default: build it)")
	flag.StringVar(&o.old, "old", "", "start on this program of the last release, then stop all, upgrade and start: once by SIGTERM and once by SIGKILL")
	flag.StringVar(&o.folder, "out", "", "where to keep logs, and after a failure the data (default: a temporary folder)")
	flag.StringVar(&o.faults, "faults", "", "play only these faults, in this order, such as kill,split")
	flag.StringVar(&o.plant, "plant", "", "break a promise on purpose: amnesia, leaky-split, secret-outage, late-doors, swallowing-doors or all")
	flag.StringVar(&o.genesis, "genesis", "", "watch the network with this genesis, such as http://HOST:PORT/v1/genesis, and start none")
	flag.DurationVar(&o.duration, "for", time.Minute, "how long to watch")
	flag.Func("liars", "the numbers of the watched operators that lie or will not be up afterwards", numbers(&o.liars))
	flag.Func("no-quorum", "when the watched operators are split with no quorum, as Unix seconds and a length: 1900000112.1+8s,...", windows(&o.noQuorum))
	flag.DurationVar(&o.slack, "slack", time.Second, "how far the true start and end of those windows may be from the named ones")
	flag.DurationVar(&o.bound, "bound", 5*time.Second, "the longest wait for a receipt with at most f operators faulty")
	flag.DurationVar(&o.recovery, "recovery", 10*time.Second, "the longest wait after more than f were")
	flag.DurationVar(&o.never, "never", 3*time.Second, "the longest wait for a proof of never, from the expiry")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	run := o.playAll
	if o.genesis != "" {
		run = o.watch
	}
	err := run(ctx)
	if stop(); err != nil {
		fmt.Printf("FAIL (seed %d): %v\n", o.seed, err)
		os.Exit(1)
	}
	fmt.Printf("PASS (seed %d)\n", o.seed)
}

var errBroken = errors.New("a check was broken or met no case")

// conclude judges the evidence, if it could be gathered, and prints the verdict.
func conclude(out io.Writer, v *verdict, e *evidence, err error, checks []check) error {
	if err == nil {
		e.judge(v)
	}
	if load, err := os.ReadFile("/proc/loadavg"); err == nil {
		v.note("load average: %s", strings.Fields(string(load))[0])
	}
	if !v.print(out, checks) && err == nil {
		return errBroken
	}
	return err
}

func (o options) watch(ctx context.Context) error {
	g, err := fetchGenesis(ctx, o.genesis)
	if err != nil {
		return err
	}
	if len(o.liars) > g.f {
		return fmt.Errorf("-liars: nothing is promised with more than %d", g.f)
	}
	fmt.Printf("watching %d operators of network %v for %v, seed %d\n", g.n, g.id, o.duration, o.seed)
	v := newVerdict()
	s := session{record: newRecord(g, o.liars, v), limits: o.limits, seed: o.seed, rate: o.rate}
	checks := watchChecks
	if s.expectNoQuorum(o.noQuorum, o.slack); o.noQuorum != nil {
		checks = append(slices.Clone(checks), checkQuorum)
	}
	e, err := s.observe(ctx, func(ctx context.Context) { sleep(ctx, o.duration) })
	if s.takesBundles.Load() {
		checks = slices.Concat(checks, watchBundleChecks)
	}
	return conclude(os.Stdout, v, e, err, checks)
}

func build(ctx context.Context, folder string) (string, error) {
	program := filepath.Join(folder, "tidewater")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", program, "tidewater/cmd/tidewater").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tidewater: %w: %s", err, out)
	}
	return program, nil
}

// trial is a game, and the check that it should break, if any.
type trial struct {
	game
	name     string
	caughtBy check
}

func (o options) trials() (trials []trial, err error) {
	base := game{limits: o.limits, program: o.program, n: 5, rate: o.rate, seed: o.seed, doors: o.old == ""}
	if o.plant != "" {
		for _, p := range planted {
			if base.episodes = []episode{p.episode}; o.plant == "all" || o.plant == p.name {
				trials = append(trials, trial{base, p.name, p.caughtBy})
			}
		}
		if trials == nil {
			err = fmt.Errorf("-plant: there is no %q", o.plant)
		}
		return trials, err
	}
	var chosen []episode
	known := append(slices.Concat(deck, doorDeck, seams), replaceEveryDisk)
	for name := range strings.FieldsFuncSeq(o.faults, func(r rune) bool { return r == ',' }) {
		i := slices.IndexFunc(known, func(e episode) bool { return e.name == name })
		if i < 0 {
			return nil, fmt.Errorf("-faults: there is no %q", name)
		}
		chosen = append(chosen, known[i])
	}
	sizes := o.sizes
	if sizes == nil {
		sizes = []int{5, 9}
	}
	if o.old != "" {
		if base.old = o.old; chosen == nil {
			chosen = named(deck, "old-disk", "empty-disk", "kill-all")
		}
		for _, n := range sizes {
			for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
				base.n, base.episodes = n, upgrading(signal, chosen)
				trials = append(trials, trial{game: base, name: fmt.Sprintf("n%d-%v", n, signal)})
			}
		}
		return trials, nil
	}
	if chosen == nil && o.sizes == nil {
		alone := base
		alone.episodes, alone.doors = []episode{replaceEveryDisk}, false
		trials = append(trials, trial{game: alone, name: replaceEveryDisk.name})
	}
	for _, n := range sizes {
		if base.n, base.episodes = n, chosen; chosen == nil {
			base.episodes = shuffled(o.seed+uint64(n), slices.Concat(doorDeck, seams)...)
		}
		trials = append(trials, trial{game: base, name: fmt.Sprintf("n%d", n)})
	}
	return trials, nil
}

func (o options) playAll(ctx context.Context) (err error) {
	if o.folder == "" {
		o.folder, err = os.MkdirTemp("", "witness")
	} else if o.folder, err = filepath.Abs(o.folder); err == nil {
		err = os.MkdirAll(o.folder, 0o700)
	}
	if err == nil && o.program == "" {
		o.program, err = build(ctx, o.folder)
		defer os.Remove(o.program)
	} else if err == nil {
		o.program, err = filepath.Abs(o.program)
	}
	if err == nil && o.old != "" {
		o.old, err = filepath.Abs(o.old)
	}
	if err != nil {
		return err
	}
	trials, err := o.trials()
	if err != nil {
		return err
	}
	fmt.Printf("seed %d; logs in %s\n", o.seed, o.folder)
	failures := make([]error, len(trials))
	var group sync.WaitGroup
	for i, t := range trials {
		t.folder = filepath.Join(o.folder, fmt.Sprintf("%s-seed%d", t.name, t.seed))
		group.Go(func() {
			if err := t.run(ctx); err != nil {
				failures[i] = fmt.Errorf("%s: %w", t.name, err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

func (t trial) run(ctx context.Context) error {
	if err := os.Mkdir(t.folder, 0o700); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(t.folder, "witness.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	v := newVerdict()
	e, err := t.play(ctx, v, log)
	var text strings.Builder
	checks := slices.Concat(watchChecks, playChecks, watchBundleChecks, playBundleChecks)
	if t.old != "" {
		checks = append(checks, checkOldClients)
	}
	checks = slices.DeleteFunc(checks, func(c check) bool {
		return c == checkQuiet && t.old != "" || c == checkQuorum && e != nil && len(e.blackouts) == 0
	})
	err = conclude(io.MultiWriter(log, &text), v, e, err, checks)
	fmt.Printf("\n== %s\n%s", t.name, text.String())
	if t.caughtBy != "" {
		if err = nil; v.breaches[t.caughtBy] == 0 {
			err = fmt.Errorf("the planted fault did not break %s", t.caughtBy)
		}
	}
	if err == nil {
		for _, name := range []string{"data", "old"} {
			folders, _ := filepath.Glob(filepath.Join(t.folder, "*", name))
			for _, folder := range folders {
				err = errors.Join(err, os.RemoveAll(folder))
			}
		}
	}
	return err
}
