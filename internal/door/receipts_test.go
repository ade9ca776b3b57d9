package door_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

func (r *rig) bundleOf(nonce uint64, calls int) (protocol.Unit, protocol.ID) {
	b := r.SignBundle(nonce, calls, r.clock()+20*protocol.Second, protocol.ID{})
	return protocol.Unit(b), b.Header().ID()
}

func (r *rig) sealUnits(units ...protocol.Unit) {
	r.SealUnits(units...)
	r.desk.Match()
	r.run()
}

func (w *wire) watch(ids ...protocol.ID) {
	w.say(&protocol.Watch{IDs: ids})
	w.run()
}

// expectReceipts fails unless w has verified BundleReceipts of just these bundles' calls, and Receipts of just these IDs.
func (w *wire) expectReceipts(calls map[protocol.ID]int, singles ...protocol.ID) {
	w.Helper()
	var got, want []protocol.ID
	for _, frame := range heard[*protocol.BundleReceipts](w) {
		proven, err := frame.VerifyProof()
		if err != nil || proven.Certificate.Verify(w.Genesis) != nil {
			w.Fatalf("a bundle's receipts do not verify: %v", err)
		}
		for _, p := range frame.Placements {
			if got = append(got, p.Bundle); p.Calls != calls[p.Bundle] {
				w.Fatalf("%d calls are proven, of %d", p.Calls, calls[p.Bundle])
			}
		}
	}
	if len(got) != len(calls) {
		w.Fatalf("%d bundles are proven, not %d: %v", len(got), len(calls), w.heard)
	}
	for _, frame := range heard[*protocol.Receipts](w) {
		if err := frame.Verify(w.Genesis); err != nil {
			w.Fatal(err)
		}
		for _, entry := range frame.Entries {
			want = append(want, entry.ID)
		}
	}
	if _, refusals := w.answers(); !slices.Equal(want, singles) || refusals > 0 {
		w.Fatalf("it heard %v", w.heard)
	}
}

func TestAWatchOfABundleProvesAllItsCallsAndOneOfACallProvesThatCall(t *testing.T) {
	r := newRig(t, nil)
	many, manyID := r.bundleOf(1, 700)
	one, oneID := r.bundleOf(2, 1)
	other, _ := r.bundleOf(3, 5)
	tx := r.Sign(4, 8)
	ids := []protocol.ID{manyID, manyID.Call(699), oneID, r.ID(tx)}
	before, after := r.dial(1), r.dial(2)
	before.watch(ids...)
	r.sealUnits(other, many, protocol.Unit(tx), one)
	after.watch(ids...)
	for _, w := range []*wire{before, after} {
		w.expectReceipts(map[protocol.ID]int{manyID: 700, oneID: 1}, manyID.Call(699), r.ID(tx))
	}
}

func TestABundleIsProvenToItsSenderAndToEachRepeatEvenAfterItsExpiry(t *testing.T) {
	r := newNotary(t)
	unit, id := r.bundleOf(1, 70)
	send := func(address byte) *wire {
		w := r.dial(address)
		w.send(unit.Bundle())
		return w
	}
	first := send(1)
	r.sealUnits(unit)
	repeat := send(2)
	r.now += time.Minute
	r.SetState(desk.State{Clock: 60 * protocol.Second})
	r.seal()
	r.horizon, r.remembers = r.clock(), false
	for _, w := range []*wire{first, repeat, send(3)} {
		w.expectReceipts(map[protocol.ID]int{id: 70})
	}
}

func TestTheReceiptsOfManyFullBundlesKeepToAFramesLimit(t *testing.T) {
	r := newRig(t, nil)
	w, calls := r.dial(1), map[protocol.ID]int{}
	var units []protocol.Unit
	for nonce := range uint64(protocol.MaxProvenEntries/protocol.MaxBundleCalls + 2) {
		unit, id := r.bundleOf(nonce, protocol.MaxBundleCalls)
		units, calls[id] = append(units, unit), protocol.MaxBundleCalls
		w.watch(id)
	}
	r.sealUnits(units...)
	w.expectReceipts(calls)
}

// A follower's pages may end anywhere, and come under different certificates.
func TestABundleThatComesInPartsIsProvenWholeOnceItsLastCallIsHere(t *testing.T) {
	r, source := newRig(t, nil), doortest.Start(t, nil)
	unit, id := r.bundleOf(1, 300)
	source.SealUnits(protocol.Unit(r.Sign(2, 8)), unit)
	source.Seal(r.Sign(3, 8))
	w := r.dial(1)
	w.watch(id, id.Call(150))
	for _, part := range []archive.Range{{From: 0, To: 100}, {From: 100, To: 200}, {From: 200, To: 302}} {
		if len(heard[*protocol.BundleReceipts](w)) > 0 {
			t.Fatalf("the bundle is proven before position %d is here", part.From)
		}
		page, err := source.Archive.Read(part, protocol.MaxProvenBytes, true)
		if err != nil || r.Archive.Import(page) != nil {
			t.Fatal("cannot copy the page", err)
		}
		r.desk.Match()
		r.run()
	}
	w.expectReceipts(map[protocol.ID]int{id: 300}, id.Call(150))
}

// Backfill leaves nothing in memory, and the disk proves 64 positions at a time.
func TestAnOldBundleIsProvenWholeFromPiecesOnTheDisk(t *testing.T) {
	r, source := newRig(t, nil), doortest.Start(t, nil)
	unit, id := r.bundleOf(1, 300)
	source.SealUnits(protocol.Unit(r.Sign(2, 8)), unit)
	source.Seal(r.Sign(3, 8))
	for _, part := range []archive.Range{{From: 301, To: 302}, {From: 130, To: 301}, {From: 0, To: 130}} {
		page, err := source.Archive.Read(part, protocol.MaxProvenBytes, true)
		if err != nil || r.Archive.Import(page) != nil {
			t.Fatal("cannot copy the page", err)
		}
	}
	r.desk.Match()
	r.Join(id, 1)
	w := r.dial(1)
	w.watch(id)
	w.expectReceipts(map[protocol.ID]int{id: 300})
}

func TestEachCallOfABundleHasItsReceiptOverHTTP(t *testing.T) {
	network := doortest.Start(t, nil)
	bundle := network.SignBundle(1, 3, network.State().Clock+protocol.Second, protocol.ID{})
	network.SealUnits(protocol.Unit(bundle))
	for call := range 3 {
		var receipt protocol.Receipt
		id := bundle.Header().ID().Call(call)
		status, _ := do(t, http.MethodGet, network.URL()+"/v1/receipts/"+id.String(), "", &receipt)
		if err := receipt.Verify(network.Genesis); status != http.StatusOK || err != nil || receipt.Entry.ID != id {
			t.Errorf("call %d: status %d, %v, %+v", call, status, err, receipt.Entry)
		}
	}
}

// BenchmarkReceipts times a block of 16,384 calls from the archive to the sockets of those who sent them.
func BenchmarkReceipts(b *testing.B) {
	const block = 1 << 14
	for name, calls := range map[string]int{"format 1": 1, "bundles of 16": 16, "bundles of 256": 256} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, nil)
			r.discard = true
			r.wait(time.Second)
			var spent time.Duration
			for nonce := uint64(0); b.Loop(); r.wait(time.Second) {
				var units []protocol.Unit
				for address := range 64 {
					w := r.dial(byte(address))
					for range block / 64 / calls {
						if nonce += uint64(calls); calls == 1 {
							units = append(units, protocol.Unit(r.SignUntil(nonce, 8, r.clock()+20*protocol.Second)))
							w.ask(units[len(units)-1].Tx())
						} else {
							unit, _ := r.bundleOf(nonce, calls)
							units = append(units, unit)
							w.say(&protocol.SubmitBundle{Receipts: true, Bundle: unit.Bundle()})
						}
					}
					r.run()
					r.take()
				}
				r.SealUnits(units...)
				began := time.Now()
				r.desk.Match()
				r.run()
				spent += time.Since(began)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(spent)/float64(b.N*block), "ns/call")
		})
	}
}
