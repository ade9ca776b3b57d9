package sim

import (
	"crypto"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/scene"
	"tidewater/protocol"
)

const (
	// Traders share some connections to each operator. A forgery closes its own and drops what
	// follows, so most forgeries have another, and the last probes have a third.
	connections = 3
	forgers     = connections
	probers     = connections + 1
	watchers    = connections + 2
	posters     = connections + 3
	// txTag starts what an account signs.
	txTag = "tidewater1:tx\x00\x00\x00"
)

// clients is the traders, honest and not.
type clients struct {
	key              *protocol.PrivateKey
	nonce            uint64
	sent             []pool.Item       // of format 1
	units            []pool.Item       // of either format
	exposed          []protocol.Bundle // what liars know
	streamers        []*streamer
	stopped, probing bool
}

func (w *world) openClients() {
	w.clients.key = scene.QuickKey([32]byte{2})
	w.after(w.upTo(w.Gap), w.trade)
	if w.bundlers = w.newBundlers(); w.Bundles {
		w.after(w.upTo(w.Gap), w.bundlers.trade)
		w.after(w.upTo(w.Gap), w.bundlers.watchOld)
		w.after(second, w.newStreamer(w.bundlers.accounts...).trade)
	}
}

// untilNextTrade is often short, since frames that race are the ones whose order is in doubt.
func (w *world) untilNextTrade() time.Duration {
	if w.oneIn(2) {
		return w.upTo(w.Delay / 4)
	}
	return w.upTo(4 * w.Gap)
}

func (w *world) trade() {
	if w.clients.stopped {
		return
	}
	w.after(w.untilNextTrade(), w.trade)
	frame := make([]pool.Item, 0, 3)
	for range 1 + w.random.IntN(3)*w.random.IntN(2) {
		frame = append(frame, w.nextItem())
	}
	w.scatter(frame...)
}

// scatter sends a frame to all, to some, to one, or staggered.
func (w *world) scatter(frame ...pool.Item) {
	to, spread, forward := w.random.Perm(len(w.machines)), w.Delay, false
	switch w.random.IntN(8) {
	case 0:
		to = to[:1+w.random.IntN(len(to))]
	case 1:
		to, forward = to[:1], w.oneIn(2)
	case 2:
		spread = w.upTo(time.Second)
	}
	w.submit(frame, to, spread, forward)
}

// nextItem is a fresh transaction, or else a replay, a second signature or a forgery.
func (w *world) nextItem() pool.Item {
	sent := w.clients.sent
	if len(sent) == 0 || !w.oneIn(4) {
		return w.fresh(w.lifetime())
	}
	old := sent[len(sent)-1-min(w.random.IntN(len(sent)), w.random.IntN(20))]
	switch w.random.IntN(3) {
	case 0:
		return old
	case 1:
		if old.Body.Tx().Account() != w.clients.key.Public() {
			return old // only a trader of the crowd could sign it again
		}
		return w.resign(old)
	}
	body := slices.Clone(old.Body)
	body[len(body)-ed25519.SignatureSize+w.random.IntN(ed25519.SignatureSize)] ^= 1
	return w.newItem(body.Tx(), body.Tx().Verify(w.genesis.Network(), old.ID))
}

// lifetime is often so near a limit that only some of the operators read the transaction within it.
func (w *world) lifetime() time.Duration {
	switch w.random.IntN(16) {
	case 0:
		return w.upTo(w.Delay)
	case 1, 2:
		return w.MaxExpiry + w.upTo(w.Delay)
	}
	return 100*time.Millisecond + w.upTo(w.MaxExpiry)
}

// resign returns a transaction with another valid signature.
func (w *world) resign(old pool.Item) pool.Item {
	body := slices.Concat(old.Body[:len(old.Body)-ed25519.SignatureSize], w.signAgain(w.clients.key, txTag, old.ID))
	if !body.Tx().Verify(w.genesis.Network(), old.ID) {
		panic("sim: a second signature is not valid")
	}
	return w.newItem(body.Tx(), true)
}

func (w *world) fresh(life time.Duration) pool.Item { return w.freshOf(life, w.payload(200)+1) }

// payload draws a length below a usual limit or, if the Scale has one, mostly near that.
func (w *world) payload(usual int) int {
	if most := w.Scale.Payload; most > 0 && !w.oneIn(4) {
		return most - 1 - w.random.IntN(2)*w.random.IntN(most)
	}
	return w.random.IntN(usual)
}

func (w *world) freshOf(life time.Duration, payload int) pool.Item {
	return w.signed(w.clients.key, life, payload)
}

func (w *world) signed(key *protocol.PrivateKey, life time.Duration, payload int) pool.Item {
	w.clients.nonce++
	expiry := (w.trueTime() + protocol.SpanOf(life)) / protocol.Millisecond * protocol.Millisecond
	body, err := protocol.SignTx(w.genesis.Network(), key, w.clients.nonce, expiry, make([]byte, payload))
	if err != nil {
		panic(err)
	}
	return w.newItem(body, true)
}

// signAgain makes another valid signature of an ID, as docs/wire-format.md lays out the message.
func (w *world) signAgain(key *protocol.PrivateKey, tag string, id protocol.ID) []byte {
	network := w.genesis.Network()
	message := slices.Concat([]byte(tag), network[:], id[:])
	entropy := rand.NewChaCha8([32]byte{byte(w.random.Uint32())})
	signature, err := ed25519.PrivateKey(key.Std()).Sign(entropy, message, &ed25519.Options{Hash: crypto.Hash(0), AddedRandomness: true})
	if err != nil {
		panic(err)
	}
	return signature
}

func (w *world) newItem(body protocol.Tx, valid bool) pool.Item {
	item := pool.Item{Body: protocol.Unit(body)}
	item.ID, item.Ref = body.Names(w.genesis.Network())
	w.clients.sent, w.clients.units = append(w.clients.sent, item), append(w.clients.units, item)
	w.judge.txs[item.Ref] = &transaction{item, valid}
	return item
}

// submit sends one frame to some machines, to arrive within spread.
func (w *world) submit(frame []pool.Item, to []int, spread time.Duration, forward bool) {
	connection := w.random.IntN(connections)
	if slices.ContainsFunc(frame, func(item pool.Item) bool { return !w.judge.genuine(item.Body, item.Ref) }) && !w.oneIn(4) {
		connection = forgers
	} else if w.clients.probing {
		connection = probers
	}
	for _, index := range to {
		if p := w.machines[index].process; p != nil {
			p.after(w.upTo(spread), func() { p.write(frame, connection, forward) })
		}
	}
}

// arrive gives the replica a frame that no door has seen.
func (p *process) arrive(frame replica.Frame) {
	p.judge.framed(frame.Items)
	p.intake.Arrivals = append(p.intake.Arrivals, p.replica.Draft([]replica.Frame{frame})...)
}
