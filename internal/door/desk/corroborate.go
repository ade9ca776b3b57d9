package desk

import (
	"context"
	"hash/maphash"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tidewater/protocol"
)

// A client that asks again after an operator's statement lacks the rest of the proof. It may reach no other operator.

const (
	// All streams share a memory of about maxStated denied IDs.
	maxStated = 1 << 17
	// Each search for the others' statements opens connections to them, so all streams share a few a second.
	searchesPerSecond = 8
	searchTime        = 3 * time.Second
	// So many streams may wait for a search, each with up to protocol.MaxFrameItems IDs. Others ask again.
	maxSearchers = 16
)

// corroboration belongs to the tick of denials.
type corroboration struct {
	seed    maphash.Seed
	stated  []uint32
	wanted  []search // oldest first
	limiter *rate.Limiter
}

type search struct {
	client *Client
	ids    []protocol.ID
}

func newCorroboration() *corroboration {
	return &corroboration{seed: maphash.MakeSeed(), stated: make([]uint32, maxStated), limiter: rate.NewLimiter(searchesPerSecond, maxSearchers)}
}

// restates notes a statement, and reports whether the client has lately had the same.
func (k *corroboration) restates(c *Client, id protocol.ID) bool {
	type statement struct {
		client *Client
		id     protocol.ID
	}
	// With one place each, two IDs that are asked for in turn could push each other out for good.
	const ways = 8
	hash := maphash.Comparable(k.seed, statement{c, id})
	places, mark := k.stated[hash%(maxStated/ways)*ways:][:ways], uint32(hash>>32)
	known := slices.Contains(places, mark)
	if !known {
		copy(places[1:], places)
		places[0] = mark
	}
	return known
}

// corroborate has the others' statements sought, of those IDs that the client has lately had this operator's for.
func (c *Client) corroborate(ids []protocol.ID) {
	d := c.line.desk
	if d.config.Corroborate == nil || d.crowding.overloaded.Load() {
		return
	}
	if d.corroboration == nil {
		d.corroboration = newCorroboration()
	}
	k := d.corroboration
	again := slices.DeleteFunc(slices.Clone(ids), func(id protocol.ID) bool { return !k.restates(c, id) })
	if at := slices.IndexFunc(k.wanted, func(s search) bool { return s.client == c }); at >= 0 {
		s := &k.wanted[at]
		s.ids = append(s.ids, again[:min(len(again), protocol.MaxFrameItems-len(s.ids))]...)
	} else if len(again) > 0 && len(k.wanted) < maxSearchers {
		k.wanted = append(k.wanted, search{c, again})
	}
}

func (d *Desk) startSearches() {
	for k := d.corroboration; k != nil && len(k.wanted) > 0 && k.limiter.Allow(); k.wanted = slices.Delete(k.wanted, 0, 1) {
		s := k.wanted[0]
		d.searching.Go(func() {
			ctx, cancel := context.WithTimeout(d.life, searchTime)
			defer cancel()
			d.config.Corroborate(ctx, s.ids, func(part *protocol.NeverProof) { d.relay(s.client, part) })
		})
	}
}
