package catchup

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

// retiredNetwork has a feed whose keys have all been retired at its end. Node 0 has only its last certificate, and node 1 serves a forgery.
func retiredNetwork(t *testing.T, bundleCalls int) *network {
	w := newNetwork(t, setting{n: 5, perStep: 100, linkRate: 100 << 20, scale: 1, seed: 1, checkpointBytes: 16}, 2, archive.Options{})
	forged := feedtest.New(w.n, 2)
	w.feed.BundleCalls, forged.BundleCalls, forged.Step, forged.PayloadBytes = bundleCalls, bundleCalls, w.feed.Step, w.feed.PayloadBytes
	for block := range 300 {
		if w.produce(); block >= 10 {
			check(t, w.nodes[1].archive.Import(forged.Next(w.perStep).Proven()))
		}
	}
	head := w.current.archive.Head()
	check(t, w.nodes[0].archive.Append(archive.Page{Certificate: head}))
	committeetest.Rotate(t, w.feed.Genesis, w.feed.Keys, head.Result)
	w.perStep, w.nodes[1].tamper = 0, func(_ int, m message) (message, time.Duration) { return m, 0 }
	w.nodes[1].Yield(PauseAll)
	w.behind = w.n // so that nobody offers what the old keys sign from here on
	return w
}

// slowHonest lets the forger answer first.
func (w *network) slowHonest(delay time.Duration) {
	for _, n := range w.nodes[2:] {
		n.tamper = func(_ int, m message) (message, time.Duration) { return m, delay }
	}
}

func TestAJoinTakesNoCheckpointThatRetiredKeysForged(t *testing.T) {
	w := retiredNetwork(t, 0)
	w.slowHonest(2 * time.Second)
	result, data := w.nodes[1].archive.Head().Result, make([]byte, 16)
	binary.BigEndian.PutUint64(data, result.Size)
	binary.BigEndian.PutUint64(data[8:], result.Size)
	result.Height, result.Time, result.Checkpoint = result.Height-1, result.Time-1, ledger.HashCheckpoint(data)
	w.nodes[1].Offer(w.now, w.feed.Certify(result), data)
	w.nodes[0].Join(w.now, 1)
	var joined *Joined
	if w.run(time.Minute, func() bool { joined = w.nodes[0].Joined(); return joined != nil }); joined.Certificate.Result == result {
		t.Error("it took the forger's")
	}
}

func TestBackfillTakesNoPageThatRetiredKeysForged(t *testing.T) {
	for _, bundleCalls := range []int{0, 6} {
		t.Run(fmt.Sprint(bundleCalls), func(t *testing.T) {
			w := retiredNetwork(t, bundleCalls)
			if w.backfill(20 * time.Second); w.nodes[0].Status().BadAnswers == 0 {
				t.Error("the forger was not found out")
			}
		})
	}
}

func TestAPageThatFailsVouchesForNoForgedOne(t *testing.T) {
	for _, bundleCalls := range []int{0, 6} {
		t.Run(fmt.Sprint(bundleCalls), func(t *testing.T) {
			w, spoiled := retiredNetwork(t, bundleCalls), false
			w.nodes[1].tamper = func(_ int, m message) (message, time.Duration) {
				switch answer := m.(type) { // a certificate with no votes raises no doubt
				case *entries:
					answer.pages[len(answer.pages)-1].Certificate.Votes, spoiled = nil, spoiled || len(answer.pages) > 1
				case *bundlePages:
					answer.pages[len(answer.pages)-1].Certificate.Votes, spoiled = nil, spoiled || len(answer.pages) > 1
				}
				return m, 0
			}
			if w.backfill(20 * time.Second); !spoiled {
				t.Error("the forger sent no answer of several pages")
			}
		})
	}
}

func TestATrueAnswerOutlastsFalseReceiptsOnItsWayToTheSeam(t *testing.T) {
	w := retiredNetwork(t, 0)
	w.nodes[1].tamper = func(_ int, m message) (message, time.Duration) {
		if answer, ok := m.(*entries); ok && answer.pages[0].Txs == nil {
			return m, 0
		}
		return nil, 0
	}
	w.backfill(20 * time.Second)
	for peer := 1; peer < w.n; peer++ {
		if banned := w.nodes[0].scheduler.banned(w.now, peer); banned != (peer == 1) {
			t.Errorf("node %d is banned: %v", peer, banned)
		}
	}
}

func TestADoubtedAnswerMayNameAnySeat(t *testing.T) {
	w := retiredNetwork(t, 0)
	w.nodes[1].tamper = func(_ int, m message) (message, time.Duration) {
		if answer, ok := m.(*entries); ok {
			answer.pages[0].Certificate.Votes[3].Operator = 200
		}
		return m, 0
	}
	w.backfill(20 * time.Second)
}

func TestBackfillNeedsOnlyOnePeerThatHasTheWayToTheSeam(t *testing.T) {
	w := retiredNetwork(t, 0)
	for _, n := range w.nodes[2:4] {
		n.tamper = func(_ int, m message) (message, time.Duration) {
			if answer, ok := m.(*entries); ok && answer.pages[0].Txs == nil {
				return &refusal{answer.id, protocol.CodeNotHeld, answer.span()}, 0
			}
			return m, 0
		}
	}
	w.backfill(30 * time.Second)
}

func TestAJoinsWindowTakesNoEntryThatRetiredKeysForged(t *testing.T) {
	w := retiredNetwork(t, 0)
	w.slowHonest(time.Second)
	s, size := w.nodes[0].Service, w.current.archive.Size()
	s.Recover(w.now, &ledger.Checkpoint{Block: new(consensus.Block), Size: size})
	var joined *Joined
	w.run(20*time.Second, func() bool { joined = s.Joined(); return joined != nil })
	for at := uint64(0); at < size; {
		got, err := joined.Window(at, size)
		check(t, err)
		if want, _ := w.current.archive.Entries(at, at+uint64(len(got))); !slices.Equal(got, want) {
			t.Fatalf("the window is false from %d", at)
		}
		at += uint64(len(got))
	}
}
