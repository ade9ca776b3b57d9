package ledger

import (
	"math/rand/v2"
	"testing"

	"tidewater/protocol"
)

func (n *node) expectSeek(id protocol.ID, size, want uint64, wantPlaced bool) {
	n.tb.Helper()
	if position, placed := n.sealer.Seek(id, size); position != want || placed != wantPlaced {
		n.tb.Fatalf("Seek gives %d, %v, not %d, %v", position, placed, want, wantPlaced)
	}
}

func TestForgottenIsNotNever(t *testing.T) {
	s, n := setUpBundles(t)
	early, bundle := s.newBundle(start+second, protocol.ID{}, 5), s.newBundle(start+9*second, protocol.ID{}, 3)
	last, absent := protocol.ID(bundle).Call(2), protocol.ID(bundle).Call(3)
	s.list(early, start+ms)
	s.list(bundle, start+2*ms)
	var final *Checkpoint
	for now := start + 2*second; now < start+16*second+afterlife; now += 2 * second {
		_, sealed := n.final(s.cut(now))
		if now < start+9*second+afterlife {
			n.expectSeek(last, 8, 7, true)
			n.expectSeek(absent, 8, 8, false)
		} else { // it knows only that both come after the bundle that expired sooner
			n.expectSeek(last, 8, 5, false)
			n.expectSeek(absent, 8, 5, false)
		}
		final = sealed.Checkpoint
	}
	n.restore(final)
	n.expectSeek(last, 8, 0, false)
}

func TestTrapARewoundSealerRulesNothingOut(t *testing.T) {
	s, n := setUpBundles(t)
	_, sealed := n.final(s.cut(start + 2*second))
	bundle := s.newBundle(start+2100*ms, protocol.ID{}, 2)
	s.list(bundle, start+2001*ms)
	step := s.cut(start + 3*second)
	n.final(step)
	n.rewind(sealed.Checkpoint)
	n.expectSeek(protocol.ID(bundle), 2, 0, false)
	n.final(step)
	n.expectSeek(protocol.ID(bundle), 2, 0, true)
}

func TestSeekNeverPassesOverAPosition(t *testing.T) {
	t.Parallel()
	var forgotten, bounded int
	for seed := range uint64(6) {
		config, s := bundleRiot(t, seed, 400)
		truth, n, random := newNode(t, config, s), newNode(t, config, s), rand.New(rand.NewPCG(seed, 2))
		for _, step := range s.steps {
			truth.run(step)
		}
		base, size := GenesisCheckpoint(config.Genesis), uint64(0)
		for next, setbacks := uint64(0), 0; next < uint64(len(s.steps)); {
			_, sealed := n.final(s.steps[next])
			if next, size = next+1, max(size, sealed.Result.Size); sealed.Checkpoint != nil {
				base = sealed.Checkpoint
			}
			if random.IntN(40) == 0 && setbacks < 10 {
				if setbacks, next = setbacks+1, base.Block.Height; setbacks%5 == 0 {
					n.restore(base)
				} else {
					n.rewind(base)
				}
			}
			for range min(size, 50) {
				entry := truth.feed[random.Uint64N(size)]
				position, placed := n.sealer.Seek(entry.ID, size)
				if position > entry.Position || placed && position != entry.Position {
					t.Fatalf("seed %d, block %d: Seek gives %d, %v for position %d", seed, next, position, placed, entry.Position)
				}
				if !placed {
					forgotten++
					bounded += int(min(position, 1))
				}
			}
		}
	}
	if forgotten == 0 || bounded == 0 {
		t.Errorf("%d IDs were forgotten, and %d of those had a bound", forgotten, bounded)
	}
}

// Operators deny a bundle by any final horizon, even one from before the network took bundles.
func TestTrapNoHorizonBeforeOrAfterTheSeamPassesABundleThatIsThenOrdered(t *testing.T) {
	t.Parallel()
	late := 0
	for seed := range uint64(6) {
		config, s := bundleRiot(t, seed, 400)
		n, horizon := newNode(t, config, s), protocol.Stamp(0)
		for _, step := range s.steps {
			_, sealed := n.final(step)
			for _, entry := range sealed.Entries {
				if expiry := entry.ID.UnitExpiry(); entry.ID.InBundle() && expiry < horizon {
					t.Fatalf("seed %d: position %d could have been denied", seed, entry.Position)
				} else if entry.ID.InBundle() && expiry < entry.Time {
					late++
				}
			}
			horizon = max(horizon, sealed.Horizon)
		}
	}
	if late == 0 {
		t.Error("no bundle was ordered after its expiry")
	}
}
