package sim

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// bundleLies is what a liar does with bundles. It knows those of hostile clients once they are signed, and a Stream's once they are written.
type bundleLies struct {
	delay, early, late, bodiless, disguise, forge, poison int
	// planted is what its next segment lists first, and delayed what it lists last, backwards.
	planted []pool.Item
	delayed []*pool.Run
}

func (m *machine) drawBundleLies() bundleLies {
	rate := func() int { return pick(dice{m.random}, 0, 0, 1, 3, 10) }
	// A bad body in a segment stops its lane, and with that all its other lies.
	return bundleLies{delay: rate(), early: rate(), late: rate(), bodiless: rate(), disguise: rate(), forge: pick(dice{m.random}, 0, 0, 0, 0, 20), poison: rate()}
}

// lieAboutBundles lists what the liar has thought of since its last segment.
func (l *liar) lieAboutBundles(w *lane.Writer, now protocol.Stamp) {
	list := func(lie string, run *pool.Run, forms ...pool.Form) {
		l.see("lies: " + lie)
		run.Form = pick(dice{l.random}, forms...)
		w.List(run, now)
	}
	for _, item := range l.planted {
		list("a ring", bodyOf(item.Body.Bundle()), pool.Bodies)
	}
	for _, run := range slices.Backward(l.delayed) {
		l.see("lies: backwards")
		w.List(run, now)
	}
	l.planted, l.delayed = nil, nil
	if len(l.clients.exposed) == 0 {
		return
	}
	known := l.clients.exposed
	victim := known[len(known)-1-l.random.IntN(min(len(known), 4))]
	if l.tells(l.early) {
		if l.oneIn(2) {
			list("out of turn", bodyOf(victim), pool.Bodies)
		} else {
			list("out of turn", stubOf(victim), pool.Short, pool.Named, pool.Stubs, pool.Stubs)
		}
	}
	if l.tells(l.late) {
		old := known[len(known)-1-l.random.IntN(min(len(known), 40))]
		list("late", bodyOf(old), pool.Stubs, pool.Bodies)
	}
	if sent := l.clients.sent; len(sent) > 0 && l.tells(l.late) {
		old := sent[len(sent)-1-l.random.IntN(min(len(sent), 40))]
		l.judge.liarsHad[old.ID] = true
		l.judge.framed([]pool.Item{old})
		list("late in format 1", pool.Draft(old), pool.Stubs, pool.Bodies)
	}
	if l.tells(l.bodiless) {
		list("no body", stubOf(l.unheardOf(victim.Header().ID())), pool.Stubs)
	}
	if l.tells(l.disguise) {
		var stubs, refs []pool.Item
		for _, bundle := range known[max(len(known)-1-l.random.IntN(3), 0):] {
			id := bundle.Header().ID()
			stubs, refs = append(stubs, pool.Stub(id, protocol.Signature{byte(l.random.Uint32())})), append(refs, pool.Item{Ref: protocol.Ref(id)})
		}
		if l.oneIn(2) {
			list("as format 1", pool.Draft(stubs...), pool.Stubs)
		} else {
			list("as bare references", pool.Draft(refs...), pool.Refs, pool.Named)
		}
	}
}

func bodyOf(bundle protocol.Bundle) *pool.Run { return pool.Draft(pool.VerifiedBundle(bundle)) }
func stubOf(bundle protocol.Bundle) *pool.Run {
	return pool.Draft(pool.HeaderItem(new(*bundle.Header())))
}

// unheardOf returns a bundle that nobody will be given. It expires about now, to hold the horizon back, or follows another.
func (l *liar) unheardOf(other protocol.ID) protocol.Bundle {
	expiry, after := l.trueTime()+protocol.SpanOf(l.upTo(second)-second/2), protocol.ID{}
	if l.oneIn(3) {
		expiry, after = other.UnitExpiry(), other
	}
	bundle, err := protocol.SignBundle(l.genesis.Network(), expiry, after, []protocol.UnsignedCall{{Key: l.ring[0], Nonce: l.random.Uint64()}})
	if err != nil {
		panic(err)
	}
	return bundle
}

// poisoned returns a message with its bundles spoilt, be it a segment, a supply or a page for one who catches up.
func (l *liar) poisoned(message []byte) []byte {
	message = slices.Clone(message)
	for bundle := range bundlesIn(message, l.genesis.Network()) {
		l.see("lies: a forged body")
		l.spoil(bundle)
	}
	return message
}
