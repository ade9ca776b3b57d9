package inorder

import (
	"slices"

	"tidewater/protocol"
)

// A bundle names its predecessor, and the lane keeps that order. So it waits behind no refusal and no frame
// of format 1, but only for its connection's allowance, or behind a predecessor that waits here.

// Bundles is the part of a Queue that has them, oldest first. Each has a mark, which is lifted once the lane lists it.
type Bundles[B any] struct {
	marks
	held []held[B]
}

type held[B any] struct {
	*mark
	bundle B
	size   int
}

// Len returns their number.
func (b *Bundles[B]) Len() int { return len(b.held) }

// Hold puts a bundle at the end. It must not be there already: see Awaits.
func (b *Bundles[B]) Hold(id protocol.ID, bundle B, bytes int) {
	b.held = append(b.held, held[B]{b.newMark(Refusal{IDs: []protocol.ID{id}, Lapses: id.UnitExpiry()}), bundle, placeBytes + bytes})
	b.charge(placeBytes + bytes)
}

// Release offers pass the oldest, until it declines one. It gives drop those on the way that are listed, or expire before now.
func (b *Bundles[B]) Release(now protocol.Stamp, pass func(B) bool, drop func(B)) {
	for len(b.held) > 0 {
		first := b.held[0]
		if first.over(now) {
			drop(first.bundle)
		} else if !pass(first.bundle) {
			return
		}
		b.forget(first)
		b.held[0], b.held = held[B]{}, b.held[1:]
	}
	b.held, b.awaiting = nil, nil // an idle connection keeps no memory
}

// Sweep gives drop all that are listed, or expire before now.
func (b *Bundles[B]) Sweep(now protocol.Stamp, drop func(B)) {
	b.held = slices.DeleteFunc(b.held, func(h held[B]) bool {
		over := h.over(now)
		if over {
			drop(h.bundle)
			b.forget(h)
		}
		return over
	})
}

func (h *held[B]) over(now protocol.Stamp) bool { return !h.stands() || h.lapses < now }

func (b *Bundles[B]) forget(h held[B]) {
	if h.stands() {
		b.lift(h.keys[0], nil)
	}
	b.charge(-h.size)
}
