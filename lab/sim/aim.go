package sim

import (
	"fmt"
	"time"

	"tidewater/internal/replica"
	"tidewater/protocol"
)

// Cue is a step of a checkpoint or a join. Few faults that are drawn by the clock fall between two of them.
type Cue string

// The cues, in the order in which they come.
const (
	CommitsCheckpoint Cue = "commits a checkpoint"
	StoresCheckpoint  Cue = "stores a checkpoint's block"
	Searches          Cue = "asks for offers"
	Offers            Cue = "offers a checkpoint"
	FetchesCheckpoint Cue = "asks for a checkpoint"
	FetchesWindow     Cue = "asks for a window"
	Restores          Cue = "orders or restores as it joins"
	Jumps             Cue = "jumps"
	Refills           Cue = "asks for bodies"
)

// Target says whom an Aim strikes.
type Target string

// The targets.
const (
	Itself    Target = "itself"
	TheOthers Target = "all the others"
	Everybody Target = "everybody"
	Anybody   Target = "some"
	// TheFirst is whoever gave the first aim's cue, and so may know what nobody else does. Others follow, up to f.
	TheFirst Target = "the first, and up to f"
	// NotTheFirst is f others, so that the quorum needs that one.
	NotTheFirst Target = "f others than the first"
)

// Aim is a fault that waits for a cue. Each of a scenario's aims waits for the one before it.
type Aim struct {
	// After is the time from the last aim, or from the start, for which cues are let pass.
	After time.Duration
	Cue   Cue
	// Steps is how many more the operator that gave the cue takes before the fault strikes.
	Steps  int
	Kind   Kind
	Target Target
	// Each operator is struck for For, and for up to Spread more.
	For, Spread time.Duration
}

func (a Aim) String() string {
	return fmt.Sprintf("after %v, %d steps from when one %s: %s of %s for %v (and up to %v)", a.After, a.Steps, a.Cue, a.Kind, a.Target, a.For, a.Spread)
}

// aimer plays a scenario's aims.
type aimer struct {
	*world
	left  []Aim
	since time.Duration
	first *machine
	cued  *process // has given the next aim's cue
	steps int      // that it has taken since
}

func (a *aimer) awaits(cue Cue) bool {
	return len(a.left) > 0 && a.cued == nil && a.left[0].Cue == cue && a.now >= a.since+a.left[0].After
}

func (a *aimer) cue(p *process, cue Cue) {
	if a.awaits(cue) && !p.twin {
		a.cued, a.steps = p, 0
	}
}

// sent takes the cues in a message.
func (a *aimer) sent(p *process, message []byte) {
	switch {
	case message[0] != tagCatchup:
	case isCatchup(message, kindAsk):
		a.cue(p, Searches)
	case a.awaits(Offers) && len(offersIn(message)) > 0:
		a.cue(p, Offers)
	case isCatchup(message, kindGetChunk):
		a.cue(p, FetchesCheckpoint)
	case asksForBodies(message):
		a.cue(p, Refills)
	case asksForEntries(message):
		a.cue(p, FetchesWindow)
	}
}

// staged takes the cues in a stage's work, before which the archive had a head.
func (a *aimer) staged(p *process, stage replica.Stage, before *protocol.Certificate) {
	if head := p.archive.Head(); head != before && head.Result.HasCheckpoint() {
		a.cue(p, StoresCheckpoint)
	}
	if stage == replica.Order && a.awaits(Restores) && p.replica.Status().State == replica.Joining {
		a.cue(p, Restores)
	}
}

// stepped strikes if the time has come.
func (a *aimer) stepped(p *process) {
	switch {
	case a.cued == nil:
	case a.cued.dead || a.now >= a.Storm:
		a.cued = nil
	case a.cued != p:
	case a.steps < a.left[0].Steps:
		a.steps++
	default:
		aim := a.left[0]
		if a.left, a.since, a.cued = a.left[1:], a.now, nil; a.first == nil {
			a.first = p.machine
		}
		a.see("aimed at one that " + string(aim.Cue))
		a.strike(aim, p.machine)
	}
}

// finish strikes with the losses whose cues never came.
func (a *aimer) finish() {
	for _, aim := range a.left {
		if aim.Kind.makesFaulty() && a.first != nil {
			a.strike(aim, a.first)
		}
	}
	a.left, a.cued = nil, nil
}

func (a *aimer) strike(aim Aim, cued *machine) {
	if aim.Target == TheFirst || aim.Target == NotTheFirst {
		cued = a.first
	}
	who := []int{cued.operator}
	for _, operator := range a.random.Perm(a.Operators) {
		if operator != cued.operator {
			who = append(who, operator)
		}
	}
	switch aim.Target {
	case Itself:
		who = who[:1]
	case TheOthers:
		who = who[1:]
	case Anybody:
		who = who[a.random.IntN(2):][:1+a.random.IntN(a.Operators-1)]
	case TheFirst:
		who = who[:a.genesis.F()]
	case NotTheFirst:
		who = who[1:][:a.genesis.F()]
	case Everybody:
	}
	for _, operator := range who {
		length := min(aim.For+a.upTo(aim.Spread), a.Storm-a.now)
		a.machines[operator].befall(Fault{Kind: aim.Kind, Who: who, At: a.now, For: length}, a.emptyBackup())
	}
}
