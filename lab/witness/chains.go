package main

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"
)

// bundled signs a bundle of a few accounts, and returns its calls.
func (t *traffic) bundled(d *rand.Rand, kind string, expiry time.Time, after hash) (txs []*sent) {
	signers, keys := []ed25519.PrivateKey{pick(d, t.keys...), pick(d, t.keys...)}, map[hash]ed25519.PrivateKey{}
	calls := make([]bundledCall, pick(d, 1, 1, 2, 3, 7))
	for i := range calls {
		key := pick(d, signers...)
		calls[i] = bundledCall{hash(key.Public().(ed25519.PublicKey)), d.Uint64(), noise(d, d.IntN(200))}
		keys[calls[i].account] = key
	}
	b := t.g.signBundle(calls, keys, expiry, after)
	for i := range calls {
		txs = append(txs, &sent{kind: kind, body: b.body, id: b.id.callID(i), ref: b.id, call: i, valid: true})
	}
	t.with(func() { t.links[b.id], t.callsOf[b.id] = after, txs })
	return txs
}

// either returns a format 1 transaction, or the calls of a bundle that follows none.
func (t *traffic) either(d *rand.Rand, kind string) []*sent {
	if d.IntN(2) == 0 || !t.takesBundles.Load() {
		return t.many(d, kind, 1)
	}
	return t.bundled(d, kind, time.Now().Add(t.capped(lifetime)), hash{})
}

// sendChain sends three linked bundles in a way that tempts operators to swap them. An operator may
// hold a linked bundle that it has read, so these have no barrier, and their waits are not judged.
func (t *traffic) sendChain(ctx context.Context, d *rand.Rand) {
	if !t.takesBundles.Load() {
		return
	}
	var chain [3][]*sent
	var after hash
	now, short := time.Now(), d.IntN(len(chain))
	for i := range chain {
		life := t.capped(lifetime)
		if i < short {
			life = 150 * time.Millisecond
		}
		chain[i] = t.bundled(d, "linked", now.Add(life), after)
		after = chain[i][0].id
		t.leaving(chain[i], nil)
	}
	for _, i := range pick(d, []int{0, 1, 2}, []int{2, 1, 0}, d.Perm(len(chain))) {
		links, reach := pick(d, t.main, t.other), pick(d, t.g.n, t.g.n, t.g.f+1, 1)
		if i < short && d.IntN(2) == 0 {
			continue // it dies unsent
		}
		for _, operator := range d.Perm(t.g.n)[:reach] {
			links[operator].send(submitFrame(flagReceipts, chain[i]...))
		}
		sleep(ctx, pick[time.Duration](d, 0, 0, 60)*time.Millisecond)
	}
}

// judgeBundles holds every bundle of the feed, whoever sent it, to its header.
func (e *evidence) judgeBundles(v *verdict) {
	firsts, index := map[hash]uint64{}, 0
	for i, now := range e.feed.entries {
		if !now.Ref.inBundle() {
			continue
		}
		if index++; now.ID == now.Ref {
			firsts[now.ID], index = now.Position, 0
		} else if _, begun := firsts[now.Ref]; !begun && now.Ref == e.feed.entries[0].Ref && e.feed.before.size > 0 {
			continue // it began before the part that was read
		}
		before, calls := e.feed.entries[max(i-1, 0)], e.feed.headers[now.Ref].calls
		joined := index == 0 || before.Ref == now.Ref && before.Batch == now.Batch && before.Time == now.Time
		whole := index == calls-1 || index < calls && (i == len(e.feed.entries)-1 || e.feed.entries[i+1].Ref == now.Ref)
		v.require(checkConsecutive, joined && whole && now.ID == now.Ref.callID(index), "%v, of a bundle of %d calls, follows %v", now, calls, before)
	}
	for id, position := range firsts {
		// Only the witness's own links lead on through a bundle that has died.
		for after := e.feed.headers[id].after; after != (hash{}); after = e.links[after] {
			if earlier, placed := firsts[after]; placed {
				v.require(checkFollows, earlier < position, "the bundle at %d follows the one at %d", position, earlier)
				break
			}
		}
	}
}

// noteBundles keeps what the checks need of a page's bundles, and checks a share of their signatures.
func (r *record) noteBundles(f *feed, page *proven, end, stride uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, b := range page.Bundles {
		if _, known := f.headers[b.parsed.id]; known || b.Position >= end {
			continue
		}
		if f.headers[b.parsed.id] = b.parsed.header; b.Position%stride == 0 {
			r.verdict.require(checkValid, r.g.bundleWellSigned(b.parsed), "the bundle at %d is badly signed", b.Position)
		}
		for i, c := range b.parsed.calls {
			if slices.Contains(r.traders, c.account) {
				f.traded[c.nonce] = append(f.traded[c.nonce], b.Position+uint64(i))
			}
		}
	}
}
