//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// calm is the time between a recovery and the next fault.
const calm = 3 * time.Second

type player struct {
	*network
	record *record
	random *rand.Rand
}

type fault struct {
	name string
	// outage says that it leaves no quorum.
	outage bool
	play   func()
}

func (p *player) play() {
	if *control {
		p.record.with(func() { p.record.NewRules = p.record.now() })
		time.Sleep(time.Minute)
		return
	}
	if *old != "" {
		p.upgrade()
	}
	p.fillDisks()
	if *old != "" {
		p.strike(fault{"the rules change, all lose power, and passes begin", true, p.changeRules})
	}
	p.record.with(func() { p.record.NewRules = p.record.now() })
	small := p.scene.Genesis.F() == 1 // so that the liar and one more are too many
	faults := []fault{
		{"one loses power", small, func() { p.restart(time.Second, 5*time.Second, p.honest(1)...) }},
		{"all lose power briefly", true, func() { p.restart(0, 2*time.Second, p.nodes()...) }},
		{"all operators lose power for long", true, func() { p.restart(6*time.Second, 12*time.Second, p.operators...) }},
		{"all operators lose power twice", true, func() {
			p.restart(0, time.Second, p.operators...)
			p.sleep(time.Second, 4*time.Second)
			p.restart(0, time.Second, p.operators...)
		}},
		{"a quorum is paused", true, func() { p.pause(p.honest(len(p.operators) - p.scene.Genesis.Quorum() + 1)) }},
		{"doors and a follower are killed", false, func() {
			p.restart(time.Second, 3*time.Second, append(slices.Clone(p.doors), p.followers[p.random.IntN(len(p.followers))])...)
		}},
		{"a disk is lost", false, func() {
			victim := p.operators[liar]
			if !small {
				victim = p.honest(1)[0]
			}
			victim.end(syscall.SIGKILL)
			must(os.RemoveAll(victim.path("data")))
			must(os.Mkdir(victim.path("data"), 0o700))
			victim.start()
			p.sleep(time.Second, 3*time.Second)
			p.restart(0, time.Second, victim)
			for range 100 { // the liar may stay unready for its lies
				if victim.unready() != "" {
					time.Sleep(100 * time.Millisecond)
				}
			}
		}},
	}
	for _, i := range p.random.Perm(len(faults)) {
		p.strike(faults[i])
	}
	time.Sleep(4 * calm)
}

// fillDisks waits until nodes are about to prune, if they ever will.
func (p *player) fillDisks() {
	for bytes, deadline := 0, time.Now().Add(2*time.Minute); *bulk > 0 && bytes < 240<<20 && time.Now().Before(deadline); time.Sleep(time.Second) {
		bytes = 0
		p.record.with(func() {
			for _, c := range p.record.Calls {
				if c.Trader == "bulk" && c.Outcome == ordered {
					bytes += bulkBytes
				}
			}
		})
	}
}

func (p *player) strike(f fault) {
	p.sleep(calm, 2*calm)
	from := p.record.now()
	f.play()
	to := p.record.now()
	p.awaitHonest(p.record)
	fmt.Printf("%6.1f s: %s, for %.1f s; ready %.1f s later\n", from.Seconds(), f.name, (to - from).Seconds(), (p.record.now() - to).Seconds())
	p.record.with(func() { p.record.Faults = append(p.record.Faults, played{f.name, f.outage, from, to, p.record.now()}) })
}

func (p *player) sleep(low, high time.Duration) { time.Sleep(between(p.random, low, high)) }

func (p *player) honest(count int) (some []*process) {
	for _, i := range p.random.Perm(len(p.operators) - 1)[:count] {
		some = append(some, p.operators[i+1])
	}
	return some
}

func (p *player) restart(low, high time.Duration, some ...*process) {
	for _, one := range some {
		go one.end(syscall.SIGKILL)
	}
	for _, one := range some {
		<-one.ended
	}
	p.sleep(low, high)
	for _, one := range some {
		one.start()
	}
}

func (p *player) pause(some []*process) {
	for _, one := range some {
		one.signal(syscall.SIGSTOP)
	}
	p.sleep(4*time.Second, 12*time.Second)
	for _, one := range some {
		one.signal(syscall.SIGCONT)
	}
}

// upgrade replaces the operators one at a time, and then the doors and the followers.
func (p *player) upgrade() {
	replace := func(some ...*process) {
		for _, one := range some {
			one.end([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[p.random.IntN(2)])
			one.folder = *bin
			one.start()
			p.awaitHonest(p.record)
		}
	}
	order := p.random.Perm(len(p.operators))
	for step, i := range order {
		p.strike(fault{fmt.Sprint("operator ", i, " is upgraded"), p.scene.Genesis.F() == 1, func() { replace(p.operators[i]) }})
		if step == len(order)/2 {
			p.strike(fault{"both releases lose power", true, func() { p.restart(0, 2*time.Second, p.operators...) }})
		}
	}
	p.strike(fault{"doors and followers are upgraded", false, func() { replace(slices.Concat(p.doors, p.followers)...) }})
}

// changeRules cuts the power at or just after the seam.
func (p *player) changeRules() {
	args := []string{"rules", "submit", "--force"}
	for _, one := range p.operators[1:] {
		tool := &process{name: one.name, folder: *bin, program: "tidewater"}
		one.write("approval.json", get(tool.command("rules", "approve").Output()))
		args = append(args, one.path("approval.json"))
	}
	tool := &process{name: p.operators[liar].name, folder: *bin, program: "tidewater"}
	first := tool.command(args...)
	must(first.Start())
	p.sleep(100*time.Millisecond, 1500*time.Millisecond)
	p.nameIssuer()
	p.restart(0, 2*time.Second, p.operators...)
	if first.Wait() == nil {
		return
	}
	// The power went before any operator had saved the change.
	p.awaitHonest(p.record)
	if text, err := tool.command(args...).CombinedOutput(); err != nil {
		p.record.fail("the rules change", "%s", text)
	}
}
