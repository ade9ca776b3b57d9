package lane

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

func TestRekeyCarriesOnlyTheChainThatTheWriterIsOn(t *testing.T) {
	key := protocol.KeyFromSeed([32]byte{1})
	w := NewWriter(new(protocol.Genesis), 0, key)
	var open []*Segment
	seal := func(stamps ...protocol.Stamp) {
		for _, stamp := range stamps {
			w.List(pool.NewRun([]*pool.Tx{{Ref: protocol.Ref{byte(stamp)}}}), stamp)
		}
		open = append(open, w.Seal(0, nil))
	}
	seal(10)
	seal(20)
	// After a crash, the log gives back both the tail and its copy under the next key.
	for term := uint64(1); term <= 2; term++ {
		w.Rekey(key, term<<termHeightBits, open)
		seal(protocol.Stamp(20 + 10*term))
	}
	last := open[len(open)-1]
	var stamps []protocol.Stamp
	for _, e := range last.Entries.All() {
		stamps = append(stamps, e.Stamp)
	}
	if !slices.Equal(stamps, []protocol.Stamp{10, 20, 30, 40}) || !last.Restarts() || TermOf(last.Height) != 2 || w.Unsealed() != 0 {
		t.Errorf("segment %d has the stamps %v", last.Height, stamps)
	}
}

func TestARetiredKeysForkDoesNotLetALeaderLeaveOutTheNewKey(t *testing.T) {
	w := newWorld(t)
	thief := *w.writers[4]
	last := w.round(nothing, all...)
	seam, other := tips(last), thief.Seal(w.now.Clock+1, nothing)
	w.lanes.Finalize(&consensus.Block{Cut: seam})
	keys := committeetest.Rotate(t, w.g, []*protocol.PrivateKey{key(0), key(1), key(2), key(3), key(4)}, protocol.Result{})
	w.lanes.Succeed(w.g.Latest())
	for seat, writer := range w.writers {
		writer.Rekey(keys[seat], LeastHeight(w.g.Latest(), seat), nil)
	}
	if fork := w.lanes.Conflict(&other.Header, other.Hash); fork == nil || w.lanes.Accuse(fork) {
		t.Fatal("the retired key's fork is not found, or is news")
	}
	cut := tips(w.rounds(100*time.Millisecond, last))
	if w.lanes.Check(seam, cut, 1) != consensus.Valid {
		t.Fatal("the new keys' segments are not taken")
	}
	if cut[4] = seam[4]; w.lanes.Check(seam, cut, 1) == consensus.Valid {
		t.Error("a leader may censor the new key's lane")
	}
}
