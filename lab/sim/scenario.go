package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidewater/internal/core/rules"
)

// Scenario is all that a run depends on.
type Scenario struct {
	// Seed decides whatever the other fields leave open.
	Seed            uint64
	Operators       int
	Tick, MaxExpiry time.Duration
	// Delay is the longest one-way delay of a healthy link.
	Delay time.Duration
	// Gap is the mean time between client frames.
	Gap time.Duration
	// Slowness is how many times slower than a real core each machine is. With zero, work takes no time.
	Slowness int
	// Sliced lets other workers, and a change of a machine's speed, interrupt long jobs.
	Sliced bool
	// HeldBytes is replica.Config's.
	HeldBytes int
	// RetainBytes, unless zero, turns retention on.
	RetainBytes int64
	// Cramped gives the doors and desks limits that a few transactions reach, and slow checks.
	Cramped bool
	// Hasty has operators join as they do under a heavy load: see replica.Config.BusyCalls.
	Hasty bool
	// KeyNotes lets the operators write beside their keys: see replica.KeyNote.
	KeyNotes bool
	// Twins are the operators whose key runs on two machines.
	Twins []int
	// Lying makes the twins sign nonsense too.
	Lying bool
	// Liars are operators that lie about bundles, and never fork, so that their reports go on counting.
	Liars []int
	// Bundles adds clients of format 2.
	Bundles bool
	// Upgrade starts the network on the rules before the newest. One of the Changes then brings those.
	Upgrade bool
	// Lost is how many more operators die for good as the storm ends, if f allows.
	Lost int
	// Storm is when every fault ends.
	Storm   time.Duration
	Faults  []Fault
	Changes []Change
	Aims    []Aim
	Scale   Scale
	Plot    Plot
}

// Kind is a kind of fault.
type Kind string

// The kinds of fault. Those from WrongClock on make an operator faulty, and are
// skipped if that would make more than f faulty.
const (
	PowerCut  Kind = "power cut" // at once, or in the middle of one of the next writes
	Kill      Kind = "kill"      // the process dies and the page cache does not
	Stop      Kind = "stop"      // an orderly shutdown
	Pause     Kind = "pause"
	Relapse   Kind = "relapse"   // a kill, and power cuts as soon as it has caught up
	Partition Kind = "partition" // from all others
	Deaf      Kind = "deaf"      // hears none of the others
	Mute      Kind = "mute"      // is heard by none of the others
	Sever     Kind = "sever"     // one class of link to some of the others is down
	Cloister  Kind = "cloister"  // its bulk links are down, but for those to liars
	Tangle    Kind = "tangle"    // among these, ever other links lose all one way
	Coup      Kind = "coup"      // whoever leads is left alone with a certificate, again and again
	Flaky     Kind = "flaky"     // connections drop, with what they carry
	SlowLinks Kind = "slow links"
	SlowDisk  Kind = "slow disk"
	SlowStage Kind = "slow stage"
	FullDisk  Kind = "full disk"
	Surge     Kind = "surge" // a crowd offers twice what the network carries

	WrongClock Kind = "wrong clock" // restarts with its wall clock off by Amount, for good
	Suspend    Kind = "suspend"     // a pause in which the monotonic clock stands still
	OldDisk    Kind = "old disk"    // restarts from a backup that is Amount old
	EmptyDisk  Kind = "empty disk"
	Damage     Kind = "damage" // bits of synced data flip
	Death      Kind = "death"  // for good
)

func (k Kind) makesFaulty() bool {
	return slices.Contains([]Kind{WrongClock, Suspend, OldDisk, EmptyDisk, Damage, Death}, k)
}

// disturbs reports whether the fault can hold up operators that run and are not faulty.
func (k Kind) disturbs() bool {
	return !k.makesFaulty() && !slices.Contains([]Kind{PowerCut, Kill, Stop, Pause, Relapse}, k)
}

// Fault befalls some operators for a while.
type Fault struct {
	Kind    Kind
	Who     []int
	At, For time.Duration
	// Amount is the extra delay of a slow fault, or as the kind says.
	Amount time.Duration
}

func (f Fault) String() string {
	text := fmt.Sprintf("%s of %v at %v for %v", f.Kind, f.Who, f.At, f.For)
	if f.Amount != 0 {
		text += fmt.Sprintf(" (%v)", f.Amount)
	}
	return text
}

func (s Scenario) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d: %d operators, twins %v (lying %t), liars %v, bundles %t, %d lost, tick %v, expiry %v, delay %v, a frame every %v, retain %d, cramped %t, hasty %t, key notes %t, slowness %d, storm of %v",
		s.Seed, s.Operators, s.Twins, s.Lying, s.Liars, s.Bundles, s.Lost, s.Tick, s.MaxExpiry, s.Delay, s.Gap, s.RetainBytes, s.Cramped, s.Hasty, s.KeyNotes, s.Slowness, s.Storm)
	for _, f := range s.Faults {
		fmt.Fprintf(&b, "\n  %v", f)
	}
	for _, c := range s.Changes {
		fmt.Fprintf(&b, "\n  %v", c)
	}
	for _, a := range s.Aims {
		fmt.Fprintf(&b, "\n  %v", a)
	}
	if s.Plot != (Plot{}) {
		fmt.Fprintf(&b, "\n  %v", s.Plot)
	}
	if s.Scale != (Scale{}) {
		fmt.Fprintf(&b, "\n  %v", s.Scale)
	}
	return b.String()
}

// kinds repeats those that have the most ways to go wrong.
var kinds = []Kind{PowerCut, PowerCut, PowerCut, Kill, Stop, Pause, Suspend, Relapse, Partition, Partition, Deaf, Mute, Sever, Tangle, Coup, Flaky, SlowLinks,
	SlowDisk, SlowStage, FullDisk, WrongClock, OldDisk, OldDisk, EmptyDisk, Damage}

// drawsSurges is false in the build of small-constants, whose batches cannot carry one.
const drawsSurges = true

// dice draws a scenario.
type dice struct{ *rand.Rand }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) millis(low, high int) time.Duration {
	return time.Duration(low+d.IntN(high-low+1)) * time.Millisecond
}

// Draw returns the scenario of a seed. Each uses only some kinds of fault, so
// that the rarer pairs of them meet too.
func Draw(seed uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	s := Scenario{Seed: seed, Hasty: seed%2 == 0, Operators: 5, Tick: pick[time.Duration](d, 20, 50, 100, 100, 100, 100, 100, 100) * time.Millisecond,
		MaxExpiry: d.millis(2000, 6000), Delay: d.millis(1, 120), Gap: d.millis(150, 600), Storm: d.millis(5000, 16000)}
	if d.IntN(10) == 0 {
		s.Operators = 9
	}
	if d.IntN(8) == 0 {
		s.Storm *= pick[time.Duration](d, 2, 2, 2, 4)
	}
	if d.IntN(6) == 0 {
		s.RetainBytes = 200 << 10
	}
	if f := (s.Operators - 1) / 4; d.IntN(4) == 0 {
		s.Twins, s.Lying = d.Perm(s.Operators)[:1+d.IntN(f)], d.IntN(2) == 0
	}
	s.Lost = pick(d, 0, 0, 2)
	if d.IntN(16) == 0 {
		s.Gap /= 10
	}
	var some []Kind
	for range 1 + d.IntN(6) {
		some = append(some, pick(d, kinds...))
	}
	for range 2 + d.IntN(7) {
		fault := d.fault(&s, pick(d, some...))
		if len(s.Faults) > 0 && d.IntN(3) == 0 {
			// Recovery is most at risk from the next fault.
			last := s.Faults[len(s.Faults)-1]
			fault.At = min(last.At+pick(d, 0, last.For)+d.millis(0, 600), s.Storm-time.Millisecond)
		}
		s.Faults = append(s.Faults, fault)
	}
	if d.IntN(6) == 0 {
		// The hardest return: the quorum needs a laggard, whose helpers have just restarted.
		everyone := d.Perm(s.Operators)
		s.Lost, s.Faults = 2, append(s.Faults, Fault{Kind: Kill, Who: everyone[:1], At: d.millis(0, 3000), For: s.Storm},
			Fault{Kind: PowerCut, Who: everyone[:1+d.IntN(s.Operators)], At: s.Storm - d.millis(1, 3000), For: d.millis(1, 3000)})
	}
	s.Cramped, s.KeyNotes = d.IntN(2) == 0, d.IntN(2) == 0
	s.Slowness = pick(d, 1, 10, crowdSlowness)
	if d.IntN(16) == 0 && drawsSurges && !s.Cramped && s.RetainBytes == 0 { // a crowd would never fit those
		s.Slowness = crowdSlowness
		s.Faults = append(s.Faults, Fault{Kind: Surge, Who: []int{0}, At: s.Storm - d.millis(2000, 5000), For: s.Storm})
	}
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	dice{rand.New(rand.NewPCG(seed, 3))}.addBundles(&s)
	return s
}

func (d dice) addBundles(s *Scenario) {
	if s.Bundles = d.IntN(8) > 0; !s.Bundles {
		return
	}
	// Liars take only those of the f seats that no fault may need.
	free := (s.Operators-1)/4 - len(s.Twins)
	if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind.makesFaulty() }) {
		free--
	}
	if honest := slices.DeleteFunc(d.Perm(s.Operators), func(operator int) bool { return slices.Contains(s.Twins, operator) }); free > 0 && d.IntN(4) > 0 {
		s.Liars = honest[:1+d.IntN(free)]
	}
	if s.Upgrade = d.IntN(6) == 0; s.Upgrade {
		s.Changes = []Change{{At: d.millis(1000, int(s.Storm/ms)*2/3), Edition: rules.Known.Newest()}}
	}
}

func (d dice) fault(s *Scenario, kind Kind) Fault {
	n, storm := s.Operators, int(s.Storm/time.Millisecond)
	f := Fault{Kind: kind, At: d.millis(0, storm-1), Who: d.Perm(n)[:pick(d, 1, 1, 1, (n-1)/4, 1+d.IntN(n), 1+d.IntN(n), n)],
		For: pick(d, d.millis(1, 300), d.millis(300, 2000), d.millis(300, 2000), d.millis(2000, 8000), d.millis(2000, storm))}
	switch kind {
	case Tangle:
		f.Who = d.Perm(n)[:n-d.IntN(3)]
	case Coup:
		f.Who = f.Who[:1]
	case SlowLinks, SlowDisk, SlowStage:
		f.Amount = pick(d, d.millis(10, 200), d.millis(200, 1500))
	case WrongClock:
		f.Amount = pick(d, d.millis(100, 3000), time.Hour, 24*365*time.Hour) * pick[time.Duration](d, 1, -1)
	case OldDisk:
		f.Amount = pick(d, d.millis(1, 500), d.millis(500, storm))
	}
	return f
}
