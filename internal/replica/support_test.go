package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

func keyOf(operator int) *protocol.PrivateKey { return protocol.KeyFromSeed([32]byte{byte(operator)}) }

// operators returns the configuration of operator 0, whose peer i is 30i ms away.
func operators(t testing.TB, n int) Config {
	draft := protocol.Genesis{Name: "test"}
	for i := range n {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: fmt.Sprint("o", i), Key: keyOf(i).Public()})
	}
	g, err := protocol.NewGenesis(draft)
	must(t, err)
	return Config{Genesis: g, Logger: slog.New(slog.DiscardHandler), RoundTrip: func(peer int) time.Duration { return time.Duration(peer) * 30 * time.Millisecond }}
}

// outbox is an Env that notes who is sent anything, and keeps the stages' work.
type outbox struct {
	Env
	to   []int
	last []byte
	all  [][]byte
	work []func() Event
	// unsynced waits for a sync, which comes only if a test plays it.
	unsynced []func()
}

func (o *outbox) Send(to int, _ peer.Class, message []byte) {
	o.to, o.last, o.all = append(o.to, to), message, append(o.all, message)
}

func (o *outbox) Go(_ Stage, work func() Event) { o.work = append(o.work, work) }
func (o *outbox) Synced(f func())               { o.unsynced = append(o.unsynced, f) }

// bench is operator 0 of nine, and a frame that it has not yet received.
type bench struct {
	*Replica
	t       testing.TB
	sent    *outbox
	frame   pool.Item
	writers map[int]*lane.Writer
}

func newBench(t testing.TB) *bench { return benchOf(t, 9) }

func benchOf(t testing.TB, n int) *bench {
	sent, config := new(outbox), emptyDiskOf(t, operators(t, n))
	config.Env = sent
	r, err := Open(config)
	must(t, err)
	return &bench{Replica: r, t: t, sent: sent, frame: signedItem(t, r.Genesis, 1), writers: map[int]*lane.Writer{}}
}

// ready lets the own lane grow.
func (b *bench) ready() *bench {
	b.listing.own.rejoined, b.now.InStep = true, true
	return b
}

// read has a door hand over a frame.
func (b *bench) read(frame Frame) {
	frame.Source = cmp.Or(frame.Source, new(pool.Source))
	b.listing.arrive(b.Draft([]Frame{frame}))
}

// listed empties the own lane, and returns what it had.
func (b *bench) listed() (refs []protocol.Ref) {
	for _, e := range b.listing.own.writer.Restart() {
		for _, tx := range e.Run.Txs {
			refs = append(refs, tx.Ref)
		}
	}
	return refs
}

// segment returns a lane's first segment, which lists the frame if asked to.
func (b *bench) segment(author int, lists bool) []byte {
	writer := lane.NewWriter(b.Genesis, author, keyOf(author))
	if lists {
		writer.List(pool.Draft(b.frame), 1)
	}
	return writer.Seal(protocol.Second, make([]uint64, b.Genesis.N())).Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Short })
}

// sealed returns a lane's next segment.
func (b *bench) sealed(author int, form pool.Form, runs ...*pool.Run) []byte {
	return b.sealedAs(author, func(int) pool.Form { return form }, runs...)
}

func (b *bench) sealedAs(author int, form func(entry int) pool.Form, runs ...*pool.Run) []byte {
	if b.writers[author] == nil {
		b.writers[author] = lane.NewWriter(b.Genesis, author, keyOf(author))
	}
	for _, run := range runs {
		b.writers[author].List(run, 1)
	}
	return b.writers[author].Seal(0, make([]uint64, b.Genesis.N())).Pack([]byte{TagSegment}, form)
}

// deliver reports whether a message got past Decode.
func (b *bench) deliver(from int, message []byte) bool {
	b.t.Helper()
	message = slices.Clone(message)
	event, err := b.Decode(from, message)
	if must(b.t, err); ClassOf(message[0]) == peer.Lane {
		clear(message) // as the link does with its next
	}
	if event != nil {
		event()
	}
	return event != nil
}

// take delivers a message, and lets all that follows from it happen.
func (b *bench) take(from int, message []byte) {
	b.deliver(from, message)
	b.settleDown()
}

func (b *bench) hear(author int, form pool.Form, runs ...*pool.Run) {
	b.take(author, b.sealed(author, form, runs...))
}

func (b *bench) settleDown() {
	b.noteState()
	for again := true; again; {
		b.exchange.retryWaiting()
		b.listing.moveSweep()
		b.listing.moveLines()
		b.listing.endPass()
		b.listing.startChecks()
		work := b.sent.work
		b.sent.work, again = nil, len(work) > 0
		for _, do := range work {
			if event := do(); event != nil {
				event()
			}
		}
	}
}

// fetchAndRelay is the part of a tick that fetches and relays.
func (b *bench) fetchAndRelay() {
	b.noteState()
	b.exchange.chaseWaiting()
	b.listing.chaseRelays()
	b.exchange.ask()
}

func (b *bench) pass(length time.Duration) {
	for end := b.now.Since + length; b.now.Since < end; b.settleDown() {
		b.now.Since = min(b.now.Since+5*time.Millisecond, end)
		b.fetchAndRelay()
	}
}
