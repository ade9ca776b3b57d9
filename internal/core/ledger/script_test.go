package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

const (
	ms     = protocol.Millisecond
	second = protocol.Second
	start  = 1_800_000_000 * second
)

func testConfig(tb testing.TB, n int, maxExpiry protocol.Stamp) Config {
	draft := protocol.Genesis{Name: "test", Params: protocol.Params{MaxExpiry: maxExpiry}}
	for i := range n {
		draft.Operators = append(draft.Operators, protocol.Operator{
			Name: fmt.Sprint("op", i), Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1000+i), ClientURL: fmt.Sprint("http://127.0.0.1:", 2000+i),
		})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		tb.Fatal(err)
	}
	return Config{Genesis: g}
}

func randomName(random *rand.Rand, expiry protocol.Stamp) (name [32]byte) {
	binary.BigEndian.PutUint64(name[:], uint64(expiry/ms)<<16|random.Uint64N(1<<16))
	for i := 8; i < len(name); i += 8 {
		binary.BigEndian.PutUint64(name[i:], random.Uint64())
	}
	return name
}

// fact is what is true of a reference.
type fact struct {
	id      protocol.ID
	verdict pool.Verdict
	stub    pool.Item
	leads   bool // it starts a run even if it follows another at once
}

type listing struct {
	at  protocol.Stamp
	ref protocol.Ref
}

// step is a block with one segment for each lane, free of any node's pointers.
type step struct {
	block    *consensus.Block
	listings [][]listing
	byID     []bool // by lane
	marks    []lane.Marks
}

// script writes a chain of blocks.
type script struct {
	random *rand.Rand
	facts  map[protocol.Ref]fact
	refs   []protocol.Ref
	coming [][]listing // by lane, not yet in a block
	steps  []step
	last   *consensus.Block
	// Tips start at firstHeight, and pass lane.EditionHeight from the block of the upgrade on, if that is not zero.
	firstHeight, upgrade uint64
	// Segments have stubs from this block on, if it is not zero, but for some of the last lane's.
	stubsFrom uint64
	allStubs  bool // of the last lane's too
	// Blocks name the edition of bundles from this one on, if it is not zero.
	bundlesFrom uint64
	bundles     []protocol.Ref // that a riot has made
	network     protocol.Hash
	// The same for the edition of marks. Each lane signs its own in every block.
	marksFrom uint64
	marks     [protocol.MaxOperators]lane.Marks
	// The same for the edition of one horizon.
	oneHorizonFrom uint64
}

func newScript(config Config, seed uint64) *script {
	n := config.Genesis.N()
	return &script{
		random: rand.New(rand.NewPCG(seed, 0)), facts: map[protocol.Ref]fact{},
		coming: make([][]listing, n), last: consensus.GenesisBlock(n), network: config.Genesis.Network(),
	}
}

func (s *script) newRef(id protocol.ID, verdict pool.Verdict) protocol.Ref {
	ref := protocol.Ref(randomName(s.random, id.Expiry()))
	stub := pool.Item{Ref: ref, ID: id}
	if s.stubsFrom != 0 {
		stub = pool.Stub(id, protocol.Signature(slices.Concat(ref[:], ref[:])))
		ref = stub.Ref
	}
	s.facts[ref], s.refs = fact{id, verdict, stub, s.random.IntN(12) == 0}, append(s.refs, ref)
	return ref
}

func (s *script) newTx(expiry protocol.Stamp) protocol.Ref {
	return s.newRef(randomName(s.random, expiry), pool.Valid)
}

// resign returns another reference to the same ID.
func (s *script) resign(ref protocol.Ref, verdict pool.Verdict) protocol.Ref {
	return s.newRef(s.facts[ref].id, verdict)
}

// list has the lanes, or all of them, list ref.
func (s *script) list(ref protocol.Ref, at protocol.Stamp, lanes ...int) {
	for lane := range s.coming {
		if len(lanes) == 0 || slices.Contains(lanes, lane) {
			s.coming[lane] = append(s.coming[lane], listing{at, ref})
		}
	}
}

// cut adds a block that takes each lane to its frontier, or all to the first.
func (s *script) cut(frontiers ...protocol.Stamp) step {
	next := step{block: &consensus.Block{View: s.last.View, Height: s.last.Height + 1, Parent: s.last.Hash()}}
	if s.bundlesFrom != 0 && next.block.Height >= s.bundlesFrom {
		next.block.Edition = bundleEdition
	}
	if next.marks = slices.Clone(s.marks[:len(s.coming)]); s.marksFrom != 0 && next.block.Height >= s.marksFrom {
		next.block.Edition = marksEdition
	}
	if s.oneHorizonFrom != 0 && next.block.Height >= s.oneHorizonFrom {
		next.block.Edition = oneHorizonEdition
	}
	for lane, coming := range s.coming {
		frontier := frontiers[lane%len(frontiers)]
		slices.SortStableFunc(coming, func(a, b listing) int { return cmp.Compare(a.at, b.at) })
		count := 0
		for ; count < len(coming) && coming[count].at <= frontier; count++ {
			if count+1 < len(coming) {
				coming[count+1].at = max(coming[count+1].at, coming[count].at+1)
			}
		}
		next.listings, s.coming[lane] = append(next.listings, coming[:count:count]), coming[count:]
		height := next.block.Height
		next.byID = append(next.byID, s.stubsFrom != 0 && height >= s.stubsFrom && (s.allStubs || lane < len(s.coming)-1 || height%7 != 0))
		next.block.Cut = append(next.block.Cut, consensus.Tip{Height: s.tipHeight(next.block), Frontier: frontier})
	}
	s.last, s.steps = next.block, append(s.steps, next)
	return next
}

func (s *script) tipHeight(b *consensus.Block) uint64 {
	if s.upgrade != 0 && b.Height >= s.upgrade {
		return lane.EditionHeight + b.Height
	}
	return s.firstHeight + b.Height
}

// rival returns a script that goes on from the same block in a later view.
func (s *script) rival(after *consensus.Block) *script {
	return &script{random: s.random, facts: s.facts, refs: slices.Clone(s.refs), coming: make([][]listing, len(s.coming)), last: after, upgrade: s.upgrade, stubsFrom: s.stubsFrom,
		bundlesFrom: s.bundlesFrom, bundles: slices.Clone(s.bundles), network: s.network, marksFrom: s.marksFrom, oneHorizonFrom: s.oneHorizonFrom}
}

// newFrame returns references that are mostly new. Their expiries are near each
// other, and sometimes on both sides of the limit.
func (s *script) newFrame(now protocol.Stamp) (frame []protocol.Ref) {
	if s.bundlesFrom != 0 && s.random.IntN(3) > 0 {
		return s.newChain(now)
	}
	random, length := s.random, 1+s.random.IntN(1+5*s.random.IntN(2))
	if random.IntN(400) == 0 {
		length = 300
	}
	expiry := now + protocol.Stamp(random.Int64N(int64(4*second))) - 200*ms
	for range length {
		ref := s.newTx(expiry + protocol.Stamp(random.IntN(50))*ms)
		switch old := s.refs[len(s.refs)-1-random.IntN(min(len(s.refs), 200))]; random.IntN(15) {
		case 0:
			ref = old
		case 1:
			ref = s.resign(old, pool.Valid)
		case 2:
			ref = s.resign(old, pool.Invalid)
		}
		frame = append(frame, ref)
	}
	return frame
}

// listFrame has a lane list a frame, or now and then a part of it. Coarse stamps
// make frames meet.
func (s *script) listFrame(frame []protocol.Ref, at protocol.Stamp, lane int) {
	whole := s.random.IntN(10) > 0
	at -= at % (20 * ms)
	for _, ref := range frame {
		if s.stubsFrom != 0 && (ref[31]%16 == 0 || s.random.IntN(30) == 0) { // some are signed anew for each lane
			ref = s.resign(ref, []pool.Verdict{pool.Valid, pool.Invalid}[s.random.IntN(3)/2])
		}
		if whole || s.random.IntN(3) > 0 {
			s.list(ref, at, lane)
		}
	}
}

// riot adds blocks of unruly frames: parts, replays, second and bad signatures, lonely
// and late reports, wild expiries, lanes that lag or restart, and outages.
func (s *script) riot(now protocol.Stamp, blocks int) {
	random, n := s.random, len(s.coming)
	upTo := func(limit protocol.Stamp) protocol.Stamp { return protocol.Stamp(random.Int64N(int64(limit))) }
	for range blocks {
		var frame []protocol.Ref
		for range random.IntN(8) {
			if random.IntN(8) > 0 { // otherwise the same frame again
				frame = s.newFrame(now)
			}
			lanes, lateness := random.Perm(n), 150*ms
			if random.IntN(8) == 0 {
				s.listFrame(frame, now+upTo(lateness), lanes[0])
				lanes, lateness = lanes[1:][:random.IntN(n)], 15*second
			}
			for _, lane := range lanes {
				s.listFrame(frame, now+upTo(lateness), lane)
			}
		}
		if now += upTo(200 * ms); random.IntN(100) == 0 {
			now += 3600 * second
		}
		frontiers := make([]protocol.Stamp, n)
		for lane := range frontiers {
			frontiers[lane] = now - upTo(120*ms)
		}
		if stuck := int(s.last.Height / 80); s.bundlesFrom != 0 && stuck%2 == 1 {
			frontiers[stuck%n] = s.last.Cut[stuck%n].Frontier
		}
		if s.marksFrom != 0 {
			s.drawMarks(now)
		}
		s.cut(frontiers...)
	}
}

// drawMarks has each lane see a recent block, and now and then withdraw its reports.
func (s *script) drawMarks(now protocol.Stamp) {
	for i := range s.coming {
		if s.marks[i] = (lane.Marks{Seen: now - protocol.Stamp(s.random.Int64N(int64(600*ms)))}); s.random.IntN(40) == 0 {
			s.marks[i].Lost = now - protocol.Stamp(s.random.Int64N(int64(2*second)))
		}
	}
}

// node runs a ledger, with transactions of its own.
type node struct {
	tb      testing.TB
	config  Config
	facts   map[protocol.Ref]fact
	txs     map[protocol.Ref]*pool.Tx
	runs    map[string]*pool.Run // by their references
	aliases *rand.Rand           // if set, references often get a new pointer
	orderer *Orderer
	sealer  *Sealer
	feed    []protocol.Entry
	// legacy, if set, gives what a restore starts from.
	legacy func(*Checkpoint) Legacy
}

func newNode(tb testing.TB, config Config, s *script) *node {
	n := &node{tb: tb, config: config, facts: s.facts, txs: map[protocol.Ref]*pool.Tx{}, runs: map[string]*pool.Run{}}
	n.restore(GenesisCheckpoint(config.Genesis))
	return n
}

func (n *node) resolve(item pool.Item) *pool.Tx {
	ref := item.Ref
	if n.txs[ref] == nil || n.aliases != nil && n.aliases.IntN(3) == 0 {
		n.txs[ref] = n.facts[ref].stub.Tx()
		n.txs[ref].Check.Settle(n.facts[ref].verdict)
	}
	return n.txs[ref]
}

func (n *node) restore(c *Checkpoint) {
	decoded, err := DecodeCheckpoint(c.Bytes())
	if err != nil {
		n.tb.Fatal(err)
	}
	n.feed = n.feed[:c.Size]
	window := func(from, to uint64) ([]protocol.Entry, error) { return n.feed[from:min(to, from+7)], nil }
	var legacy Legacy
	if n.legacy != nil {
		legacy = n.legacy(decoded)
	}
	if n.orderer, n.sealer, err = legacy.Restore(n.config, decoded, window, n.resolve); err != nil {
		n.tb.Fatal(err)
	}
}

func (n *node) rewind(c *Checkpoint) {
	if err := cmp.Or(n.orderer.Rewind(c, n.resolve), n.sealer.Rewind(c)); err != nil {
		n.tb.Fatal(err)
	}
	n.feed = n.feed[:c.Size]
}

func (n *node) forget(c *Checkpoint) {
	n.orderer.Forget(c)
	n.sealer.Forget(c)
}

func (n *node) runOf(listings []listing) *pool.Run {
	var name []byte
	for _, l := range listings {
		name = append(name, l.ref[:]...)
	}
	run := n.runs[string(name)]
	if run == nil || n.aliases != nil && n.aliases.IntN(8) == 0 {
		run = &pool.NewRuns(1)[0]
		for _, l := range listings {
			run.Txs = append(run.Txs, n.resolve(pool.Item{Ref: l.ref}))
		}
		n.runs[string(name)] = run
	}
	return run
}

func (n *node) input(s step) Input {
	in := Input{Block: s.block}
	for i, listings := range s.listings {
		segment := &lane.Segment{Header: lane.Header{ByID: s.byID[i], Lane: i, Frontier: s.block.Cut[i].Frontier, Marks: s.marks[i]}}
		var entries []lane.Entry
		for from, j := 0, 1; j <= len(listings); j++ {
			if j == len(listings) || listings[j].at != listings[j-1].at+1 || n.facts[listings[j].ref].leads || protocol.ID(listings[j-1].ref).InBundle() {
				run := n.runOf(listings[from:j])
				entries = append(entries, lane.Entry{Stamp: listings[from].at, Run: run})
				from = j
			}
		}
		segment.Entries = lane.EntriesOf(entries)
		in.Segments = append(in.Segments, []*lane.Segment{segment})
	}
	return in
}

func (n *node) run(s step) (*Ordered, *Sealed) {
	ordered := n.orderer.Order(n.input(s))
	sealed := n.sealer.Seal(ordered)
	n.feed = append(n.feed, sealed.Entries...)
	return ordered, sealed
}

// final runs a block that is final at once.
func (n *node) final(s step) (*Ordered, *Sealed) {
	ordered, sealed := n.run(s)
	if sealed.Checkpoint != nil {
		n.forget(sealed.Checkpoint)
	}
	return ordered, sealed
}

func (n *node) wantFeed(want ...protocol.Ref) {
	n.tb.Helper()
	if !slices.EqualFunc(n.feed, want, func(e protocol.Entry, ref protocol.Ref) bool { return e.Ref == ref }) {
		n.tb.Fatalf("the feed is %v, want %v", n.feed, want)
	}
}
