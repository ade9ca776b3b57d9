package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// readyLimit is how long all operators may take to be ready after a fault.
const readyLimit = 30 * time.Second

// player plays faults one after another. It waits until every operator is
// ready before the next, as the runbook says, so at most f are ever stale.
type player struct {
	*cluster
	record *record
	dice   *rand.Rand
	out    io.Writer
	all    []int
	old    string // the release from which operators are upgraded
	oldTop uint64 // the last block that it was heard to make
}

type episode struct {
	name string
	play func(p *player, ctx context.Context)
}

var deck = []episode{
	{"kill", func(p *player, ctx context.Context) { p.restart(ctx, syscall.SIGKILL, p.victims(), p.span(0, 3), nil) }},
	{"long-kill", func(p *player, ctx context.Context) {
		p.restart(ctx, syscall.SIGKILL, p.victims(), p.span(11, 13), nil)
	}},
	{"stop", func(p *player, ctx context.Context) { p.restart(ctx, syscall.SIGTERM, p.victims(), p.span(0, 1), nil) }},
	{"pause", func(p *player, ctx context.Context) { p.pause(ctx, p.victims(), p.span(.3, 6)) }},
	{"cut-off", func(p *player, ctx context.Context) { p.cut(ctx, p.victims(), p.span(1, 6), true, true) }},
	{"one-way", func(p *player, ctx context.Context) {
		mute := p.dice.IntN(2) == 0
		p.cut(ctx, p.victims(), p.span(1, 5), mute, !mute)
	}},
	{"lossy", func(p *player, ctx context.Context) {
		p.setLossy(true)
		p.restart(ctx, syscall.SIGKILL, p.victims(), p.span(2, 4), nil)
		sleep(ctx, p.span(2, 4))
		p.setLossy(false)
	}},
	{"empty-disk", func(p *player, ctx context.Context) {
		p.restart(ctx, syscall.SIGKILL, p.victims(), p.span(0, 1), p.wipe)
	}},
	{"old-disk", func(p *player, ctx context.Context) {
		p.restart(ctx, syscall.SIGKILL, p.victims(), p.span(0, 1), p.restore)
	}},
	{"recent-disk", func(p *player, ctx context.Context) {
		victims := p.victims()
		for _, i := range victims {
			p.snapshot(i)
		}
		sleep(ctx, p.span(0, 1))
		p.restart(ctx, syscall.SIGKILL, victims, 0, p.restore)
	}},
	{"damaged-disk", func(p *player, ctx context.Context) {
		p.restart(ctx, syscall.SIGKILL, p.victims(), 0, func(i int) { p.damage(i, pick(p.dice, p.dice.Float64(), 1-p.dice.Float64()/50)) })
	}},
	{"relapse", func(p *player, ctx context.Context) {
		order := p.dice.Perm(p.g.n)
		p.restart(ctx, syscall.SIGKILL, order[:p.g.f], 0, func(i int) { p.damage(i, 0.995) })
		if p.awaitReady(ctx, "a damaged disk") {
			p.killAll(ctx, order[p.g.f:2*p.g.f])
		}
	}},
	{"killed-while-joining", func(p *player, ctx context.Context) {
		victims := p.victims()
		p.restart(ctx, syscall.SIGKILL, victims, 0, p.wipe)
		for range 3 {
			sleep(ctx, p.span(.05, .8))
			p.restart(ctx, syscall.SIGKILL, victims, 0, nil)
		}
	}},
	{"kill-all", func(p *player, ctx context.Context) { p.killAll(ctx, nil) }},
	{"kill-all-and-lose-disks", func(p *player, ctx context.Context) { p.killAll(ctx, p.victims()) }},
	{"pause-quorum", func(p *player, ctx context.Context) {
		p.pause(ctx, p.dice.Perm(p.g.n)[:p.g.n-p.g.quorum+1], p.span(1, 4))
	}},
	{"split", func(p *player, ctx context.Context) {
		p.cut(ctx, p.dice.Perm(p.g.n)[:p.g.n/2], p.span(2, 10), true, true)
	}},
}

// planted faults break the rules on purpose. The named check must notice.
var planted = []struct {
	episode
	caughtBy check
}{
	{episode{"amnesia", func(p *player, ctx context.Context) {
		sleep(ctx, time.Second)
		p.restart(ctx, syscall.SIGKILL, p.all, 0, p.restore)
		sleep(ctx, 6*time.Second)
	}}, checkSaved},
	{episode{"leaky-split", func(p *player, ctx context.Context) { p.cut(ctx, p.all[:p.g.n/2], 2*time.Second, false, false) }}, checkQuorum},
	{episode{"secret-outage", func(p *player, ctx context.Context) {
		hold := func(held bool) {
			p.eachPath(p.all[:p.g.n/2], func(out, in *path) { out.held.Store(held); in.held.Store(held) })
		}
		hold(true)
		sleep(ctx, 7*time.Second)
		hold(false)
	}}, checkBounded},
	{episode{"late-doors", func(p *player, ctx context.Context) { p.holdBehindDoors(ctx, time.Second) }}, checkPairs},
	{episode{"swallowing-doors", func(p *player, ctx context.Context) { p.holdBehindDoors(ctx, time.Hour) }}, checkAnswered},
}

// holdBehindDoors has every second door seem to read frames, and pass them on late. A real door would refuse
// what it cannot pass on, so the witness sends the barrier and holds the frame back itself.
func (p *player) holdBehindDoors(ctx context.Context, delay time.Duration) {
	p.record.plantedDelay.Store(int64(delay))
	sleep(ctx, 4*time.Second)
	p.record.plantedDelay.Store(0)
	sleep(ctx, 2*time.Second)
}

// named picks faults that are known to exist.
func named(from []episode, names ...string) (episodes []episode) {
	for _, name := range names {
		episodes = append(episodes, from[slices.IndexFunc(from, func(e episode) bool { return e.name == name })])
	}
	return episodes
}

func (p *player) span(low, high float64) time.Duration {
	return time.Duration((low + p.dice.Float64()*(high-low)) * float64(time.Second))
}

func (p *player) say(format string, details ...any) {
	fmt.Fprintf(p.out, "%s %8v  %s\n", time.Now().UTC().Format("15:04:05.000"), p.record.clock(time.Now()), fmt.Sprintf(format, details...))
}

// victims picks f operators, among them the leader half of the time.
func (p *player) victims() []int {
	order := p.dice.Perm(p.g.n)
	if p.dice.IntN(2) == 0 {
		p.record.with(func() {
			leader := slices.Index(order, p.g.Leaders[p.record.view%uint64(p.g.n)])
			order[0], order[leader] = order[leader], order[0]
		})
	}
	return order[:p.g.f]
}

// hold lets a fault of count operators last, and tells the record what it rules out.
func (p *player) hold(ctx context.Context, count int, length time.Duration) {
	began := time.Now()
	sleep(ctx, length)
	p.record.with(func() {
		if count > p.g.f {
			p.record.outages = append(p.record.outages, interval{began, time.Now()})
		}
		// A signal takes a moment to stop a process.
		if p.g.n-count < p.g.quorum {
			p.record.blackouts = append(p.record.blackouts, interval{began.Add(100 * time.Millisecond), time.Now()})
		}
	})
}

func (p *player) restart(ctx context.Context, signal syscall.Signal, victims []int, down time.Duration, spoil func(int)) {
	p.say("  %v %v for %v", signal, victims, down.Round(time.Millisecond))
	p.end(signal, victims...)
	for _, i := range victims {
		if spoil != nil {
			spoil(i)
		}
	}
	p.hold(ctx, len(victims), down)
	p.start(victims...)
}

func (p *player) killAll(ctx context.Context, forgetful []int) {
	p.restart(ctx, syscall.SIGKILL, p.dice.Perm(p.g.n), p.span(.3, 2), func(i int) {
		if slices.Contains(forgetful, i) {
			spoil := p.dice.IntN(2)
			p.say("  operator %d gets an %s disk", i, []string{"empty", "old"}[spoil])
			[]func(int){p.wipe, p.restore}[spoil](i)
		}
	})
}

func (p *player) pause(ctx context.Context, victims []int, length time.Duration) {
	p.say("  paused %v for %v", victims, length.Round(time.Millisecond))
	// A paused core's separate doors go on reading.
	defer p.record.stalled(p.doorsOf(victims, 0, 1))()
	p.signal(syscall.SIGSTOP, victims...)
	p.hold(ctx, len(victims), length)
	p.signal(syscall.SIGCONT, victims...)
}

func (p *player) cut(ctx context.Context, group []int, length time.Duration, outward, inward bool) {
	reset := p.dice.IntN(3) == 0 && outward && inward
	p.say("  cut %v for %v (out %v, in %v, reset %v)", group, length.Round(time.Millisecond), outward, inward, reset)
	set := func(on bool) {
		p.eachPath(group, func(out, in *path) {
			out.held.Store(on && outward && !reset)
			in.held.Store(on && inward && !reset)
			out.broken.Store(on && reset)
			in.broken.Store(on && reset)
		})
	}
	set(true)
	p.hold(ctx, len(group), length)
	set(false)
}

func (p *player) awaitReady(ctx context.Context, after string) bool {
	began := time.Now()
	var late error
	ready := await(ctx, readyLimit, 50*time.Millisecond, func() bool {
		for i, o := range p.g.Operators {
			err := call(ctx, o.ClientURL+"/health/ready", nil, new(any))
			if err == nil && p.doors != nil {
				err = errors.Join(p.g.listsItsDoors(ctx, door{i, 0}), p.g.listsItsDoors(ctx, door{i, 1}))
			}
			if err != nil {
				late = fmt.Errorf("operator %d: %w", i, err)
				return false
			}
		}
		return true
	})
	p.say("  ready: %v, after %v", ready, time.Since(began).Round(time.Millisecond))
	return p.verdict.require(checkRecovery, ready, "not all were ready %v after %s: %v", readyLimit, after, late)
}

func (p *player) play(ctx context.Context, episodes []episode) {
	if !p.awaitReady(ctx, "the start") {
		return
	}
	sleep(ctx, time.Second)
	for _, i := range p.all {
		p.snapshot(i)
	}
	for _, e := range episodes {
		sleep(ctx, p.span(0, 1.5))
		p.say("%s", e.name)
		if e.play(p, ctx); !p.awaitReady(ctx, e.name) {
			return
		}
	}
	sleep(ctx, time.Second)
}

// game is one run of operators that the witness starts itself.
type game struct {
	limits
	program, old, folder string
	n, rate              int
	doors                bool
	seed                 uint64
	episodes             []episode
}

// shuffled returns every fault in a seeded order. A last crash of all makes every receipt prove itself from disk.
func shuffled(seed uint64, more ...episode) []episode {
	episodes := slices.Concat(deck, more)
	dice(seed, 2).Shuffle(len(episodes), func(i, j int) { episodes[i], episodes[j] = episodes[j], episodes[i] })
	return append(episodes, episode{"kill-all", func(p *player, ctx context.Context) { p.killAll(ctx, nil) }})
}

func (g game) play(ctx context.Context, v *verdict, out io.Writer) (*evidence, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d := dice(g.seed, 3)
	c, err := newCluster(ctx, cmp.Or(g.old, g.program), g.folder, g.n, g.doors, d, v)
	if err != nil {
		return nil, err
	}
	c.program = g.program
	p := &player{cluster: c, record: newRecord(c.g, nil, v), dice: d, out: out, all: d.Perm(g.n), old: g.old}
	c.start(p.all...)
	doors := c.doorsOf(p.all, 0, 1)
	c.startDoors(doors)
	everything := func() []*process { return append(c.doorProcesses(doors), c.processes...) }
	defer func() { c.finish(syscall.SIGKILL, everything()) }()
	s := session{record: p.record, limits: g.limits, seed: g.seed, rate: g.rate, live: true, quiet: g.old == ""}
	e, err := s.observe(ctx, func(ctx context.Context) { p.play(ctx, g.episodes) })
	if err == nil && e.stamps != nil {
		// The reports say when IDs count, and so which stamps are judged. They must not excuse themselves.
		naming := e.stamps.naming
		v.require(checkReports, naming == 1, "transactions count by ID late or never: the naming is %d", naming)
	}
	if err == nil {
		_, err := c.run(ctx, "audit", "--skip-signatures")
		v.require(checkAudit, err == nil, "%v", err)
		if g.old != "" {
			p.auditOld(ctx)
		}
	}
	c.finish(syscall.SIGTERM, everything())
	v.note("operators' logs: %v", c.complaints())
	return e, err
}
