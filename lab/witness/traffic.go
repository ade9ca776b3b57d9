package main

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	randomized "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	framePeriod = 20 * time.Millisecond
	lifetime    = 8 * time.Second
	accounts    = 512
)

// traffic is the witness's clients. It has a stream to each of an operator's two doors, so that
// a pair's order does not follow from that of one socket. Advice is recorded and not followed.
type traffic struct {
	*record
	seed        uint64
	keys        []ed25519.PrivateKey
	main, other []*link
}

func dice(seed, purpose uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, purpose)) }

func noise(d *rand.Rand, size int) []byte {
	b := make([]byte, 0, size+8)
	for len(b) < size {
		b = big.AppendUint64(b, d.Uint64())
	}
	return b[:size]
}

func pick[T any](d *rand.Rand, items ...T) T { return items[d.IntN(len(items))] }

// connect starts the streams, which last until ctx ends.
func connect(ctx context.Context, group *sync.WaitGroup, r *record, seed uint64) *traffic {
	t, d := &traffic{record: r, seed: seed}, dice(seed, 1)
	for range accounts {
		t.keys = append(t.keys, ed25519.NewKeyFromSeed(noise(d, ed25519.SeedSize)))
	}
	for operator := range r.g.n {
		for number, links := range []*[]*link{&t.main, &t.other} {
			l := &link{door: door{operator, number}, queue: make(chan [][]byte, linkQueue)}
			*links = append(*links, l)
			group.Go(func() { l.run(ctx, r) })
		}
	}
	return t
}

// run sends about rate transactions a second until ctx ends.
func (t *traffic) run(ctx context.Context, rate int) {
	t.with(func() { t.load.from = time.Now() })
	var group sync.WaitGroup
	purpose := uint64(100)
	every := func(period time.Duration, action func(context.Context, *rand.Rand)) {
		purpose++
		d := dice(t.seed, purpose)
		group.Go(func() {
			for ticker := time.NewTicker(period); ctx.Err() == nil; <-ticker.C {
				action(ctx, d)
			}
		})
	}
	size := max(1, rate/int(time.Second/framePeriod))
	every(framePeriod, func(_ context.Context, d *rand.Rand) {
		t.submit(d, t.main, nil, flagReceipts, t.many(d, "plain", 1+d.IntN(2*size-1))...)
	})
	every(50*time.Millisecond, t.sendOddity)
	every(100*time.Millisecond, t.sendPair)
	every(100*time.Millisecond, t.sendBurst)
	every(100*time.Millisecond, t.sendRepeat)
	every(100*time.Millisecond, t.post)
	every(500*time.Millisecond, t.sendForgery)
	every(200*time.Millisecond, t.sendChain)
	every(500*time.Millisecond, t.inquire)
	every(500*time.Millisecond, t.awaitNever)
	every(100*time.Millisecond, func(_ context.Context, d *rand.Rand) {
		t.submit(d, t.main, pick(d, nil, nil, d.Perm(t.g.n)[:t.g.f+1]), flagReceipts, t.either(d, "single")...)
	})
	for operator := range t.g.n {
		every(50*time.Millisecond, func(ctx context.Context, d *rand.Rand) { t.lookUp(ctx, d, operator) })
	}
	<-ctx.Done()
	t.with(func() { t.load.to = time.Now() })
	group.Wait()
}

// capped shortens a life to what the network allows.
func (t *traffic) capped(life time.Duration) time.Duration {
	return min(life, time.Duration(t.g.maxExpiryMs())*time.Millisecond*9/10)
}

// sign makes a transaction with a key. spoil, if set, edits it before it is signed.
func (t *traffic) sign(d *rand.Rand, key ed25519.PrivateKey, kind string, life time.Duration, size int, spoil func([]byte)) *sent {
	body := t.g.unsigned(key.Public().(ed25519.PublicKey), d.Uint64(), time.Now().Add(t.capped(life)), noise(d, size))
	if spoil != nil {
		spoil(body)
	}
	return t.withSignature(kind, body, ed25519.Sign(key, t.g.signedText(body)), t.g.wellFormed(body))
}

func (t *traffic) withSignature(kind string, body, signature []byte, valid bool) *sent {
	tx := &sent{kind: kind, body: slices.Clone(body), valid: valid}
	copy(signatureOf(tx.body), signature)
	tx.id, tx.ref = t.g.names(tx.body)
	return tx
}

func (t *traffic) many(d *rand.Rand, kind string, count int) (txs []*sent) {
	for range count {
		txs = append(txs, t.sign(d, pick(d, t.keys...), kind, lifetime, d.IntN(200), nil))
	}
	return txs
}

// submit sends new transactions as one frame, to some operators or else to all.
func (t *traffic) submit(d *rand.Rand, links []*link, to []int, flags byte, txs ...*sent) *frame {
	f := &frame{txs: txs, door: links[0].number, read: make([]time.Time, t.g.n)}
	body := t.g.unsigned(t.keys[0].Public().(ed25519.PublicKey), d.Uint64(), time.Now().Add(lifetime), nil)
	body[2]++
	barrier := t.withSignature("barrier", body, nil, false)
	t.with(func() { t.barriers[barrier.id] = f })
	t.leaving(txs, f)
	frames := [][]byte{submitFrame(flags, txs...), submitFrame(0, barrier)}
	for operator, l := range links {
		switch delay := time.Duration(t.plantedDelay.Load()); {
		case to != nil && !slices.Contains(to, operator):
		case delay > 0 && f.door == 1:
			l.send(frames[1])
			time.AfterFunc(delay, func() { l.send(frames[0]) })
		default:
			l.send(frames...)
		}
	}
	return f
}

func (t *traffic) sendOddity(_ context.Context, d *rand.Rand) {
	key, order, limit := pick(d, t.keys...), d.Perm(t.g.n), int(t.g.Params["max_payload"])
	switch d.IntN(7) {
	case 0:
		t.submit(d, t.other, order[:1], flagReceipts|flagForward, t.many(d, "forwarded", 3)...)
	case 1:
		t.submit(d, t.other, order[:t.g.f+1], flagReceipts, t.many(d, "to f+1", 3)...)
	case 2:
		t.submit(d, t.other, order[:1], flagReceipts, t.many(d, "to one", 3)...)
	case 3:
		life := time.Duration(d.IntN(300)) * time.Millisecond
		t.submit(d, t.other, pick(d, order, order[:t.g.f+1]), flagReceipts, t.sign(d, key, "short-lived", life, 8, nil))
	case 4:
		t.submit(d, t.other, nil, flagReceipts, t.sign(d, key, "extreme", time.Hour, pick(d, 0, limit), nil))
	case 5:
		// Ed25519 lets a signer make any number of valid signatures for one ID.
		first := t.sign(d, key, "twin", lifetime, 8, nil)
		signature, err := randomized.PrivateKey(key).Sign(nil, t.g.signedText(first.body), &randomized.Options{AddedRandomness: true})
		if err != nil {
			panic(err)
		}
		half := t.g.n / 2
		t.submit(d, t.other, order[:half], flagReceipts, first)
		t.submit(d, t.other, order[half:], flagReceipts, t.withSignature("twin", first.body, signature, true))
	default:
		bad := t.sign(d, key, "too large", lifetime, limit+1, nil)
		if offset := d.IntN(3); offset > 0 {
			bad = t.sign(d, key, "wrong scheme or network", lifetime, 8, func(body []byte) { body[offset]++ })
		}
		t.submit(d, t.other, nil, flagReceipts, append(t.many(d, "beside a bad one", 2), bad)...)
	}
}

func (t *traffic) sendPair(ctx context.Context, d *rand.Rand) {
	earlier, later := t.either(d, "pair"), t.either(d, "pair")
	lead := pick[time.Duration](d, 0, 0, 1, 5, 20, 60, 100) * time.Millisecond
	first, second := t.main, t.other
	if d.IntN(2) == 0 {
		first, second = second, first
	}
	f := t.submit(d, first, nil, flagReceipts, earlier...)
	await(ctx, 400*time.Millisecond, time.Millisecond, func() (all bool) {
		t.with(func() { all = !slices.Contains(f.read, time.Time{}) })
		return all
	})
	if sleep(ctx, lead) {
		t.submit(d, second, nil, flagReceipts, later...)
		t.with(func() { t.pairs = append(t.pairs, pair{earlier[0], later[0], lead}) })
	}
}

// sendRepeat sends an earlier frame again: pending, final or long expired.
func (t *traffic) sendRepeat(_ context.Context, d *rand.Rand) {
	var tx *sent
	t.with(func() {
		if count := len(t.sent); count > 0 {
			tx = t.sent[count-1-d.IntN(min(count, pick(d, 2_000, 20_000, count)))]
		}
	})
	// Only these kinds are repeated, so that the rest show what one sending does.
	if tx != nil && (tx.kind == "plain" || tx.kind == "single") {
		frame := submitFrame(flagReceipts, tx.frame.txs...)
		for _, l := range t.other {
			l.send(frame)
		}
	}
}

func (t *traffic) post(ctx context.Context, d *rand.Rand) {
	txs, operator := t.either(d, "posted"), d.IntN(t.g.n)
	if d.IntN(4) == 0 {
		copy(signatureOf(txs[0].body), signatureOf(t.many(d, "", 1)[0].body))
		for _, tx := range txs {
			if tx.kind, tx.valid = "badly signed", false; !tx.id.inBundle() {
				_, tx.ref = t.g.names(tx.body)
			}
		}
	}
	t.leaving(txs, nil)
	tx := txs[0]
	if e, err := t.ask(ctx, operator, bySubmitting, tx, 0); err == nil {
		t.require(checkLookups, operator, e.ID == tx.id, "a submission got another's receipt")
	} else if code := codeOf(err); code != "" {
		t.refused(door{operator, 0}, tx.id, code)
	}
}

// sendForgery gets badly signed copies past the check of a connection's first
// transactions, and then sends one of the originals.
func (t *traffic) sendForgery(ctx context.Context, d *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	cover, originals := t.many(d, "cover", 70), t.many(d, "forged ahead", 2)
	var forgeries []*sent
	for i, tx := range originals {
		forgeries = append(forgeries, t.withSignature("badly signed", tx.body, signatureOf(cover[i].body), false))
	}
	t.leaving(slices.Concat(cover, forgeries), nil)
	for _, operator := range d.Perm(t.g.n)[:1+d.IntN(t.g.f+1)] {
		if s, err := t.dial(ctx, door{operator, d.IntN(doorsEach)}, ""); err == nil {
			defer s.close()
			_ = s.write(ctx, submitFrame(0, cover...), submitFrame(0, forgeries...))
		}
	}
	if sleep(ctx, 30*time.Millisecond) {
		t.submit(d, t.main, nil, flagReceipts, originals[0])
	}
}

// lookUp asks an operator, in whatever state it is, about a receipt that a client holds.
func (t *traffic) lookUp(ctx context.Context, d *rand.Rand, operator int) {
	var tx sent
	t.with(func() {
		old, _ := slices.BinarySearchFunc(t.receipted, time.Now().Add(-staleAfter), func(tx *sent, at time.Time) int { return tx.receipted.Compare(at) })
		if old > 0 {
			tx = *t.receipted[old-1-d.IntN(min(old, pick(d, 100, old)))]
		}
	})
	if tx.body == nil {
		return
	}
	w := way(d.IntN(int(bySubmitting)))
	e, err := t.ask(ctx, operator, w, &tx, tx.entry.Position)
	if code := codeOf(err); err == nil || code != "" {
		truthful := e == tx.entry || slices.Contains([]string{"behind", "not_held", "busy", "limit"}, code)
		t.require(checkCurrent, operator, truthful, "%v for position %d, receipted at %v, gave position %d and error %v", w, tx.entry.Position, t.clock(tx.receipted), e.Position, err)
	}
}

// readLive follows an operator's feed from the start, through whatever happens to it.
func (r *record) readLive(ctx context.Context, operator int) {
	for next := uint64(0); sleep(ctx, 200*time.Millisecond); {
		err := r.follow(ctx, operator, next, func(page *proven) bool {
			r.claim(page.Entries, false)
			next += uint64(len(page.Entries))
			return true
		})
		r.require(checkCurrent, operator, codeOf(err) != "pruned", "it pruned position %d with retention off", next)
	}
}

// noteOutages records each time that more than f operators are lying or unheard.
func (r *record) noteOutages(ctx context.Context) {
	for sleep(ctx, 100*time.Millisecond) {
		r.with(func() {
			now, out := time.Now(), 0
			for operator, h := range r.heads {
				if !r.honest(operator) || now.Sub(h.heard) > time.Second {
					out++
				}
			}
			if out > r.g.f {
				r.outages = append(r.outages, interval{now.Add(-time.Second), now})
			}
		})
	}
}
