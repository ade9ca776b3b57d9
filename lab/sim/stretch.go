package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewater/protocol"
)

// Scale brings within a small run's reach the code that waits for a high rate or a large size.
// A field that is zero leaves its threshold as it is.
type Scale struct {
	// Shrink is that of replica.Config and archive.Options.
	Shrink int
	// These are replica.Config's.
	ShrinkBlocks, BusyCalls, UnprovenCalls, RetainTxs, UnsyncedBytes, LingerBytes, NamesBytes int
	// RecentBytes is archive.Options's, in place of the simulator's usual 2 KiB.
	RecentBytes int
	// Payload is the most bytes in a call of the ordinary clients, in place of a few hundred.
	Payload int
}

func (s Scale) String() string {
	type fields Scale
	return fmt.Sprintf("scaled to %+v", fields(s))
}

// Stretch adds to a drawn scenario a Scale and, in most, some Aims. It draws with dice of its own, so the rest stays as it was.
func Stretch(s Scenario) Scenario {
	d := dice{rand.New(rand.NewPCG(s.Seed, 4))}
	s.Scale = Scale{Shrink: pick(d, 0, 16, 32, 32, 64, 1024), BusyCalls: pick(d, 0, 1, 1, 1, 8), UnprovenCalls: pick(d, 0, 0, 4, 64),
		RetainTxs: pick(d, 0, 0, 1, 32), UnsyncedBytes: pick(d, 0, 0, 0, 64<<10), LingerBytes: pick(d, 0, 0, 0, 4<<10),
		RecentBytes: pick(d, 0, 0, 0, 1<<20)}
	s.Scale.NamesBytes = pick(dice{rand.New(rand.NewPCG(s.Seed, 14))}, 0, 0, 1, 1<<10)
	if slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == Surge }) {
		return s.withoutLimitsOnLoad()
	}
	if d.IntN(3) == 0 {
		if s.Scale.Payload = pick(d, 1000, 4096, protocol.MaxPayload, protocol.MaxPayload); s.Gap < 100*ms {
			s.Scale.Payload = min(s.Scale.Payload, 4096) // more would be a surge
		}
		s.RetainBytes *= int64(s.Scale.Payload / 500)
	}
	s.HeldBytes = pick(d, 0, 0, 0, 64<<10)
	if d.IntN(4) > 0 {
		s.delay(max(leastAimedStorm-s.Storm, 0))
		s.Aims = d.aims()
	}
	return s
}

// leastAimedStorm has room for a crash, a join and a loss.
const leastAimedStorm = 12 * second

// delay lengthens the storm at its start.
func (s *Scenario) delay(by time.Duration) {
	s.Storm, s.Faults, s.Changes = s.Storm+by, slices.Clone(s.Faults), slices.Clone(s.Changes)
	for i := range s.Faults {
		s.Faults[i].At += by
	}
	for i := range s.Changes {
		s.Changes[i].At += by
	}
}

// withoutLimitsOnLoad is for a surge, which is a high rate already, and must be carried by operators of the usual size.
func (s Scenario) withoutLimitsOnLoad() Scenario {
	s.Scale = Scale{Shrink: s.Scale.Shrink, RecentBytes: s.Scale.RecentBytes}
	return s
}

var (
	checkpointCues = []Cue{CommitsCheckpoint, StoresCheckpoint, StoresCheckpoint}
	joinCues       = []Cue{Searches, Offers, FetchesCheckpoint, FetchesWindow, Restores, Jumps, Jumps, Refills}
)

// aims draws a crash at a checkpoint, more in the joins and checkpoints that follow, and then a loss.
func (d dice) aims() []Aim {
	first := d.crash(pick(d, checkpointCues...))
	if first.After = d.millis(1000, 4500); d.IntN(2) == 0 { // long enough away to have to join
		first.Target, first.For, first.Spread = Itself, d.millis(2500, 9000), 0
	}
	aims := []Aim{first}
	for range d.IntN(3) {
		aims = append(aims, d.crash(pick(d, pick(d, joinCues...), pick(d, joinCues...), pick(d, checkpointCues...))))
	}
	loss := d.crash(pick(d, joinCues...))
	loss.Kind, loss.Target = pick(d, Death, Death, EmptyDisk), pick(d, TheFirst, NotTheFirst)
	return append(aims, loss)
}

func (d dice) crash(cue Cue) Aim {
	return Aim{Cue: cue, Steps: pick(d, 0, 0, d.IntN(4), d.IntN(40)), Kind: pick(d, Kill, Kill, PowerCut, PowerCut, Stop),
		Target: pick(d, Itself, TheOthers, TheOthers, Everybody, Anybody),
		For:    pick(d, d.millis(1, 300), d.millis(300, 3000), d.millis(3000, 6000)), Spread: pick(d, 0, d.millis(0, 500), d.millis(0, 5000))}
}
