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
	// So many searches' worth may wait, and each stream with up to protocol.MaxFrameItems IDs. Others ask again.
	maxSearches = 16
	// Up to so many streams share a search, while their IDs fit in one statement. Each follower wants one ID a second.
	maxSharers = 64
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

// shareOf returns how much of a search so many IDs take. A whole one is protocol.MaxNeverIDs.
func shareOf(ids int) int {
	return min(max(ids, protocol.MaxNeverIDs/maxSharers), protocol.MaxNeverIDs)
}

func newCorroboration() *corroboration {
	return &corroboration{seed: maphash.MakeSeed(), stated: make([]uint32, maxStated), limiter: rate.NewLimiter(searchesPerSecond, maxSearches)}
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
	if len(again) > 0 {
		k.want(c, again)
	}
}

// want has a client wait for a search, with as many more IDs as there is room for.
func (k *corroboration) want(c *Client, ids []protocol.ID) {
	room := maxSearches * protocol.MaxNeverIDs
	for _, s := range k.wanted {
		if s.client != c {
			room -= shareOf(len(s.ids))
		}
	}
	if at := slices.IndexFunc(k.wanted, func(s search) bool { return s.client == c }); at < 0 {
		if shareOf(len(ids)) <= room {
			k.wanted = append(k.wanted, search{c, ids})
		}
	} else if s := &k.wanted[at]; shareOf(len(s.ids)+len(ids)) <= room {
		s.ids = append(s.ids, ids[:min(len(ids), protocol.MaxFrameItems-len(s.ids))]...)
	}
}

// next takes the oldest that fit in one search.
func (k *corroboration) next() (clients []*Client, ids []protocol.ID) {
	room := protocol.MaxNeverIDs
	for _, s := range k.wanted {
		if room -= shareOf(len(s.ids)); room < 0 {
			break
		}
		clients, ids = append(clients, s.client), append(ids, s.ids...)
	}
	k.wanted = slices.Delete(k.wanted, 0, len(clients))
	return clients, ids
}

func (d *Desk) startSearches() {
	for k := d.corroboration; k != nil && len(k.wanted) > 0 && k.limiter.Allow(); {
		clients, ids := k.next()
		d.searching.Go(func() {
			ctx, cancel := context.WithTimeout(d.life, searchTime)
			defer cancel()
			d.config.Corroborate(ctx, ids, func(part *protocol.NeverProof) {
				for _, c := range clients {
					d.relay(c, part)
				}
			})
		})
	}
}
