package client

import (
	"iter"
	"time"

	"tidewater/protocol"
)

// Delay holds calls that a venue defers, such as orders that take liquidity. It
// releases each once the settled time is Length past its entry's time. Any
// cancel that every honest operator had received by then is applied first.
//
// For each entry of the feed, first apply Due(entry.Settled()), and then apply or Add the entry's own call. Apply
// Due for each certificate of FollowSettled too. Every copy then applies the same things in the same order.
//
// A Delay holds about Length's worth of the feed. Its fields are its whole
// state, so save it with the cursor.
type Delay[T any] struct {
	Length time.Duration `json:"length"`
	// Held is oldest first.
	Held []Delayed[T] `json:"held,omitempty"`
}

// Delayed is an item of a Delay, with the entry that brought it.
type Delayed[T any] struct {
	Entry protocol.Entry `json:"entry"`
	Item  T              `json:"item"`
}

// Add holds an item. Entries must come in the feed's order.
func (d *Delay[T]) Add(entry protocol.Entry, item T) {
	d.Held = append(d.Held, Delayed[T]{entry, item})
}

// Due removes and yields what is due at a settled time, oldest first. Pass that time unrounded, since it may be limited.
func (d *Delay[T]) Due(settled protocol.Stamp) iter.Seq2[protocol.Entry, T] {
	return func(yield func(protocol.Entry, T) bool) {
		for len(d.Held) > 0 && protocol.Releases(settled, d.Held[0].Entry.Time, d.Length) {
			first := d.Held[0]
			d.Held[0], d.Held = Delayed[T]{}, d.Held[1:]
			if !yield(first.Entry, first.Item) {
				return
			}
		}
	}
}
