package archive

import (
	"slices"

	"tidewater/protocol"
)

// maxLeftOut bounds the ranges that a catalog lists as left out.
const maxLeftOut = 1024

// First returns the position after the last that retention or Options.From leaves out.
func (a *Archive) First() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if unwanted := a.unwanted(); len(unwanted) > 0 {
		return unwanted[len(unwanted)-1].To
	}
	return 0
}

// Held returns, in order, the positions below an end that the disk has.
func (a *Archive) Held(end uint64) (held []Range) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.held.merged {
		if e.From < end {
			held = append(held, Range{e.From, min(e.To, end)})
		}
	}
	return held
}

// Missing returns, in order, the holes that are worth filling: all of them, unless
// retention is on. Then they are those among the newest positions that fill half the
// retained size, and those that damage made in older ones.
func (a *Archive) Missing() []Range {
	a.mu.Lock()
	defer a.mu.Unlock()
	first := a.firstWanted()
	var missing extents
	for _, hole := range a.held.holes(Range{first, a.Size()}) {
		missing.set(hole, anyTable)
	}
	for _, e := range a.damaged {
		missing.set(Range{max(e.From, a.first, a.options.From), min(e.To, first)}, anyTable)
	}
	return missing.ranges()
}

// firstWanted returns the position below which only damage is mended. The caller holds mu.
func (a *Archive) firstWanted() uint64 {
	return max(a.first, a.options.From, min(a.needed, a.due))
}

// unwanted returns the holes that Missing does not. The caller holds mu.
func (a *Archive) unwanted() (holes []Range) {
	var mending extents
	for _, e := range a.damaged {
		mending.set(Range{max(e.From, a.first, a.options.From), e.To}, anyTable)
	}
	for _, hole := range a.held.holes(Range{To: min(a.firstWanted(), a.Size())}) {
		holes = append(holes, mending.holes(hole)...)
	}
	return holes
}

// LeftOut returns, in order, the holes that were made on purpose: by this node's
// settings, now or earlier, or by its peers. Some may be Missing too. No other hole
// may be called pruned to a peer, which would then stop regretting it.
func (a *Archive) LeftOut() []Range {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leaveOut(a.unwanted()...)
	return a.leftOut.ranges()
}

// leaveOut records what is not held of some ranges. The caller holds mu.
func (a *Archive) leaveOut(ranges ...Range) {
	for _, r := range ranges {
		for _, hole := range a.held.holes(r) {
			a.unlogged = a.unlogged || len(a.leftOut.holes(hole)) > 0
			a.leftOut.set(hole, anyTable)
		}
	}
}

// Forgo names the holes that peers have pruned, in place of those named before,
// so that readers are not told to try again. Missing still lists them.
func (a *Archive) Forgo(holes []Range) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.forgone = holes
	a.leaveOut(holes...)
}

// absent says why a position is not held. The caller holds mu.
func (a *Archive) absent(position uint64) error {
	around := func(r Range) bool { return r.From <= position && position < r.To }
	unwanted := a.unwanted()
	switch i := slices.IndexFunc(unwanted, around); {
	case position >= a.Size():
		return protocol.Errorf(protocol.CodeNotFound, "position %d is not final here yet: the feed has %d", position, a.Size())
	case i >= 0:
		return protocol.Errorf(protocol.CodePruned, "position %d was pruned or left out: this node keeps the feed from %d", position, unwanted[i].To)
	case slices.ContainsFunc(a.forgone, around):
		return protocol.Errorf(protocol.CodePruned, "position %d was pruned by this node's peers before it could fetch it", position)
	}
	return protocol.Errorf(protocol.CodeNotHeld, "this node has not fetched position %d yet", position)
}
