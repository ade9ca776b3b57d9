package catchup

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

// refillOfBundles has node 0 fetch five seconds of bundles, and returns the share of them that witnesses spared it from checking.
func refillOfBundles(t *testing.T, prepare func(w *network)) (w *network, witnessed float64) {
	t.Helper()
	s := small
	s.perStep = 400
	w = newNetwork(t, s, 1, archive.Options{})
	w.feed.BundleCalls = 7
	prepare(w)
	w.pass(5 * time.Second)
	a := w.nodes[0].archive
	check(t, a.Append(archive.Page{Certificate: w.current.archive.Head()}))
	w.backfill(time.Minute)
	for at := uint64(0); at < a.Size(); {
		p, err := a.Feed(at)
		check(t, err)
		check(t, p.VerifyBundles(protocol.NewTxVerifier(w.feed.Genesis.Network())))
		at = p.End()
	}
	return w, float64(w.nodes[0].Status().Witnessed) / float64(a.Size())
}

func TestSignaturesThatFMorePeersHoldAreNotCheckedAgain(t *testing.T) {
	if _, witnessed := refillOfBundles(t, func(*network) {}); witnessed < 0.95 {
		t.Errorf("%.2f of the feed was witnessed", witnessed)
	}
}

func TestWitnessesKeepUpWithAFastRefill(t *testing.T) {
	_, witnessed := refillOfBundles(t, func(w *network) {
		w.pass(8 * time.Second)
		w.nodes[0].backfill.leastRate *= 5
	})
	if witnessed < 0.95 {
		t.Errorf("%.2f of the feed was witnessed", witnessed)
	}
}

func TestTrapLiarsThatWitnessEachOthersBadSignaturesStoreNone(t *testing.T) {
	w, _ := refillOfBundles(t, func(w *network) {
		spoilt, asked := map[span]protocol.Hash{}, map[uint64]span{}
		w.nodes[0].tamper = func(_ int, m message) (message, time.Duration) {
			if request, ok := m.(*getDigest); ok {
				asked[request.id] = request.span
			}
			return m, 0
		}
		for liar := 1; liar <= w.feed.Genesis.F(); liar++ {
			w.nodes[0].backfill.witnesses[liar].wait = 1 // so that they are asked first
			w.nodes[liar].tamper = func(_ int, m message) (message, time.Duration) {
				switch m := m.(type) {
				case *bundlePages:
					units := m.pages[0].Units
					bundle := units[slices.IndexFunc(units, func(u protocol.PagedUnit) bool { return u.Bundle != nil })].Bundle
					bundle[len(bundle)-40] ^= 1
					answer, err := m.unpack(w.feed.Genesis.Network())
					check(t, err)
					var offered signatures
					for _, p := range answer.pages {
						offered.add(p)
					}
					spoilt[answer.span()] = offered.sum()
				case *digest:
					if sum, ok := spoilt[asked[m.id]]; ok {
						m.sum = sum
					}
				}
				return m, 0
			}
		}
	})
	if len(w.errors) == 0 || w.errors[0] > 0 {
		t.Errorf("it blamed %v", w.errors)
	}
}

func TestWitnessesThatLieOrKeepSilentAreSoonPassedOver(t *testing.T) {
	for name, lie := range map[string]func(*digest) message{
		"false":  func(m *digest) message { m.sum[0] ^= 1; return m },
		"silent": func(*digest) message { return nil },
		"busy":   func(m *digest) message { return &refusal{id: m.id, code: protocol.CodeBusy} },
	} {
		w, witnessed := refillOfBundles(t, func(w *network) {
			w.nodes[0].backfill.leastRate /= 6
			w.pass(8 * time.Second)
			for liar := 1; liar <= w.feed.Genesis.F(); liar++ {
				w.nodes[liar].tamper = func(_ int, m message) (message, time.Duration) {
					if answer, ok := m.(*digest); ok {
						return lie(answer), 0
					}
					return m, 0
				}
			}
		})
		if witnessed < 0.5 || witnessed == 1 || len(w.errors) > 0 {
			t.Errorf("beside %s witnesses, %.2f of the feed was witnessed, and it blamed %v", name, witnessed, w.errors)
		}
	}
}

func TestADigestCoversEachCopyOfABundleThatPagesShare(t *testing.T) {
	feed := feedtest.New(5, 1)
	feed.BundleCalls = 7
	whole := feed.Next(40).Proven()
	cut := slices.IndexFunc(whole.Calls, func(c protocol.BundledCall) bool { return c.Index == 1 })
	sumOf := func(spoil byte) protocol.Hash {
		rest := slices.Clone(whole.Calls[cut:])
		rest[0].Bundle = slices.Clone(rest[0].Bundle)
		rest[0].Bundle[len(rest[0].Bundle)-1] ^= spoil
		var s signatures
		s.add(&protocol.Proven{Entries: whole.Entries[:cut], Calls: whole.Calls[:cut]})
		s.add(&protocol.Proven{Entries: whole.Entries[cut:], Calls: rest})
		return s.sum()
	}
	var uncut signatures
	if uncut.add(whole); sumOf(0) != uncut.sum() || sumOf(1) == uncut.sum() {
		t.Error("the digest depends on where pages end, or leaves out the second copy")
	}
}

func TestPeersOfTheLastReleaseAreSentNothingNew(t *testing.T) {
	w, witnessed := refillOfBundles(t, func(w *network) {
		for _, n := range w.nodes {
			n.config.Current, n.server.current = func(int) bool { return false }, func(int) bool { return false }
			n.tamper = func(_ int, m message) (message, time.Duration) {
				if encode(m)[1] > kindBundlePages {
					t.Fatalf("it sent a %T", m)
				}
				return m, 0
			}
		}
	})
	if w.join(10 * time.Second); witnessed > 0 {
		t.Errorf("%.2f of the feed was witnessed", witnessed)
	}
}
