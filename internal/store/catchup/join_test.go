package catchup

import (
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

func TestACheckpointIsOfferedOnlyWithItsWindow(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(3 * time.Second)
	joiner, newest := w.nodes[0], w.nodes[1].server.kept[0]
	joiner.Yield(PauseAll)
	check(t, joiner.archive.Append(archive.Page{Certificate: newest.offer().certificate}))
	joiner.Offer(w.now, newest.offer().certificate, newest.data)
	offered := func() int { return len(joiner.server.offers(w.now).(*offers).list) }
	for began := w.now; !joiner.Awaited(w.now); w.pass(askEvery) {
		if offered() > 0 || w.now-began > 2*activeFor {
			t.Fatalf("without the window it offers %d, and after %v it does not know that it is awaited", offered(), w.now-began)
		}
	}
	joiner.Yield(PauseNothing)
	if w.backfill(10 * time.Second); offered() != 1 {
		t.Error("it does not offer the checkpoint once it has the window")
	}
}

// All may be searching, and each lack a part of the window that another has.
func TestBackfillGoesOnWhileNothingIsOnOffer(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(time.Second)
	check(t, w.nodes[0].archive.Append(archive.Page{Certificate: w.current.archive.Head()}))
	w.nodes[0].Join(w.now, 1<<20)
	w.backfill(10 * time.Second)
}

func TestTheOwnCheckpointIsLeftOnlyOnceAllButFPeersLackItsWindow(t *testing.T) {
	const lacks, silent = 'l', '-' // any other supplies it
	for peers, want := range map[string]struct{ own, whole bool }{"ls--": {true, true}, "lll-": {false, true}, "ll--": {true, false}, "l---": {true, false}} {
		s := small
		s.n, s.windowSteps = 5, 20
		w := newNetwork(t, s, 1, archive.Options{})
		w.pass(7 * time.Second)
		own := &ledger.Checkpoint{Block: &consensus.Block{Height: 10}, Size: w.sizes[9]}
		for i, peer := range peers {
			w.nodes[1+i].tamper = func(_ int, m message) (message, time.Duration) {
				if e, ok := m.(*entries); ok && peer == lacks && e.span().From < own.Size {
					return &refusal{e.id, protocol.CodePruned, span{To: own.Size}}, 0
				} else if peer == silent {
					return nil, 0
				}
				return m, 0
			}
		}
		w.nodes[0].Recover(w.now, own)
		w.pass(2 * stallAfter)
		if target := w.nodes[0].Target(w.now); target.Own != want.own || target.Whole != want.whole {
			t.Errorf("with the peers %q, its target is %+v", peers, target.Offer)
		}
	}
}

// refuse has a node say, when it is asked for the proof of a position, that it lacks the feed from there to an end.
func refuse(n *node, position uint64, code protocol.Code, end uint64) {
	next := n.tamper
	n.tamper = func(to int, m message) (message, time.Duration) {
		if e, ok := m.(*entries); ok && e.span() == (span{From: position, To: position + 1}) {
			return &refusal{e.id, code, span{From: position, To: end}}, 0
		} else if next == nil {
			return m, 0
		}
		return next(to, m)
	}
}

func TestAPeerThatIsBehindCountsAgainstAProofOnlyOnceAnHonestVoterHasLetItGo(t *testing.T) {
	const behind, replaying, hole, pruned = 'b', 'r', 'h', 'p' // any other is silent
	for peers, want := range map[string]bool{"bbbb": false, "phbb": false, "pp--": false, "ppb-": true, "phh-": true, "hhh-": true,
		"hhrr": false, "hhhhbbrr": false, "hhhhhb--": true, "hhhhh---": false,
		"hhhhhhhbb---": false, "hhhhhhhhb---": true} { // among 13, four need not sign
		s := small
		s.n = 1 + len(peers)
		w := newNetwork(t, s, 1, archive.Options{})
		for i, peer := range peers {
			switch n := w.nodes[1+i]; peer {
			case behind:
				refuse(n, 7, protocol.CodeNotHeld, math.MaxUint64)
			case replaying:
				refuse(n, 7, protocol.CodeBehind, 8)
			case hole:
				refuse(n, 7, protocol.CodeNotHeld, 8)
			case pruned:
				refuse(n, 7, protocol.CodePruned, 8)
			default:
				n.tamper = func(int, message) (message, time.Duration) { return nil, 0 }
			}
		}
		w.pass(15 * time.Second)
		joiner := w.nodes[0]
		joiner.Join(w.now, 1)
		joiner.Expect(w.now, Outlook{Unproven: []protocol.Result{{Size: 8}}})
		if w.pass(2 * stallAfter); !joiner.Target(w.now).Whole || joiner.Target(w.now).Proved != want {
			t.Errorf("with the peers %q, its target is %+v", peers, joiner.Target(w.now).Offer)
		}
	}
}

func TestAJoinBringsTheProofsThatPeersHaveAndGivesUpThoseThatTheyLack(t *testing.T) {
	for name, l := range map[string]lie{"honest": nil, "only offers": lies["only offers"], "bad entries": lies["bad entries"]} {
		w := newNetwork(t, small, 1, archive.Options{})
		if l != nil {
			corrupt(w, l)
		}
		for _, n := range w.nodes[1:] {
			refuse(n, 9, protocol.CodePruned, 10)
		}
		w.pass(15 * time.Second)
		joiner := w.nodes[0]
		joiner.Join(w.now, 1)
		joiner.Expect(w.now, Outlook{Unproven: []protocol.Result{{Size: 8}, {Size: 9}, {Size: 10}, {Size: 301}}})
		w.run(3*patience, func() bool { return joiner.Target(w.now).Whole && joiner.Target(w.now).Proved })
		proved := joiner.Joined().Proofs
		for _, at := range []uint64{7, 8, 10, 300} {
			if !slices.ContainsFunc(proved, func(p *Proof) bool {
				return p.Span != nil && p.Span.Start() == at && p.Span.Root() == p.Certificate.Result.Root && p.Certificate.Verify(w.feed.Genesis) == nil
			}) {
				t.Errorf("%s: it has no proof of position %d", name, at)
			}
		}
	}
}

func TestAProofIsNotGivenUpBecausePeersAreSilent(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(15 * time.Second)
	joiner := w.nodes[0]
	joiner.tamper = func(_ int, m message) (message, time.Duration) {
		if get, ok := m.(*getEntries); ok && get.From == 7 {
			return nil, 0
		}
		return m, 0
	}
	joiner.Join(w.now, 1)
	joiner.Expect(w.now, Outlook{Unproven: []protocol.Result{{Size: 8}}})
	if w.pass(2 * stallAfter); !joiner.Target(w.now).Whole || joiner.Target(w.now).Proved {
		t.Errorf("its target is %+v", joiner.Target(w.now).Offer)
	}
	joiner.tamper = nil
	w.run(lostAfter, func() bool { return joiner.Target(w.now).Proved })
}

func TestAHoleIsDeniedOnlyBelowTheCheckpointThatTheNodeGoesOnFrom(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(time.Second)
	n := w.nodes[0]
	last, err := w.current.archive.At(100)
	check(t, err)
	check(t, n.archive.Import(last))
	n.Passed(40)
	for position, want := range map[uint64]refusal{
		39:  {code: protocol.CodeNotHeld, lacks: span{To: 40}},
		40:  {code: protocol.CodeBehind, lacks: span{To: 100}},
		101: {code: protocol.CodeBehind, lacks: span{From: 101, To: math.MaxUint64}},
	} {
		if got := n.server.entries(&getEntries{span: span{From: position, To: position + 1}}).(*refusal); *got != want {
			t.Errorf("position %d gets %+v", position, got)
		}
	}
}

// A liar that had failed fewer rounds than the honest peers could hold a joiner on a checkpoint whose window all had pruned.
func TestAJoinLeavesACheckpointThatFewOfferIfItsWindowDoesNotCome(t *testing.T) {
	const liar, honest = 1, 2
	s := small
	s.n, s.windowSteps = 5, 20
	w := newNetwork(t, s, 1, archive.Options{})
	w.pass(15 * time.Second)
	kept := slices.Clone(w.nodes[liar].server.kept)
	old, newest := kept[len(kept)-maxOffers], kept[len(kept)-1]
	pruned, err := old.window()
	check(t, err)
	for peer, n := range w.nodes {
		n.tamper = func(_ int, m message) (message, time.Duration) {
			switch m := m.(type) {
			case *offers:
				return &offers{map[int][]*offer{liar: {old.offer()}, honest: {newest.offer()}}[peer]}, 0
			case *entries:
				if m.span().From <= pruned.From {
					return &refusal{m.id, protocol.CodePruned, span{To: pruned.From + 1}}, 0
				}
			}
			return m, 0
		}
	}
	joiner := w.nodes[0]
	joiner.Join(w.now, 1)
	joiner.join.peers[honest].failures = 1
	w.run(2*stallAfter, func() bool {
		for _, n := range w.nodes[1:] {
			n.server.kept = slices.Clone(kept) // as in a halt
		}
		return joiner.Target(w.now).Whole
	})
}
