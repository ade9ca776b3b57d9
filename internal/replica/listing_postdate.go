package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// This file decides when the own lane is postdated: see lane.Writer.Postdate.

const (
	// A machine is late while it holds its lane back by over lateBy.
	lateBy = 100 * time.Millisecond
	// It is short once it has been late for shortAfter more than a part in laneMending of the rest of the time. To be late
	// for a few hundredths of the time sets every p99. A change of leader costs more, so that goes by leaderMending.
	shortAfter                 = 3 * lateBy
	laneMending, leaderMending = 32, 8
	// A short leader offers its seat only so often, since voters that are as late leave it there.
	offerEvery = 15 * time.Second
)

// arrears adds up the time for which something is late.
type arrears time.Duration

// note takes how late it is, some time after the last look. One stall counts for no more than lateBy, since it is over.
func (a *arrears) note(late, elapsed, mending time.Duration) {
	if late > lateBy {
		*a = min(*a+arrears(min(elapsed, lateBy)), arrears(2*shortAfter))
	} else {
		*a = max(*a-arrears(elapsed/mending), 0)
	}
}

func (a *arrears) lasting() bool { return *a >= arrears(shortAfter) }

// lateness follows how late this machine is.
type lateness struct {
	// leading is that of the doors and this goroutine, and lane adds the disk, for which a leader's blocks do not wait.
	leading, lane arrears

	passed time.Duration // the time of the last pass
	// unsynced is the height of a segment that was signed by signedAt, until it is durable.
	unsynced uint64
	signedAt time.Duration

	nextOffer time.Duration
}

// noteLateness is called in each pass.
func (sg *signer) noteLateness() {
	l, now := &sg.lateness, sg.now.Since
	if sg.synced.Load() >= l.unsynced {
		l.unsynced, l.signedAt = sg.published, now
	}
	elapsed, doors := now-l.passed, sg.now.Trail.Duration()
	stall := max(elapsed-sg.period().Duration()/2, 0)
	l.leading.note(doors+stall, elapsed, leaderMending)
	l.lane.note(doors+max(stall, now-l.signedAt), elapsed, laneMending)
	l.passed = now
}

// short reports whether this machine keeps its lane late, or cannot follow the others.
func (sg *signer) short() bool { return sg.lateness.lane.lasting() || sg.state.leftBehind() }

// prompt reports whether it would clearly make a better leader than one that offers its seat.
func (sg *signer) prompt() bool {
	return sg.lateness.leading < arrears(lateBy) && !sg.state.leftBehind()
}

// noteCut takes each cut that the leader proposes. A short machine postdates its lane if blocks wait for that, and not
// for most others. It leaves that to any lane that is ahead already, since each one helps liars a little. One that is
// left behind lists next to nothing, and need not. A short leader postdates to be replaced. Never do more than f.
func (sg *signer) noteCut(cut []consensus.Tip, leading bool) {
	n, f, w := sg.Genesis.N(), sg.Genesis.F(), sg.own.writer
	if !sg.short() || !sg.finalRules.Postdates || len(cut) != n {
		return
	}
	var others []protocol.Stamp
	for l, tip := range cut {
		if l != sg.Self {
			others = append(others, tip.Frontier)
		}
	}
	slices.Sort(others)
	nth := func(rank int) protocol.Stamp { return others[len(others)-rank] }
	middle := nth(2*f + 1)
	needed := nth(n-f) < middle-lane.FarApart
	timely := sg.now.trueClock()-middle < 2*lane.FarApart+sg.tick() // or else all are late, and a postdated lane would not show
	last := cut[sg.Self].Frontier-w.Postdated(sg.now.Clock) < middle-protocol.SpanOf(lateBy)
	ahead := min(middle+lane.FarApart, sg.now.trueClock()+protocol.SpanOf(lateBy/2)) // the middle may be postdated itself
	switch l := &sg.lateness; {
	case nth(f) >= ahead:
	case needed && timely && (sg.state.leftBehind() || last && nth(1) < ahead):
		w.Postdate(sg.now.Clock)
	case leading && (l.leading.lasting() || sg.state.leftBehind()) && sg.now.Since >= l.nextOffer:
		w.Postdate(sg.now.Clock)
		l.nextOffer = sg.now.Since + offerEvery
	}
}
