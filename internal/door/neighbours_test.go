package door_test

import (
	"fmt"
	"runtime"
	"testing"

	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// past seals some units between two large bundles, and then enough to push them out of memory.
func (r *rig) past(units ...protocol.Unit) {
	large := func(nonce uint64) protocol.Unit {
		return protocol.Unit(r.SignBundle(nonce<<20, 1000, r.clock(), protocol.ID{}))
	}
	r.SealUnits(append(append([]protocol.Unit{large(1)}, units...), large(2))...)
	r.SealUnits(large(3), large(4))
	r.desk.Match()
	if _, recent := r.Archive.Recent(1000); recent {
		r.Fatal("they are still in memory")
	}
}

// cost returns the bytes that are allocated to answer a watch.
func cost(w *wire, ids ...protocol.ID) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.watch(ids...)
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A client that comes back to a busy network watches all that it has open. Each read of the disk allocates its neighbours' bodies.
func TestOldReceiptsThatLieTogetherCostLittleMoreThanOne(t *testing.T) {
	for _, bundled := range []bool{true, false} {
		r, calls := newRig(t, nil), map[protocol.ID]int{}
		var units []protocol.Unit
		var ids, singles []protocol.ID
		for nonce := range uint64(60) {
			if bundled {
				bundle := r.SignBundle(nonce, 1, r.clock(), protocol.ID{})
				units, ids = append(units, protocol.Unit(bundle)), append(ids, bundle.Header().ID())
				calls[bundle.Header().ID()] = 1
			} else {
				tx := r.Sign(nonce, 8)
				units, ids, singles = append(units, protocol.Unit(tx)), append(ids, r.ID(tx)), append(singles, r.ID(tx))
			}
		}
		r.past(units...)
		w := r.dial(1)
		cost(r.dial(2), ids[0]) // fills the archive's caches
		if one, all := cost(r.dial(3), ids[0]), cost(w, ids...); all > 20*one {
			t.Errorf("with bundles %v, one receipt took %d bytes, and all took %d", bundled, one, all)
		}
		w.expectReceipts(calls, singles...)
	}
}

func TestOldReceiptsThatLieTogetherAreWholeAndVerify(t *testing.T) {
	r, calls := newRig(t, nil), map[protocol.ID]int{}
	var units []protocol.Unit
	var ids, singles []protocol.ID
	for nonce := range uint64(80) {
		bundle, tx := r.SignBundle(nonce<<8, 1+int(nonce*nonce%23), r.clock(), protocol.ID{}), r.Sign(nonce, 8)
		id, count := bundle.Header().ID(), bundle.Header().CallCount()
		units, ids, singles = append(units, protocol.Unit(bundle), protocol.Unit(tx)), append(ids, id, r.ID(tx)), append(singles, r.ID(tx))
		if calls[id] = count; count > 2 {
			ids, singles = append(ids, id.Call(1)), append(singles, id.Call(1))
		}
	}
	r.past(units...)
	w := r.dial(1)
	w.watch(ids...)
	w.expectReceipts(calls, singles...)
}

func TestAnOldReceiptCostsLessThanTheBundlesBesideIt(t *testing.T) {
	r := newRig(t, nil)
	tx := r.Sign(1, 8)
	r.past(protocol.Unit(tx))
	cost(r.dial(1), r.ID(tx)) // fills the archive's caches
	w, beside := r.dial(2), 2*len(r.SignBundle(0, 1000, r.clock(), protocol.ID{}))
	var seen error
	if bytes := cost(w, r.ID(tx)); bytes > uint64(beside) {
		seen = fmt.Errorf("one receipt took %d bytes, between bundles of %d", bytes, beside)
	}
	w.expectReceipts(nil, r.ID(tx))
	knownbug.Always(t, seen)
}
