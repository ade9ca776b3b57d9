package lane

import (
	"time"

	"tidewater/protocol"
)

// After an outage the first n-f lanes to return can take the watermark to the present in one
// block, past every expiry in the others. Those hold what their operators admitted meanwhile,
// so they are the slowest to fetch. A leader waits for them, but not for long: they may be dead or lying.
const (
	// It is an outage once n-f lanes cannot take the watermark within outageAfter of the clock.
	outageAfter = 2 * protocol.Second
	// The watermark then passes a lane by at most leap.
	leap = protocol.Second
	// That lasts for dialPatience if nothing is heard of the lane, and otherwise for fetchPatience.
	dialPatience  = 500 * time.Millisecond
	fetchPatience = 1500 * time.Millisecond
	// A lane that is held is waited for through backlogCuts proposals, which can take all that it has room for.
	backlogCuts = 16
)

// outage is the present outage, or the recovery from it.
type outage struct {
	reach   protocol.Stamp // how far the lanes could take the watermark when it began; zero if there is none
	over    bool           // they can take it further, since endedAt
	endedAt time.Duration
	cuts    int // how many have been held back
}

// noteOutage takes how far the lanes held here can take the watermark.
func (l *Lanes) noteOutage(reach protocol.Stamp) {
	switch o, stalled := &l.outage, l.now.Clock-reach > outageAfter; {
	case o.reach == 0 && stalled:
		*o = outage{reach: reach}
	case o.reach > 0 && !o.over && reach > o.reach+leap:
		o.over, o.endedAt = true, l.now.Since
	case o.over && !stalled && l.now.Since-o.endedAt > 2*fetchPatience:
		*o = outage{}
	}
}

// awaiting reports whether an outage has just ended, and a lane that was current before it is still to come.
func (l *Lanes) awaiting() bool {
	o, reach := &l.outage, l.reach()
	if l.noteOutage(reach); !o.over || l.watermark > o.reach+leap {
		return false
	}
	for lane := range l.chains {
		c, patience := &l.chains[lane], dialPatience
		rests := c.announced == c.acked.Height && l.Silent(lane) < dialPatience
		if rests || l.out(lane) || c.forked() || c.acked.Frontier >= reach-leap || c.acked.Frontier < o.reach-outageAfter {
			continue
		}
		if c.announced > c.acked.Height || c.claimed > c.acked.Frontier || l.Silent(lane) < dialPatience {
			patience = fetchPatience
		}
		if l.now.Since-o.endedAt < patience {
			return true
		}
	}
	return false
}

// holdBack returns the frontier that no lane of a cut should pass, so that after an
// outage the watermark does not leap over the rest of a lane that fills the cut.
func (l *Lanes) holdBack(cut []stretch) protocol.Stamp {
	o, watermark := &l.outage, watermarkOf(tipsOf(cut))
	ceiling := watermark
	for _, t := range cut {
		if t.full() {
			ceiling = min(ceiling, t.tip.Frontier+leap)
		}
	}
	if ceiling == watermark || !o.over || o.cuts == backlogCuts {
		return protocol.MaxStamp
	}
	o.cuts++
	return ceiling
}
