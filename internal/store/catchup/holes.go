package catchup

import (
	"cmp"
	"slices"
	"time"
)

const (
	// giveUpAfter is how long backfill must get nothing before it calls a hole
	// pruned or lost. It goes on asking all the same.
	giveUpAfter = 5 * time.Second
	// judgeInterval is how often that is decided.
	judgeInterval = 500 * time.Millisecond
)

// Holes counts the positions that the archive's retention would keep, and that
// it lacks.
type Holes struct {
	// Fetching counts those that a peer may yet supply, or if there are none, those that are not durable yet.
	Fetching uint64
	// Pruned counts those that no peer offers, and that f+1 deleted on purpose.
	// PrunedWithin spans them.
	Pruned       uint64
	PrunedWithin span
	// Lost counts the rest that no peer offers. LostWithin spans them.
	Lost       uint64
	LostWithin span
}

// verdicts says which holes no peer offers. Up to f peers may be silent for
// good, so it cannot wait for all of them to say so.
type verdicts struct {
	pruned, lost []span // Replaced, never changed.
	// quietSince is when backfill last got an answer, or had no reason to expect one.
	quietSince time.Duration
	next       time.Duration // When to judge again; 0 before the first time.
}

// served reopens the holes from which a peer has just supplied a part.
func (v *verdicts) served(now time.Duration, part span) {
	reopened := func(s span) bool { return s.From < part.To && part.From < s.To }
	v.pruned, v.lost = slices.DeleteFunc(slices.Clone(v.pruned), reopened), slices.DeleteFunc(slices.Clone(v.lost), reopened)
	v.quietSince = now
}

func (s *Service) judge(now time.Duration) {
	b, f := s.backfill, s.config.Genesis.F()
	if b.next != 0 && now < b.next {
		return
	}
	missing := b.wanted()
	if b.next == 0 || len(missing) == 0 || s.join != nil || s.yielding.Load() || b.archive.Backlog() > maxBacklog {
		b.quietSince = now
	}
	if b.next = now + judgeInterval; now-b.quietSince < giveUpAfter {
		return
	}
	gone := s.scheduler.lackedBy(len(s.scheduler.order)-f, b, missing, anyLack)
	b.lost = without(gone, s.scheduler.lackedBy(f+1, b, missing, isPruned))
	b.pruned = without(gone, b.lost)
	b.archive.Forgo(b.pruned)
}

// Holes sorts out what the archive lacks.
func (s *Service) Holes() Holes {
	s.mu.Lock()
	v := s.backfill.verdicts
	s.mu.Unlock()
	holes := v.sort(s.config.Archive.Missing())
	holes.Fetching = cmp.Or(holes.Fetching, s.config.Archive.Unsealed())
	return holes
}

func (v *verdicts) sort(missing []span) Holes {
	pruned, lost := intersect(missing, v.pruned), intersect(missing, v.lost)
	return Holes{Fetching: count(missing) - count(pruned) - count(lost),
		Pruned: count(pruned), PrunedWithin: hull(pruned), Lost: count(lost), LostWithin: hull(lost)}
}

// Hopeful returns the holes as they are while something other than the peers may yet fill them.
func (h Holes) Hopeful() Holes { return Holes{Fetching: h.Fetching + h.Pruned + h.Lost} }

// KeepingAll returns the holes as an operator that keeps everything sees them:
// what its peers have pruned counts as lost too.
func (h Holes) KeepingAll() Holes {
	h.Lost, h.LostWithin = h.Lost+h.Pruned, hull(common([][]span{{h.LostWithin}, {h.PrunedWithin}}, 1))
	return h
}
