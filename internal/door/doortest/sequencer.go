// Package doortest stands in for the operators in tests of what serves or
// reads the feed. Its pages have real certificates and proofs, but one process
// holds all the keys and orders transactions as they arrive.
package doortest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/recency"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Sequencer is a desk.Backend with an archive, behind a desk and a door for
// each of five operators.
type Sequencer struct {
	Genesis *protocol.Genesis
	Archive *archive.Archive
	Doors   []*door.Door
	Desks   []*desk.Desk

	t   testing.TB
	log *wal.Log

	seating sync.Mutex // held to change keys, and by desks to use them
	keys    []*protocol.PrivateKey

	mu        sync.Mutex
	state     desk.State // Clock is an offset from the real time
	stopped   protocol.Stamp
	pending   []deskapi.Item
	positions map[protocol.ID]uint64
	edge      protocol.Edge
	height    uint64
	settles   bool
	censors   bool
}

// Start serves until the test ends. configure, if not nil, may change each
// operator's settings.
func Start(t testing.TB, configure func(*door.Config, *desk.Config)) *Sequencer {
	s := &Sequencer{t: t, positions: map[protocol.ID]uint64{}}
	draft := protocol.Genesis{Name: t.Name()}
	var listeners []net.Listener
	for i := range protocol.MinOperators {
		listener, key := Listen(t), protocol.KeyFromSeed([32]byte{0: byte(i), 1: 'o'})
		listeners, s.keys = append(listeners, listener), append(s.keys, key)
		draft.Operators = append(draft.Operators, protocol.Operator{
			Name: fmt.Sprint("operator-", i), Key: key.Public(), ClientURL: "http://" + listener.Addr().String(),
		})
	}
	var err error
	s.Genesis, err = protocol.NewGenesis(draft)
	check(t, err)
	s.log, err = wal.Open(disk.NewMemory(1), "data", wal.Options{})
	check(t, err)
	s.Archive, err = archive.Open(s.log, s.Genesis, archive.Options{RecentBytes: 256 << 10})
	check(t, err)

	ctx := t.Context() // a fuzz test may not be asked for it once its target runs
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for seat, listener := range listeners {
		outer, inner := door.Config{Genesis: s.Genesis}, desk.Config{Genesis: s.Genesis, Backend: s, Archive: s.Archive, Clocks: recency.Nodes{Sources: s.clocksBeside(seat)}}
		inner.Corroborate = s.corroborate
		if configure != nil {
			configure(&outer, &inner)
		}
		inner.Backend = &seated{inner.Backend, s, seat}
		back := desk.New(inner)
		outer.Calls = back.Handler()
		server := door.New(outer)
		door.Beside(server, back.Attach)
		s.Doors, s.Desks = append(s.Doors, server), append(s.Desks, back)
		servers.Go(func() { back.Run(ctx) })
		servers.Go(func() {
			if err := server.Serve(ctx, listener); err != nil {
				t.Error(err)
			}
		})
	}
	return s
}

// Listen returns a listener on a free loopback port.
func Listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	return listener
}

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// URL returns the first operator's.
func (s *Sequencer) URL() string { return s.Genesis.Operators[0].ClientURL }

// Sign returns a transaction that expires in 20 s, from one of 251 accounts.
func (s *Sequencer) Sign(nonce uint64, payloadSize int) protocol.Tx {
	return s.SignUntil(nonce, payloadSize, s.State().Clock+20*protocol.Second)
}

// SignUntil is Sign with another expiry.
func (s *Sequencer) SignUntil(nonce uint64, payloadSize int, expiry protocol.Stamp) protocol.Tx {
	tx, err := protocol.SignTx(s.Genesis.Network(), accounts()[nonce%251], nonce, expiry, make([]byte, payloadSize))
	check(s.t, err)
	return tx
}

var accounts = sync.OnceValue(func() (keys [251]*protocol.PrivateKey) {
	for i := range keys {
		keys[i] = protocol.KeyFromSeed([32]byte{byte(i)})
	}
	return keys
})

// SignBundle returns a bundle of so many calls, whose nonces and accounts begin as Sign's do.
func (s *Sequencer) SignBundle(nonce uint64, calls int, expiry protocol.Stamp, after protocol.ID) protocol.Bundle {
	unsigned := make([]protocol.UnsignedCall, calls)
	for i := range unsigned {
		unsigned[i] = protocol.UnsignedCall{Key: accounts()[(nonce+uint64(i%2))%251], Nonce: nonce + uint64(i), Payload: make([]byte, 8)}
	}
	bundle, err := protocol.SignBundle(s.Genesis.Network(), expiry, after, unsigned)
	check(s.t, err)
	return bundle
}

// ID returns tx's.
func (s *Sequencer) ID(tx protocol.Tx) protocol.ID {
	id, _ := tx.Names(s.Genesis.Network())
	return id
}

// StopClock puts a fixed time in place of the real one.
func (s *Sequencer) StopClock(at protocol.Stamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = at
}

// SetState sets what State reports. Its Clock is an offset from the real time.
func (s *Sequencer) SetState(state desk.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state = state
}

// State implements desk.Backend.
func (s *Sequencer) State() desk.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := s.state
	state.Clock += cmp.Or(s.stopped, protocol.StampOf(time.Now()))
	return state
}

// Positions implements desk.Backend. Like an operator, it forgets expired IDs.
func (s *Sequencer) Positions(ids []protocol.ID, positions []uint64) {
	now := s.State().Clock
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, id := range ids {
		if position, known := s.positions[id]; known && id.UnitExpiry() >= now {
			positions[i] = position
		} else {
			positions[i] = desk.NoPosition
		}
	}
}

// Join tells it of a position that its archive need not hold, as a checkpoint does.
func (s *Sequencer) Join(id protocol.ID, position uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.positions[id] = position
}

// Draft implements desk.Backend.
func (s *Sequencer) Draft(frames []desk.Frame) desk.Draft {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, frame := range frames {
		for i, item := range frame.Items {
			if frame.Admitted(i) {
				s.pending = append(s.pending, item)
			}
		}
		if frame.Confirm {
			frame.Client.Confirm()
		}
	}
	return nil
}

// Pending returns the admitted transactions that await Seal.
func (s *Sequencer) Pending() []deskapi.Item {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending
}

// Seal makes a final block of the admitted transactions and then of txs. Only one
// goroutine may call it at a time.
func (s *Sequencer) Seal(txs ...protocol.Tx) {
	units := make([]protocol.Unit, len(txs))
	for i, tx := range txs {
		units[i] = protocol.Unit(tx)
	}
	s.SealUnits(units...)
}

// Import adds a page that the caller has made and certified, in place of Seal.
func (s *Sequencer) Import(page *protocol.Proven) error {
	if err := s.Archive.ImportVerified(page); err != nil {
		return err
	}
	_, err := s.log.Sync()
	return err
}

// SealUnits is Seal for either format. It obeys no bundle's link.
func (s *Sequencer) SealUnits(units ...protocol.Unit) {
	page := s.order(units, s.State().Clock)
	bodies := protocol.Bodies{Txs: page.Txs, Calls: page.Calls}
	var loc wal.Loc
	for i := range page.Txs {
		if !bodies.Continues(i) {
			loc = s.log.Append(wal.KindBody, bodies.Unit(i))
		}
		page.Locs = append(page.Locs, loc)
	}
	committee := s.Genesis.Latest()
	page.Certificate.View += committee.FirstView()
	page.Certificate = committeetest.Certify(committee, s.keys, page.Certificate.Commit)
	if _, err := s.log.Sync(); err != nil {
		s.t.Error(err)
	}
	if err := s.Archive.Append(page); err != nil {
		s.t.Error(err)
	}
}

// Rotate gives every operator a new key, as of the last block that Seal made.
func (s *Sequencer) Rotate() {
	s.seating.Lock()
	defer s.seating.Unlock()
	s.keys = committeetest.Rotate(s.t, s.Genesis, s.keys, s.Archive.Head().Result)
}

// Move gives a seat a new client URL, as of the last block that Seal made.
func (s *Sequencer) Move(seat int, url string) {
	next := s.Genesis.Latest().Successor()
	next.Operators[seat].ClientURL = url
	committeetest.HandOver(s.t, s.Genesis, s.keys, next, s.Archive.Head().Result)
}

func (s *Sequencer) order(units []protocol.Unit, now protocol.Stamp) (page archive.Page) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, unit := range units {
		id, ref := unit.Names(s.Genesis.Network())
		s.pending = append(s.pending, deskapi.Item{Body: unit, ID: id, Ref: ref})
	}
	var bodies protocol.Bodies
	var ordered []deskapi.Item
	if !s.censors {
		ordered, s.pending = s.pending, nil
	}
	// Follow marks an old edition's entry whose digits could be a limit's code, and it then differs from its receipt's.
	placed := max(now, now.WholeMilliseconds()+10*protocol.Microsecond)
	for _, item := range ordered {
		if _, repeat := s.positions[item.ID]; repeat {
			continue
		}
		batch := uint64(len(s.positions))
		for call := range item.Body.Calls() {
			id, position := item.ID.Call(call), uint64(len(s.positions))
			s.positions[id] = position
			page.Entries = append(page.Entries, protocol.Entry{Position: position, Batch: batch, Time: placed, ID: id, Ref: item.Ref})
			if bundle := item.Body.Bundle(); bundle != nil {
				bodies.AddCall(bundle, call)
			} else {
				bodies.AddTx(item.Body.Tx())
			}
		}
	}
	page.Txs, page.Calls = bodies.Txs, bodies.Calls
	s.height++
	page.Span = s.edge.Extend(protocol.Leaves(page.Entries))
	page.Certificate = &protocol.Certificate{Commit: protocol.Commit{Result: protocol.Result{
		Height: s.height, Size: s.edge.Size(), Root: s.edge.Root(), Batches: s.edge.Size(), Time: now,
	}}}
	if s.state.Crossover != 0 { // as from edition 8
		page.Certificate.Result.SetHeldSettled(now.WholeMilliseconds())
	} else if s.settles {
		page.Certificate.Result.SetSettled(now.WholeMilliseconds())
	}
	return page
}

// Settle gives each later block a settled time, as the rules that take bundles do.
func (s *Sequencer) Settle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settles = true
}

// Censor says whether later blocks are empty.
func (s *Sequencer) Censor(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.censors = on
}

// KeepSealing calls Seal every 10 ms until the test ends.
func (s *Sequencer) KeepSealing() {
	var sealer sync.WaitGroup
	s.t.Cleanup(sealer.Wait)
	sealer.Go(func() {
		for ctx := s.t.Context(); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			s.Seal()
		}
	})
}

// Eventually fails the test unless done is true within 20 s.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for ; !done(); time.Sleep(2 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("never happened: %s", what)
		}
	}
}
