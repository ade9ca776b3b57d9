package replica

import (
	"slices"
	"sort"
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

// field is the other lanes' frontiers, the highest first.
type field []protocol.Stamp

func (sg *signer) fieldOf(frontier func(lane int) protocol.Stamp) (others field) {
	for l := range sg.Genesis.N() {
		if l != sg.Self {
			others = append(others, frontier(l))
		}
	}
	slices.Sort(others)
	slices.Reverse(others)
	return others
}

// middle returns the frontier that 2f+1 have reached.
func (fl field) middle() protocol.Stamp { return fl[len(fl)/2] }

// needsOwn reports whether f are far behind, so that the watermark needs the own lane.
func (fl field) needsOwn() bool { return fl[len(fl)*3/4] < fl.middle()-lane.FarApart }

// ahead counts those that seem postdated. The middle may be one of them.
func (fl field) ahead(now protocol.Stamp) int {
	least := min(fl.middle()+lane.FarApart, now+protocol.SpanOf(lateBy/2))
	return sort.Search(len(fl), func(i int) bool { return fl[i] < least })
}

// noteCut takes each cut that the leader proposes. A short machine postdates its lane if blocks wait for that, and not
// for most others. It leaves that to any lane that is ahead already, since each one helps liars a little. One that is
// left behind lists next to nothing, and need not. A short leader postdates to be replaced. None joins f that are ahead.
func (sg *signer) noteCut(cut []consensus.Tip, leading bool) {
	w, now := sg.own.writer, sg.now.trueClock()
	if !sg.short() || !sg.finalRules.Postdates || len(cut) != sg.Genesis.N() {
		return
	}
	// The cut is unchecked, and a liar may have made it up. So the lanes that are held here must bear it out.
	shown, held := sg.fieldOf(func(l int) protocol.Stamp { return cut[l].Frontier }), sg.fieldOf(sg.lanes.Frontier)
	timely := now-shown.middle() < 2*lane.FarApart+sg.tick() // or else all are late, and a postdated lane would not show
	last := cut[sg.Self].Frontier-w.Postdated(sg.now.Clock) < shown.middle()-protocol.SpanOf(lateBy)
	ahead := max(shown.ahead(now), held.ahead(now))
	switch l := &sg.lateness; {
	case ahead >= sg.Genesis.F():
	case shown.needsOwn() && timely && (sg.state.leftBehind() || last && ahead == 0 && held.needsOwn()):
		w.Postdate(sg.now.Clock)
	case leading && (l.leading.lasting() || sg.state.leftBehind()) && sg.now.Since >= l.nextOffer:
		w.Postdate(sg.now.Clock)
		l.nextOffer = sg.now.Since + offerEvery
	}
}
