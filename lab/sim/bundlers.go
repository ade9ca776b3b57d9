package sim

import (
	"slices"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/lab/scene"
	"tidewater/protocol"
)

// bundleTag starts what an account signs for a bundle.
const bundleTag = "tidewater1:tx2\x00\x00"

// longestPayloads bounds those of one bundle together.
const longestPayloads = 128 << 10

// bundlers is the clients that make their bundles by hand, and keep to no rule that the bytes do not enforce.
type bundlers struct {
	*world
	accounts []*protocol.PrivateKey
	// made has every true bundle, sent or not. tips has the last of each chain.
	made []pool.Item
	tips [3]protocol.ID
}

func (w *world) newBundlers() *bundlers {
	b := &bundlers{world: w}
	for i := range byte(4) {
		b.accounts = append(b.accounts, scene.QuickKey([32]byte{4, i}))
	}
	return b
}

func (b *bundlers) trade() {
	if b.clients.stopped {
		return
	}
	b.after(b.untilNextTrade(), b.trade)
	pick(dice{b.random}, b.extend, b.extend, b.extend, b.extend, b.extend, b.alone, b.cancel, b.cancel, b.withhold, b.outrun,
		b.followACall, b.plantRing, b.replay, b.forge)()
}

// signBundle makes a bundle that lives at least as long as the one that it comes after.
func (w *world) signBundle(after protocol.ID, life time.Duration, count, payload int, accounts ...*protocol.PrivateKey) pool.Item {
	calls := make([]protocol.UnsignedCall, count)
	for i := range calls {
		w.clients.nonce++
		calls[i] = protocol.UnsignedCall{Key: pick(dice{w.random}, accounts...), Nonce: w.clients.nonce, Payload: make([]byte, payload)}
	}
	bundle, err := protocol.SignBundle(w.genesis.Network(), max(w.trueTime()+protocol.SpanOf(life), after.UnitExpiry()), after, calls)
	if err != nil {
		panic(err)
	}
	w.clients.exposed = append(w.clients.exposed, bundle)
	return w.judge.madeBundle(bundle)
}

func (b *bundlers) sign(after protocol.ID, life time.Duration, count int) pool.Item {
	item := b.signBundle(after, life, count, min(b.payload(1+400/count), longestPayloads/count), b.accounts[b.random.IntN(len(b.accounts)):]...)
	b.made = append(b.made, item)
	return item
}

// next is sign with any lifetime and length.
func (b *bundlers) next(after protocol.ID) pool.Item {
	count := pick(dice{b.random}, 1, 1, 2, 3, 8)
	if b.oneIn(60) {
		b.see("long bundles")
		count = pick(dice{b.random}, 40, 40, 200, protocol.MaxBundleCalls)
	}
	return b.sign(after, b.lifetime(), count)
}

// recent returns one of the last bundles made.
func (b *bundlers) recent() pool.Item {
	if len(b.made) == 0 {
		return b.next(protocol.ID{})
	}
	return b.made[len(b.made)-1-min(b.random.IntN(len(b.made)), b.random.IntN(8))]
}

// link adds a bundle to one of the chains, or now and then starts that afresh.
func (b *bundlers) link() pool.Item {
	tip := &b.tips[b.random.IntN(len(b.tips))]
	if b.oneIn(8) {
		*tip = protocol.ID{}
	}
	item := b.next(*tip)
	*tip = item.ID
	return item
}

func (b *bundlers) alone()  { b.scatter(b.next(protocol.ID{})) }
func (b *bundlers) extend() { b.scatter(b.link()) }
func (b *bundlers) cancel() { b.scatter(b.sign(b.recent().ID, b.lifetime(), 1)) }

// withhold sends a bundle whose predecessor only liars ever see, or one that comes around its expiry.
func (b *bundlers) withhold() {
	first := b.sign(pick(dice{b.random}, protocol.ID{}, b.recent().ID), b.upTo(second), 2)
	b.scatter(b.next(first.ID))
	if b.oneIn(2) {
		b.after(max((first.ID.UnitExpiry()-b.trueTime()).Duration()-b.upTo(2*b.Delay), 0), func() { b.scatter(first) })
	}
}

// outrun has a bundle forwarded before its predecessor comes.
func (b *bundlers) outrun() {
	first := b.link()
	b.submit([]pool.Item{b.next(first.ID)}, b.random.Perm(len(b.machines))[:1+b.random.IntN(len(b.machines))], b.Delay, true)
	b.after(b.upTo(pick(dice{b.random}, 2*b.Delay, second)), func() { b.scatter(first) })
}

// followACall names a later call of a bundle as the predecessor, which no lane can list.
func (b *bundlers) followACall() {
	first := b.sign(protocol.ID{}, b.upTo(second), 3)
	b.scatter(first)
	b.scatter(b.next(first.ID.Call(1 + b.random.IntN(2))))
}

func (b *bundlers) plantRing() {
	order := b.sign(protocol.ID{}, b.MaxExpiry/2, 1)
	b.ring(order, b.sign(order.ID, b.MaxExpiry/2, 1))
}

// ring shows the honest operators ABXYZ, XYZAB, YZABX and ZABXY, and has the liars list BXYZA.
func (b *bundlers) ring(first, next pool.Item) {
	b.see("rings")
	parts := [][]pool.Item{{first, next}}
	for range 3 {
		parts = append(parts, []pool.Item{b.sign(protocol.ID{}, b.MaxExpiry/2, 1)})
	}
	turn := 0
	for _, m := range b.machines {
		if m.liar != nil {
			m.liar.planted = slices.Concat(m.liar.planted, []pool.Item{next}, slices.Concat(parts[1:]...), []pool.Item{first})
			continue
		}
		if p, items := m.process, slices.Concat(slices.Concat(parts[turn:], parts[:turn])...); p != nil {
			p.after(0, func() {
				for _, item := range items {
					p.write([]pool.Item{item}, 0, false)
				}
			})
		}
		turn = (turn + 1) % len(parts)
	}
}

// replay sends a bundle again, perhaps with another valid signature.
func (b *bundlers) replay() {
	item := b.recent()
	if b.oneIn(4) {
		item = pick(dice{b.random}, b.made...)
	}
	if bundle := item.Body.Bundle(); b.oneIn(2) {
		// The last signature is that of the highest account.
		var last *protocol.PrivateKey
		for _, call := range bundle.Calls() {
			key := b.accounts[slices.IndexFunc(b.accounts, func(key *protocol.PrivateKey) bool { return key.Public() == call.Account })]
			if last == nil || slices.Compare(call.Account[:], new(last.Public())[:]) > 0 {
				last = key
			}
		}
		item.Body = slices.Concat(item.Body[:len(bundle)-len(protocol.Signature{})], b.signAgain(last, bundleTag, item.ID))
	}
	b.scatter(item)
}

// forge sends a true header with a bad signature or a false call, often ahead of the true bundle.
func (b *bundlers) forge() {
	item := b.link()
	forgery := item
	forgery.Body = slices.Clone(item.Body)
	b.spoil(forgery.Body.Bundle())
	b.scatter(forgery)
	b.after(b.upTo(2*b.Delay), func() { b.scatter(item) })
}

// spoil changes a signature, or the last byte of the calls.
func (w *world) spoil(bundle protocol.Bundle) {
	signatures := bundle.Header().AccountCount() * len(protocol.Signature{})
	if w.oneIn(3) {
		bundle[len(bundle)-signatures-1] ^= 1
	} else {
		bundle[len(bundle)-1-w.random.IntN(signatures)] ^= 1
	}
}

// watchOld asks an operator about a bundle or a call, which tempts it to say never too soon.
func (b *bundlers) watchOld() {
	if b.clients.stopped {
		return
	}
	b.after(b.upTo(2*b.Gap), b.watchOld)
	var ids []protocol.ID
	for range 3 {
		item := b.recent()
		if sent := b.clients.sent; len(sent) > 0 && b.oneIn(2) {
			item = sent[len(sent)-1-b.random.IntN(min(len(sent), 60))]
		}
		ids = append(ids, item.ID.Call(b.random.IntN(b.judge.txs[item.Ref].Body.Calls())))
	}
	for _, m := range b.machines {
		if p := m.process; p != nil {
			p.after(b.upTo(b.Delay), func() { p.watch(ids) })
		}
	}
}
