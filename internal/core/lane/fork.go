package lane

import (
	"errors"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

// A lane that goes on forking is news only once in retellAfter, so that it cannot fill logs and links.
const retellAfter = 5 * time.Second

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
	if _, err := g.At(TermOf(f.High.Height)); err != nil {
		return err
	}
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

// Accuse takes in verified evidence, and reports whether that is news to be logged and told.
func (l *Lanes) Accuse(f *Fork) bool {
	c := &l.chains[f.Low.Lane]
	if f.Low.Height < c.least {
		return false
	}
	c.forkedTo = max(c.forkedTo, f.High.Height)
	live := nearFork(f.High.Height, c.final.Height)
	// A leader cannot propose until it has told of a fork that makes a lane's acks void again.
	due := l.now.Since >= c.toldAt+retellAfter || live && !c.forked()
	if c.fork != nil && (f.Low.Height <= c.told() || !due) {
		return false
	}
	if c.fork, c.toldAt = f, l.now.Since; live {
		l.standing.Charge(f.Low.Lane, standing.Forked)
	}
	return true
}

// Recall takes in evidence from the log, which was charged when it was found.
func (l *Lanes) Recall(f *Fork) {
	if c := &l.chains[f.Low.Lane]; f.Low.Height >= c.least && f.High.Height >= c.forkedTo {
		c.fork, c.forkedTo = f, f.High.Height
	}
}

// Acks are bare heights, which say nothing of a lane that has two branches. So no cut owes
// such a lane, until blocks have taken it more than a whole cut past the fork. That is a point
// in the agreed chain, so a leader and its voters cannot differ on it as they would on a time.
func nearFork(forkHeight, tipHeight uint64) bool {
	return forkHeight > 0 && tipHeight <= forkHeight+maxCutSegments
}

// told returns the height of the latest fork that the peers have been told of, or zero.
func (c *chain) told() uint64 {
	if c.fork == nil {
		return 0
	}
	return c.fork.High.Height
}

// forked reports whether the final blocks have yet to leave a fork behind.
func (c *chain) forked() bool { return nearFork(c.told(), c.final.Height) }

// Foresee has Requests ask for what a later cut takes of each lane that is on another branch here. Blocks are
// judged in turn, so f forks would otherwise cost f round trips, one after another.
func (l *Lanes) Foresee(judged, later []consensus.Tip, holder int) {
	for lane, tip := range later {
		c := &l.chains[lane]
		if c.forked() || len(c.at(tip.Height)) > 0 && c.find(tip.Height, tip.Hash) == nil {
			l.path(lane, judged[lane], tip, holder)
		}
	}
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
