package lane

import (
	"errors"
	"time"

	"tidewater/protocol"
)

// How long a leader holds a lane back: wholly after a fork, and then to
// what a quorum acknowledges.
const (
	forkPenalty  = 5 * time.Second
	doubtPenalty = 5 * time.Second

	// Every return of a lane that goes on forking stalls the voters who hold its
	// other branch. So it then stays on the bench, twice as long after each fork,
	// and is taken only while the watermark would trail by benchSlack without it.
	benchPenalty = time.Minute
	maxDoublings = 10
	benchSlack   = 250 * protocol.Millisecond

	// floodLasts is how long after its last junk a muted lane counts as flooding.
	floodLasts = time.Second
)

// Fork proves that an operator signed two histories of its lane.
type Fork struct{ Low, High Header }

func conflict(low, high *Header) bool {
	switch high.Height {
	case low.Height:
		return low.Sum() != high.Sum()
	case low.Height + 1:
		return !high.Restarts() && high.Parent != low.Sum()
	}
	return false
}

// Verify checks the evidence against the genesis alone.
func (f *Fork) Verify(g *protocol.Genesis) error {
	if f.Low.Lane != f.High.Lane || !conflict(&f.Low, &f.High) || !f.Low.Verify(g) || !f.High.Verify(g) {
		return errors.New("two headers do not prove a fork")
	}
	return nil
}

// Append appends f's binary form to b.
func (f *Fork) Append(b []byte) []byte { return f.High.Append(f.Low.Append(b)) }

// ReadFork reads what Append wrote. It does not verify it.
func ReadFork(r *protocol.Reader, g *protocol.Genesis) *Fork {
	return &Fork{Low: ReadHeader(r, g), High: ReadHeader(r, g)}
}

// Conflict returns the fork that a signed header makes with one held, or nil.
func (l *Lanes) Conflict(h *Header, hash protocol.Hash) *Fork {
	for _, s := range from(l.chains[h.Lane].segments, h.Height-1) {
		switch {
		case s.Height > h.Height+1:
			return nil
		case s.Height == h.Height && s.Hash != hash, s.Height < h.Height && !h.Restarts() && h.Parent != s.Hash:
			return &Fork{Low: s.Header, High: *h}
		case s.Height > h.Height && !s.Restarts() && s.Parent != hash:
			return &Fork{Low: *h, High: s.Header}
		}
	}
	return nil
}

// Accuse takes in verified evidence. It reports whether that is news, which it
// is at most once in a penalty for each lane.
func (l *Lanes) Accuse(f *Fork) bool {
	c := &l.chains[f.Low.Lane]
	if c.fork != nil && (f.Low.Height <= c.fork.High.Height || l.now.Since < c.doubt.frozenUntil) {
		return false
	}
	c.fork = f
	c.doubt.frozenUntil = l.now.Since + forkPenalty
	c.doubt.until = c.doubt.frozenUntil + doubtPenalty
	c.doubt.benchedUntil = l.sentence(c)
	return true
}

// Mute stops this node from storing a lane that lists junk, but for what a block
// needs or f+1 others acknowledge, and from proposing more of it than a cut owes.
// It reports whether that is news.
func (l *Lanes) Mute(lane int) bool {
	c := &l.chains[lane]
	if c.doubt.floodingUntil = l.now.Since + floodLasts; l.now.Since < c.doubt.mutedUntil {
		return false
	}
	c.doubt.mutedUntil = l.sentence(c)
	return true
}

// Muted reports whether a lane is muted, and the others are enough without it.
func (l *Lanes) Muted(lane int) bool {
	return l.now.Since < l.chains[lane].doubt.mutedUntil && !l.shorthanded
}

// Flooding reports whether a muted lane is still bringing junk. An honest lane whose
// bodies were late is muted for as long as a liar's, but stops flooding when they come in time.
func (l *Lanes) Flooding(lane int) bool {
	return l.Muted(lane) && l.now.Since < l.chains[lane].doubt.floodingUntil
}

func (l *Lanes) sentence(c *chain) (until time.Duration) {
	c.doubt.offences++
	return l.now.Since + benchPenalty<<min(c.doubt.offences-1, maxDoublings)
}

// Forks returns the latest evidence against each lane that has forked.
func (l *Lanes) Forks() (forks []*Fork) {
	for lane := range l.chains {
		if f := l.chains[lane].fork; f != nil {
			forks = append(forks, f)
		}
	}
	return forks
}

// doubt is a leader's policy towards one lane. It never affects validity.
type doubt struct {
	frozenUntil, benchedUntil, until time.Duration
	mutedUntil, floodingUntil        time.Duration
	offences                         int

	stalls stalls
}

func (l *Lanes) frozen(c *chain) bool {
	return l.now.Since < c.doubt.frozenUntil || l.benched(c) && !l.shorthanded
}

// Benched reports whether a lane is serving its sentence for a fork.
func (l *Lanes) Benched(lane int) bool { return l.benched(&l.chains[lane]) }

func (l *Lanes) benched(c *chain) bool { return l.now.Since < c.doubt.benchedUntil }

// needsBench reports whether the watermark needs the lanes that have forked or are muted.
func (l *Lanes) needsBench() bool {
	reach := func(withBench bool) protocol.Stamp {
		return highest(l.g.N()-l.g.F(), l.g.N(), func(lane int) protocol.Stamp {
			if c := &l.chains[lane]; withBench || !l.benched(c) && l.now.Since >= c.doubt.mutedUntil {
				return c.acked.Frontier
			}
			return 0
		})
	}
	// How far a muted lane has come is not known here, so the clock stands in for it.
	return reach(false) < max(reach(true), l.now.Clock-protocol.Second)-benchSlack
}

// offered returns how far this node, as leader, takes a lane of its own accord.
func (l *Lanes) offered(lane int) uint64 {
	switch c := &l.chains[lane]; {
	case l.frozen(c), l.Muted(lane):
		return 0
	case l.now.Since < max(c.doubt.until, c.doubt.stalls.heldUntil):
		return min(c.acked.Height, l.ackedBy(lane, l.g.Quorum()))
	default:
		return c.acked.Height
	}
}
