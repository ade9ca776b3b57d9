// Package sim runs a whole network of real replicas in one goroutine, on
// simulated time, disks and links, and judges what they do.
//
// A Scenario decides everything, and Draw makes one from a seed, so a seed and a
// commit replay any failure. A run has three phases: a storm of faults under
// traffic; a calm, in which every honest operator must come back and order
// fresh transactions; and a quiet, in which memory must drain.
//
// What stands in for package node is here, and no more: the goroutines and
// the sockets. The judge shares no rule with the code that it judges.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"tidewater/internal/core/rules"
	"tidewater/lab/agenda"
	"tidewater/protocol"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// epoch is the true time at which every run starts.
var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// Outcome is what a run came to.
type Outcome struct {
	// Violation is the first broken promise, or nil.
	Violation *Violation
	// History is a digest of every message and its time.
	History uint64
	// Length is the simulated time. Resumed and Settled count from the end of the
	// storm to the first new receipt, and to when all honest operators were back.
	Length, Resumed, Settled time.Duration
	// Seen counts what happened, to show what the runs reach.
	Seen map[string]int
}

// Violation is a broken promise.
type Violation struct {
	At time.Duration
	// Rule is the same for all violations of one kind.
	Rule, Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s, at %v: %s", v.Rule, v.At, v.Detail) }

// world is one run.
type world struct {
	Scenario
	// genesis learns of every committee that any process does, and first of none.
	genesis, first *protocol.Genesis
	keys           []*protocol.PrivateKey
	later          map[protocol.PublicKey]*protocol.PrivateKey // the keys of later committees
	random         *rand.Rand
	trace          io.Writer // or nil
	shedsNothing   bool      // doors do not refuse at random in the storm
	shedsAll       bool      // every door refuses all as busy
	startsSafely   bool      // nor does the power fail at random in a start
	dearWork       bool      // relays, and frames on closed streams, cost what was assumed before they were measured
	impatient      bool      // the crowd waits no longer for a slow operator than for a faulty one, like the real client

	now    time.Duration
	agenda agenda.Agenda[task]

	machines []*machine // one for each operator, and then the twins
	network  network
	clients  clients
	bundlers *bundlers
	crowd    *crowd // nil unless there is a surge
	aimer    aimer
	judge    judge
	outcome  Outcome
}

// task is something to do, in a process or, if that is nil, outside all.
type task struct {
	in *process
	do func()
}

// Run plays a scenario. It writes what happens to trace, unless that is nil.
func Run(s Scenario, trace io.Writer) Outcome {
	w := newWorld(s, trace)
	return w.guard(w.play)
}

func newWorld(s Scenario, trace io.Writer) *world {
	w := &world{Scenario: s, random: rand.New(rand.NewPCG(s.Seed, 1)), trace: trace, outcome: Outcome{Seen: map[string]int{}}}
	draft := protocol.Genesis{Name: "simulation", Leaders: s.leaders(w.random.Perm(s.Operators)),
		Params: protocol.Params{Tick: protocol.SpanOf(s.Tick), MaxExpiry: protocol.SpanOf(s.MaxExpiry), MaxPayload: s.Scale.Payload}}
	for i := range s.Operators {
		w.keys = append(w.keys, protocol.KeyFromSeed([32]byte{1, byte(i)}))
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("operator-", i), Key: w.keys[i].Public()})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		panic(fmt.Sprintf("sim: %v", err))
	}
	w.genesis, w.later = g.Remembering(), map[protocol.PublicKey]*protocol.PrivateKey{}
	w.first = w.genesis.Keeping(nil)
	return w
}

// guard runs play until it ends, a rule is broken or anything panics.
func (w *world) guard(play func()) (outcome Outcome) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Violation:
			w.outcome.Violation = cause
		default:
			w.outcome.Violation = &Violation{w.now, RulePanic, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		w.outcome.Length = w.now
		outcome = w.outcome
	}()
	play()
	return w.outcome
}

func (w *world) play() {
	w.begin()
	w.judge.timeWaits()
	w.judge.watchesHalts = true
	w.finish()
}

func (w *world) finish() {
	w.runUntil(w.Storm)
	w.aimer.finish()
	w.calm()
	w.quiet()
	w.judge.conclude()
}

func (w *world) begin() {
	for operator := range w.Operators {
		w.addMachine(operator)
	}
	for _, operator := range w.Twins {
		for _, m := range []*machine{w.machines[operator], w.addMachine(operator)} {
			if m.twin = true; w.Lying {
				m.liar = m.newLiar()
			}
		}
	}
	for _, operator := range w.Liars {
		m := w.machines[operator]
		m.twin, m.liar = true, &liar{machine: m, omit: pick(dice{w.random}, 0, 0, 4), bundleLies: m.drawBundleLies()}
	}
	w.openPlot()
	w.openNetwork()
	w.openJudge()
	w.aimer = aimer{world: w, left: w.Aims}
	w.openClients()
	if slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == Surge }) {
		w.openCrowd()
	}
	for _, m := range w.machines {
		m.bootAfter(w.upTo(300 * time.Millisecond))
	}
	for _, fault := range w.Faults {
		w.schedule(fault)
	}
	if w.Upgrade {
		for _, m := range w.machines {
			m.book = rules.Known[:len(rules.Known)-1]
		}
		w.upgradeOnceBegun(nil)
	}
	w.change(0)
}

func (w *world) runUntil(end time.Duration) {
	for {
		due, ok := w.agenda.Next()
		if !ok || due > end {
			w.now = max(w.now, end) // a story may outlast its storm
			return
		}
		next, _ := w.agenda.Take(due)
		w.now = due
		switch p := next.in; {
		case p == nil:
			next.do()
		case p.dead:
		case p.paused:
			p.frozen = append(p.frozen, next.do)
		default:
			next.do()
		}
		w.judge.stepped(next.in)
		w.aimer.stepped(next.in)
	}
}

func (w *world) after(delay time.Duration, do func()) { w.agenda.Add(w.now+delay, task{nil, do}) }

// upTo draws a length of time below limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(max(int64(limit), 1)))
}

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }

// trueTime is what a perfect clock would read.
func (w *world) trueTime() protocol.Stamp { return protocol.StampOf(epoch.Add(w.now)) }

// violate ends the run.
func (w *world) violate(rule, format string, args ...any) {
	panic(&Violation{w.now, rule, fmt.Sprintf(format, args...)})
}

func (w *world) see(what string) { w.outcome.Seen[what]++ }

func (w *world) say(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}
