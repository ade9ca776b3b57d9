package door_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/ledger"
	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doortest"
	"tidewater/protocol"
)

// notary is a rig with operator 0's key, and a ledger that the test sets.
type notary struct {
	*rig
	horizon   protocol.Stamp
	crossover ledger.Crossover
	lingering desk.Lingering
	// from is what the ledger says of an ID that it has no position for, unless it remembers.
	from       uint64
	remembers  bool
	keyless    bool
	signatures int
}

func newNotary(t testing.TB) *notary {
	n := &notary{remembers: true}
	n.rig = newRig(t, func(_ *door.Config, c *desk.Config) { n.rig, c.Backend = c.Backend.(*rig), n })
	return n
}

func (n *notary) State() desk.State {
	state := n.rig.State()
	state.Notary, state.Horizon, state.Crossover, state.Lingering = n, n.horizon, n.crossover, new(n.lingering)
	return state
}

func (n *notary) Seek(id protocol.ID, size uint64) (uint64, bool) {
	if !n.remembers {
		return n.from, false
	}
	positions := []uint64{0}
	n.sequencer.Positions([]protocol.ID{id}, positions)
	return min(positions[0], size), positions[0] != desk.NoPosition
}

func (n *notary) SignNevers(lists [][]protocol.ID) []protocol.Never {
	if n.keyless {
		return nil
	}
	n.signatures++
	return n.sequencer.SignNevers(0, lists)
}

func (n *notary) SignSection(section *protocol.Section) (protocol.SectionVote, bool) {
	return n.sequencer.SignSection(0, section), !n.keyless
}

func (n *notary) SignClock(nonce protocol.Hash, time protocol.Stamp) (protocol.SignedClock, bool) {
	return n.sequencer.SignClock(0, nonce, time), !n.keyless
}

func (n *notary) dialNever(address byte) *wire {
	w := n.dial(address)
	w.SetOptions(deskapi.Never)
	return w
}

// expiring returns a bundle of three calls that expires some time from now.
func (n *notary) expiring(nonce uint64, in time.Duration) (protocol.Unit, protocol.ID) {
	b := n.SignBundle(nonce, 3, n.clock()+protocol.SpanOf(in), protocol.ID{})
	return protocol.Unit(b), b.Header().ID()
}

// lingers makes a final checkpoint now, with some IDs pending.
func (n *notary) lingers(ids ...protocol.ID) {
	n.lingering = desk.Lingering{Time: n.clock(), Names: func() ([]protocol.ID, []protocol.Ref) { return ids, nil }}
}

func (n *notary) ticks(count time.Duration) { n.wait(count * admit.Interval) }

// denied returns the IDs of the statements that w has heard, which must verify.
func (w *wire) denied() (ids []protocol.ID) {
	w.Helper()
	for _, never := range heard[*protocol.Never](w) {
		if err := never.Verify(w.Genesis); err != nil {
			w.Fatal(err)
		}
		ids = append(ids, never.IDs...)
	}
	return ids
}

func (w *wire) expectDenied(count int) {
	w.Helper()
	if ids := w.denied(); len(ids) != count {
		w.Fatalf("%d IDs are denied, not %d: %v", len(ids), count, w.heard)
	}
}

func TestABundleIsDeniedOnceTheHorizonPassesItAndNotBefore(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, 0)
	w, plain := n.dialNever(1), n.dial(2)
	w.watch(id, id.Call(2))
	plain.watch(id)
	n.horizon = id.UnitExpiry()
	n.wait(time.Second)
	n.lingers() // a checkpoint says nothing of bundles
	n.wait(2 * time.Second)
	w.expectDenied(0)
	n.horizon++
	n.ticks(2)
	w.expectDenied(2)
	n.SetState(desk.State{Clock: 60 * protocol.Second})
	n.seal()
	n.wait(2 * time.Second)
	w.expectDenied(2)
	if plain.expectDenied(0); plain.refused(protocol.CodeExpired) != 1 || w.refused(protocol.CodeExpired) != 0 {
		t.Errorf("a stream that takes no statements heard %v, and one that does %v", plain.heard, w.heard)
	}
}

func TestAWatchThatCameEarlyGetsItsStatementWithinASecond(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, 5*time.Second)
	w := n.dialNever(1)
	w.watch(id)
	n.wait(6 * time.Second)
	n.SetState(desk.State{Clock: 6 * protocol.Second})
	n.seal()
	n.horizon = n.clock()
	n.wait(time.Second + 2*admit.Interval)
	w.expectDenied(1)
}

func TestOneSignatureATickDeniesForAllStreams(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, -time.Second)
	n.horizon = n.clock()
	var wires []*wire
	for address := range 20 {
		var ids []protocol.ID
		for call := range 50 * (address + 1) {
			ids = append(ids, id.Call(call))
		}
		wires = append(wires, n.dialNever(byte(address)))
		wires[address].watch(ids...)
	}
	n.ticks(3)
	for address, w := range wires {
		w.expectDenied(50 * (address + 1))
	}
	if n.signatures != 1 {
		t.Errorf("it signed %d times", n.signatures)
	}
}

func TestAFloodOfMadeUpIDsIsPacedAndHoldsNoOtherStreamUp(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, -time.Second)
	n.horizon = n.clock()
	ids := make([]protocol.ID, protocol.MaxFrameItems)
	for i := range ids {
		ids[i] = id
		ids[i][30], ids[i][31] = byte(i>>8), byte(i)
	}
	flood, trader := n.dialNever(1), n.dialNever(2)
	flood.watch(ids...)
	trader.watch(id.Call(1))
	n.ticks(1)
	trader.expectDenied(1)
	flood.expectDenied(1024)
	n.ticks(3)
	flood.expectDenied(len(ids))
}

func TestForgottenIsNotNever(t *testing.T) {
	n := newNotary(t)
	bundle, id := n.expiring(1, 29*time.Second) // ordered as early as it can be
	late, lateID := n.expiring(2, -time.Hour)   // and long after its expiry
	tx := n.SignUntil(3, 8, n.clock())
	n.sealUnits(bundle, late, protocol.Unit(tx))
	n.now += time.Minute
	n.SetState(desk.State{Clock: 60 * protocol.Second})
	n.seal()
	n.horizon, n.remembers = n.clock(), false
	n.lingers()
	w := n.dialNever(1)
	w.watch(id, id.Call(2), lateID, n.ID(tx), id.Call(3))
	n.ticks(2)
	w.expectReceipts(map[protocol.ID]int{id: 3, lateID: 3}, id.Call(2), n.ID(tx))
	if ids := w.denied(); len(ids) != 1 || ids[0] != id.Call(3) {
		t.Errorf("it denies %v", ids)
	}
}

func TestAnOperatorWithAHoleDeniesOnlyWhatItsLedgerRulesOut(t *testing.T) {
	n, source := newNotary(t), doortest.Start(t, nil)
	// The times after the hole are far too old for this ID, so only an estimate would pass over it.
	hidden, id := n.expiring(1, time.Hour)
	_, absent := n.expiring(2, time.Hour)
	source.SealUnits(hidden)
	source.Seal(n.Sign(3, 8))
	page, err := source.Archive.At(3)
	if err != nil || n.Archive.Import(page) != nil {
		t.Fatal("cannot copy the page", err)
	}
	n.now += time.Hour + time.Second
	n.horizon, n.remembers = n.clock(), false
	w := n.dialNever(1)
	w.watch(id, absent)
	n.ticks(3)
	if w.expectDenied(0); w.refused(protocol.CodeNotHeld) != 2 {
		t.Fatalf("it heard %v", w.heard)
	}

	// It has joined from a checkpoint, whose window it knows.
	n.remembers = true
	n.Join(id, 0)
	w = n.dialNever(2)
	w.watch(id, absent)
	n.ticks(3)
	if ids := w.denied(); len(ids) != 1 || ids[0] != absent || w.refused(protocol.CodeNotHeld) != 1 {
		t.Fatalf("it heard %v", w.heard)
	}

	n.remembers, n.from = false, 3
	w = n.dialNever(3)
	w.watch(absent)
	n.ticks(3)
	w.expectDenied(1)
}

// No checkpoint comes until the end, and the one that does shows the oldest ID pending.
func TestFromTheCrossoverFormatOneIsDeniedByTheHorizon(t *testing.T) {
	n := newNotary(t)
	seam := n.clock().WholeMilliseconds() + protocol.Millisecond
	owed, dead, open := n.SignUntil(1, 8, seam-protocol.Millisecond), n.SignUntil(2, 8, seam), n.SignUntil(3, 8, seam+protocol.Millisecond)
	n.wait(time.Second)
	n.crossover, n.horizon = ledger.Crossover(seam), seam+protocol.Millisecond
	w, other := n.dialNever(1), n.dialNever(2)
	w.watch(n.ID(dead), n.ID(open))
	other.watch(n.ID(owed))
	n.ticks(2)
	if ids := w.denied(); len(ids) != 1 || ids[0] != n.ID(dead) {
		t.Fatalf("it denies %v", ids)
	}
	n.lingers(n.ID(owed))
	n.lingering.Time = seam
	n.wait(time.Second)
	w.expectDenied(1)
	other.expectDenied(0)
	n.seal(open)
	w.expectReceipts(nil, n.ID(open))
}

func TestBeforeTheCrossoverFormatOneIsDeniedOnlyOnceACheckpointShowsThatItIsNotPending(t *testing.T) {
	n := newNotary(t)
	pending, dead := n.SignUntil(1, 8, n.clock()), n.SignUntil(2, 8, n.clock())
	w := n.dialNever(1)
	w.watch(n.ID(pending), n.ID(dead))
	n.wait(time.Second)
	n.horizon = n.clock() // which says nothing of format 1
	n.wait(time.Second)
	w.expectDenied(0)
	n.lingers(n.ID(pending))
	n.ticks(2)
	if ids := w.denied(); len(ids) != 1 || ids[0] != n.ID(dead) {
		t.Fatalf("it denies %v", ids)
	}
	n.seal(pending)
	w.expectReceipts(nil, n.ID(pending))
}

func TestLagIsNoDoubtButBeingBehindIs(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, -time.Minute)
	n.seal()
	n.horizon, n.behind = n.clock(), "fetching a checkpoint"
	w := n.dialNever(1)
	w.watch(id)
	n.ticks(3)
	if w.expectDenied(0); w.refused(protocol.CodeBehind) != 1 {
		t.Fatalf("it heard %v", w.heard)
	}
	n.behind, n.lag = "", 2*admit.MaxLag
	w.watch(id)
	n.ticks(3)
	w.expectDenied(1)
}

func TestAnOperatorThatHasLostItsSeatSaysSo(t *testing.T) {
	n := newNotary(t)
	_, id := n.expiring(1, -time.Second)
	n.horizon, n.keyless = n.clock(), true
	w := n.dialNever(1)
	w.watch(id)
	n.wait(time.Second)
	if w.expectDenied(0); w.refused(protocol.CodeBehind) != 1 {
		t.Fatalf("it heard %v", w.heard)
	}
}

func TestStatementsOverHTTPMakeAProofAlsoAfterARotation(t *testing.T) {
	network := doortest.Start(t, nil)
	now := network.State().Clock
	placed, dead, open := network.SignBundle(1, 2, now-protocol.Second, protocol.ID{}), network.SignBundle(2, 2, now-protocol.Second, protocol.ID{}),
		network.SignBundle(3, 2, now+20*protocol.Second, protocol.ID{})
	network.SealUnits(protocol.Unit(placed))
	for range 2 {
		proof := protocol.NeverProof{ID: dead.Header().ID()}
		for _, operator := range network.Genesis.Operators[:2] {
			if len(proof.Statements) > 0 && proof.Verify(network.Genesis) == nil {
				t.Fatal("one operator's word is a proof")
			}
			var own protocol.NeverProof
			do(t, http.MethodGet, operator.ClientURL+"/v1/never/"+proof.ID.String(), "", &own)
			proof.Statements = append(proof.Statements, own.Statements...)
		}
		if err := proof.Verify(network.Genesis); err != nil || proof.Statements[0].Epoch != network.Genesis.Latest().Epoch {
			t.Fatal(errors.Join(err, errors.New("want a proof of the latest committee")))
		}
		network.Rotate()
	}
	for id, want := range map[protocol.ID]int{placed.Header().ID().Call(1): http.StatusNotFound, open.Header().ID(): http.StatusGatewayTimeout} {
		if status, _ := do(t, http.MethodGet, network.URL()+"/v1/never/"+id.String(), "", new(any)); status != want {
			t.Errorf("status %d, not %d", status, want)
		}
	}
}

// BenchmarkNever times a door and its desk from a Watch to its statement, beside 40 sealed tables that could hold each ID.
func BenchmarkNever(b *testing.B) {
	for name, remembers := range map[string]bool{"ledger": true, "archive": false} {
		for _, perStream := range []int{1, 256} {
			b.Run(fmt.Sprint(name, "/", perStream), func(b *testing.B) {
				const round = 1024
				n := newNotary(b)
				_, id := n.expiring(1, -time.Second)
				for nonce := range uint64(40 * 512) {
					n.Seal(n.SignUntil(nonce, 8, id.UnitExpiry()))
				}
				n.horizon, n.remembers, n.discard = n.clock(), remembers, true
				var wires []*wire
				for address := range round / perStream {
					wires = append(wires, n.dialNever(byte(address)))
				}
				ids := slices.Repeat([]protocol.ID{id}, perStream)
				for count := uint64(0); b.Loop(); n.ticks(1) {
					for _, w := range wires {
						for i := range ids {
							count++
							binary.LittleEndian.PutUint64(ids[i][8:], count)
						}
						w.say(&protocol.Watch{IDs: ids})
					}
					n.run()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*round), "ns/ID")
				b.ReportMetric(float64(n.signatures)/float64(b.N), "signatures/op")
			})
		}
	}
}

func TestADeadChainIsDeniedWithNoReaderOfTheArchive(t *testing.T) {
	n, readers := &notary{remembers: true}, 0
	n.rig = newRig(t, func(_ *door.Config, c *desk.Config) {
		n.rig, c.Backend, c.Go = c.Backend.(*rig), n, func(func()) { readers++ }
	})
	var ids []protocol.ID
	for nonce := range uint64(200) {
		_, id := n.expiring(nonce, -time.Second)
		ids = append(ids, id)
	}
	n.horizon = n.clock()
	w := n.dialNever(1)
	w.watch(ids...)
	n.ticks(1)
	if w.expectDenied(len(ids)); readers > 0 || len(heard[*protocol.Never](w)) != 1 {
		t.Errorf("%d readers began, and the client heard %v", readers, w.heard)
	}
}

// The ledger does not read an ID's last seven bytes.
func TestAnIDThatOnlyBeginsLikeAnOrderedOneIsDenied(t *testing.T) {
	n := newNotary(t)
	bundle, id := n.expiring(1, 10*time.Second)
	n.sealUnits(bundle)
	alike := id
	alike[31]++
	n.Join(alike, 0)
	n.horizon = id.UnitExpiry() + 1
	w := n.dialNever(1)
	w.watch(id, alike)
	n.wait(2 * time.Second)
	if ids := w.denied(); len(ids) != 1 || ids[0] != alike {
		t.Errorf("it heard %v", w.heard)
	}
}
