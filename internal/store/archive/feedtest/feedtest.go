// Package feedtest makes a certified feed for tests of storage and catch-up.
//
// Certificates and proofs are real. Transactions are well formed but not
// validly signed, as storage never checks and signing would dominate the tests.
// Bundles are validly signed.
package feedtest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Start is the time of the first block.
const Start = 1_800_000_000 * protocol.Second

// Feed makes blocks, and remembers none of them.
type Feed struct {
	Genesis *protocol.Genesis
	Keys    []*protocol.PrivateKey
	// Step is the time between blocks.
	Step protocol.Stamp
	// PayloadBytes is the size of most payloads, at least 8. Some are longer.
	PayloadBytes int
	// BundleCalls, unless zero, makes about half of the units bundles, of up to so many calls.
	BundleCalls int
	// Bundles, if set, makes every unit a bundle, and chooses its account and how many calls it has.
	Bundles func() (account *protocol.PrivateKey, calls int)

	random *rand.Rand
	edge   protocol.Edge
	result protocol.Result
}

// Block is one certified page.
type Block struct {
	Certificate *protocol.Certificate
	Entries     []protocol.Entry
	Txs         []protocol.Tx
	Calls       []protocol.BundledCall
	Span        *protocol.Span
}

// New returns an empty feed of n operators. Its genesis depends only on n.
func New(n int, seed uint64) *Feed {
	f := &Feed{Step: 10 * protocol.Millisecond, PayloadBytes: 8, random: rand.New(rand.NewPCG(seed, 1))}
	draft := protocol.Genesis{Name: "feedtest"}
	for i := range n {
		f.Keys = append(f.Keys, protocol.KeyFromSeed([32]byte{1, byte(i)}))
		draft.Operators = append(draft.Operators, protocol.Operator{
			Name: fmt.Sprint("operator", i), Key: f.Keys[i].Public(),
			PeerAddress: fmt.Sprint("127.0.0.1:", 1000+i), ClientURL: fmt.Sprint("http://127.0.0.1:", 2000+i),
		})
	}
	f.Genesis, f.result.Time = must(protocol.NewGenesis(draft)), Start
	return f
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Next returns the next block, with this many entries.
func (f *Feed) Next(count int) Block {
	network, result := f.Genesis.Network(), &f.result
	result.Height, result.Time = result.Height+1, result.Time+f.Step
	var templates [2]protocol.Tx
	for i := range min(count, len(templates)) {
		expiry := result.Time + protocol.Stamp(1+f.random.IntN(29))*protocol.Second
		templates[i] = must(protocol.SignTx(network, f.Keys[0], f.random.Uint64(), expiry, make([]byte, f.PayloadBytes+5*i)))
	}
	entries, bodies := make([]protocol.Entry, 0, count), protocol.Bodies{Txs: make([]protocol.Tx, 0, count)}
	for i := 0; i < count; i = len(entries) {
		if bundle := f.nextBundle(count-i, templates[0].Expiry()); bundle != nil {
			for call := range bundle.Calls() {
				bodies.AddCall(bundle, call)
			}
		} else {
			tx := slices.Clone(templates[min(i, f.random.IntN(8)/7)])
			binary.BigEndian.PutUint64(tx.Payload(), uint64(i))
			bodies.AddTx(tx)
		}
		if result.Batches == 0 || f.random.IntN(50) != 0 {
			result.Batches++
		}
		id, ref := bodies.Unit(i).Names(network)
		for call := range bodies.Unit(i).Calls() {
			entries = append(entries, protocol.Entry{Position: result.Size + uint64(i+call), Batch: result.Batches - 1, Time: result.Time, ID: id.Call(call), Ref: ref})
		}
	}
	b := Block{Entries: entries, Txs: bodies.Txs, Calls: bodies.Calls}
	b.Span = f.edge.Extend(protocol.Leaves(b.Entries))
	result.Size, result.Root = f.edge.Size(), f.edge.Root()
	b.Certificate = f.Certify(*result)
	return b
}

// Crowd is for Feed.Bundles. Its accounts are seldom the same, and sign about so many calls at a time.
func Crowd(random *rand.Rand, calls int) func() (*protocol.PrivateKey, int) {
	accounts := make([]*protocol.PrivateKey, 1<<14)
	return func() (*protocol.PrivateKey, int) {
		i := random.IntN(len(accounts))
		if accounts[i] == nil {
			accounts[i] = protocol.KeyFromSeed([32]byte{2, byte(i), byte(i >> 8)})
		}
		return accounts[i], 1 + random.IntN(2*calls-1)
	}
}

// nextBundle returns nil if the next unit is to be a transaction.
func (f *Feed) nextBundle(room int, expiry protocol.Stamp) protocol.Bundle {
	switch {
	case f.Bundles != nil:
		account, calls := f.Bundles()
		return f.bundle(min(calls, room), expiry, account)
	case f.BundleCalls > 0 && f.random.IntN(2) == 0:
		return f.bundle(min(1+f.random.IntN(2*f.BundleCalls), f.BundleCalls, room), expiry, f.Keys[:2]...)
	}
	return nil
}

// bundle has some accounts take turns at signing so many calls.
func (f *Feed) bundle(count int, expiry protocol.Stamp, accounts ...*protocol.PrivateKey) protocol.Bundle {
	calls := make([]protocol.UnsignedCall, count)
	for i := range calls {
		calls[i] = protocol.UnsignedCall{Key: accounts[i%len(accounts)], Nonce: f.random.Uint64(), Payload: make([]byte, f.PayloadBytes)}
	}
	return must(protocol.SignBundle(f.Genesis.Network(), expiry, protocol.ID{}, calls))
}

// Certify signs any result with a quorum.
func (f *Feed) Certify(result protocol.Result) *protocol.Certificate {
	c := &protocol.Certificate{Commit: protocol.Commit{Result: result}}
	for i := range f.Genesis.Quorum() {
		c.Votes = append(c.Votes, protocol.Vote{Operator: i, Signature: f.Genesis.Sign(f.Keys[i], protocol.PurposeCommit, c.Message())})
	}
	return c
}

// Proven returns a block that has entries as a peer would send it.
func (b Block) Proven() *protocol.Proven {
	return &protocol.Proven{Certificate: b.Certificate, Entries: b.Entries, Txs: b.Txs, Calls: b.Calls, Proof: b.Span.ProveRange(b.Span.Start(), b.Span.End())}
}

// Log writes the bodies as a replica would, and returns their addresses. They
// go into several records, among which the feed's order alternates.
func (b Block) Log(log *wal.Log) []wal.Loc {
	const interleaved, recordBodies = 8, 128
	locs := make([]wal.Loc, len(b.Txs))
	for start := 0; start < len(b.Txs); start += interleaved * recordBodies {
		end := min(len(b.Txs), start+interleaved*recordBodies)
		for first := min(start+interleaved, end) - 1; first >= start; first-- {
			var parts [][]byte
			for i := first; i < end; i += interleaved {
				parts = append(parts, b.Txs[i])
			}
			loc := log.Append(wal.KindRun, parts...)
			for i := first; i < end; i += interleaved {
				locs[i], loc = loc, loc+wal.Loc(len(b.Txs[i]))
			}
		}
	}
	for i, call := range b.Calls {
		if call.Index > 0 {
			locs[i] = locs[i-1]
		} else if call.Bundle != nil {
			locs[i] = log.Append(wal.KindRun, call.Bundle)
		}
	}
	return locs
}
