package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	ms    = protocol.Millisecond
	start = 1_800_000_000 * protocol.Second
	step  = 250 * ms
	never = -1
)

// world is five operators, one block each step, as one operator logs them.
type world struct {
	t        *testing.T
	g        *protocol.Genesis
	keys     []*protocol.PrivateKey
	log      *wal.Log
	recorder *history.Recorder
	orderer  *ledger.Orderer
	sealer   *ledger.Sealer

	now    protocol.Stamp
	last   *consensus.Block
	coming [][]lane.Entry
	nonce  uint64
	pages  []*protocol.Proven

	edition     protocol.Edition      // that its blocks name
	byID        bool                  // or else its segments are an earlier release's
	stalled     int                   // a lane that stands still, or never
	rig         func(*ledger.Ordered) // what a crooked quorum does to the order
	rigBlock    func(*world, *consensus.Block)
	uncertified bool // blocks become final through a descendant
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newWorld(t *testing.T) *world { return worldOf(t, true) }

func worldOf(t *testing.T, byID bool) *world { return worldWith(t, byID, 0) }

func worldWith(t *testing.T, byID bool, edition protocol.Edition) *world {
	w := &world{t: t, edition: edition, byID: byID, now: start, last: consensus.GenesisBlock(5), coming: make([][]lane.Entry, 5), stalled: never}
	draft := protocol.Genesis{Name: "test"}
	for i := range 5 {
		w.keys = append(w.keys, protocol.KeyFromSeed([32]byte{byte(i)}))
		draft.Operators = append(draft.Operators, protocol.Operator{
			Name: fmt.Sprint("op", i), Key: w.keys[i].Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1000+i), ClientURL: fmt.Sprint("http://127.0.0.1:", 2000+i),
		})
	}
	var err error
	w.g, err = protocol.NewGenesis(draft)
	must(t, err)
	w.log, err = wal.Open(disk.NewMemory(1), "log", wal.Options{})
	must(t, err)
	w.recorder = history.NewRecorder(w.log)
	w.orderer, w.sealer, err = ledger.Restore(ledger.Config{Genesis: w.g}, ledger.GenesisCheckpoint(w.g), nil, nil)
	must(t, err)
	w.run(1)
	return w
}

// send has each lane receive a new transaction so many milliseconds from now.
func (w *world) send(delays ...protocol.Stamp) *pool.Tx {
	return w.sendSpoilt(func(protocol.Tx) {}, pool.Valid, delays...)
}

func (w *world) sendSpoilt(spoil func(protocol.Tx), verdict pool.Verdict, delays ...protocol.Stamp) *pool.Tx {
	w.nonce++
	body, err := protocol.SignTx(w.g.Network(), w.keys[0], w.nonce, w.now+10*protocol.Second, nil)
	must(w.t, err)
	spoil(body)
	tx := w.judged(body, verdict)
	w.list(tx, delays...)
	return tx
}

func (w *world) judged(body protocol.Tx, verdict pool.Verdict) *pool.Tx {
	tx := &pool.Tx{Body: protocol.Unit(body)}
	tx.ID, tx.Ref = body.Names(w.g.Network())
	tx.Check.Settle(verdict)
	return tx
}

// forge returns a badly signed copy.
func (w *world) forge(tx *pool.Tx) *pool.Tx {
	body := slices.Clone(tx.Body)
	badSignature(body.Tx())
	return w.judged(body.Tx(), pool.Invalid)
}

// resign returns a copy with another valid signature.
func (w *world) resign(tx *pool.Tx, salt byte) *pool.Tx {
	network := w.g.Network()
	message := slices.Concat([]byte("tidewater1:tx\x00\x00\x00"), network[:], tx.ID[:])
	signature, err := ed25519.PrivateKey(w.keys[0].Std()).Sign(rand.NewChaCha8([32]byte{salt}), message, &ed25519.Options{AddedRandomness: true})
	must(w.t, err)
	return w.judged(pool.Stub(tx.ID, protocol.Signature(signature)).Tx().BodyLike(tx.Body).Tx(), pool.Valid)
}

func (w *world) list(tx *pool.Tx, delays ...protocol.Stamp) {
	run := pool.NewRun([]*pool.Tx{tx})
	for i := range w.coming {
		if delay := delays[i%len(delays)]; delay != never {
			w.coming[i] = append(w.coming[i], lane.Entry{Stamp: w.now + delay*ms, Run: run})
		}
	}
}

func (w *world) run(blocks int) {
	for range blocks {
		w.now += step
		b := &consensus.Block{Height: w.last.Height + 1, Parent: w.last.Hash(), Cut: slices.Clone(w.last.Cut), Edition: w.edition}
		segments := make([][]*lane.Segment, len(b.Cut))
		for i := range b.Cut {
			if i != w.stalled {
				s := w.segment(i)
				segments[i], b.Cut[i] = []*lane.Segment{s}, consensus.Tip{Height: s.Height, Hash: s.Hash, Frontier: s.Frontier}
			}
		}
		if w.rigBlock != nil {
			w.rigBlock(w, b)
		}
		ordered := w.orderer.Order(ledger.Input{Block: b, Segments: segments})
		if w.rig != nil {
			w.rig(ordered)
		}
		w.publish(w.sealer.Seal(ordered))
		w.last = b
	}
}

func (w *world) segment(i int) *lane.Segment {
	entries := w.coming[i]
	slices.SortFunc(entries, func(a, b lane.Entry) int { return cmp.Compare(a.Stamp, b.Stamp) })
	count := 0
	for count < len(entries) && entries[count].Stamp <= w.now {
		count++
	}
	w.coming[i] = entries[count:]
	s := lane.Sign(w.g, w.keys[i], w.header(i), entries[:count:count])
	w.recorder.Segment(s, true)
	return s
}

func (w *world) header(i int) lane.Header {
	tip := w.last.Cut[i]
	return lane.Header{ByID: w.byID, Lane: i, Height: tip.Height + 1, Parent: tip.Hash, Frontier: w.now, Acks: make([]uint64, 5)}
}

func (w *world) publish(sealed *ledger.Sealed) {
	c := &protocol.Certificate{Commit: protocol.Commit{Block: sealed.Block.Hash(), Result: sealed.Result}}
	for i := range w.g.Quorum() {
		c.Votes = append(c.Votes, protocol.Vote{Operator: i, Signature: w.g.Sign(w.keys[i], protocol.PurposeCommit, c.Message())})
	}
	entries := sealed.Entries
	for _, tx := range sealed.Txs {
		for index := range tx.Calls() { // a page for each position, so that bundles are cut
			page := &protocol.Proven{Certificate: c, Entries: entries[:1], Txs: []protocol.Tx{tx.Body.Tx()}}
			if bundle := tx.Body.Bundle(); bundle != nil {
				page.Calls = []protocol.BundledCall{{Bundle: bundle, Index: index}}
			}
			w.pages, entries = append(w.pages, page), entries[1:]
		}
	}
	if w.uncertified {
		c = nil
	}
	if sealed.Checkpoint != nil {
		w.recorder.Checkpoint(&history.Checkpoint{Block: sealed.Block, Certificate: c, Mark: 1, Ledger: sealed.Checkpoint.Bytes()})
	}
	w.recorder.Final(sealed.Block, c)
}

func (w *world) export(from uint64) []byte {
	_, err := w.log.Sync()
	must(w.t, err)
	var reports bytes.Buffer
	must(w.t, history.Export(&reports, w.log, w.g, 0, from, w.last.Height))
	return reports.Bytes()
}

func (w *world) feed(_ context.Context, from uint64, handle func(*protocol.Proven) error) error {
	for _, page := range w.pages[min(from, uint64(len(w.pages))):] {
		if err := handle(page); err != nil {
			return err
		}
	}
	w.t.Error("the audit waited for more of the feed than is certified")
	return nil
}

func (w *world) audit(reports []byte, explain ...*pool.Tx) (*Report, error) {
	options := Options{Genesis: w.g, Reports: bytes.NewReader(reports), Feed: w.feed}
	if len(explain) > 0 {
		options.Explain = &[2]protocol.Entry{{ID: explain[0].ID, Ref: explain[0].Ref}, {ID: explain[1].ID, Ref: explain[1].Ref}}
	}
	return Run(w.t.Context(), options)
}
