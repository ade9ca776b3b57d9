package admit

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func sign(t *testing.T, expiry protocol.Stamp, after protocol.ID) protocol.Bundle {
	b, err := protocol.SignBundle(protocol.Hash{}, expiry, after, []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{1})}})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// trade calls do with each bundle of a chain that has one every gap.
func trade(t *testing.T, gap, length protocol.Stamp, do func(at protocol.Stamp, b protocol.Bundle, id *protocol.ID)) {
	var last protocol.ID
	for at := gap; at <= length; at += gap {
		b := sign(t, at, last)
		last = b.Header().ID()
		do(at, b, &last)
	}
}

func TestADoorThatBeganToReadAChainFromItsMiddleComesToAgreeAndChainsTakeTurns(t *testing.T) {
	early, late, sieve := NewChains(64, 1), NewChains(64, 2), &deskapi.Sieve{Usual: 0.5, Rest: 0.5, Salt: 7}
	served := map[bool]int{}
	trade(t, protocol.Second, 40*meanTurn, func(at protocol.Stamp, b protocol.Bundle, id *protocol.ID) {
		pressed := at > 10*meanTurn
		lot, mesh := early.Sift(sieve, &Purse{Stream: 1}, b, id, pressed)
		if at < meanTurn {
			return
		}
		if other, _ := late.Sift(sieve, &Purse{Stream: 2}, b, id, pressed); other != lot {
			t.Fatalf("at %v, the lots are %v and %v", at.Duration(), lot, other)
		}
		if pressed {
			served[lot < mesh]++
		}
	})
	if min(served[true], served[false]) < 100 {
		t.Errorf("%d bundles are served, and %d are not", served[true], served[false])
	}
}

func TestARippleOfTheLevelMakesNoHole(t *testing.T) {
	chains := NewChains(64, 1)
	trade(t, 20*protocol.Millisecond, 4*protocol.Second, func(at protocol.Stamp, b protocol.Bundle, id *protocol.ID) {
		sieve := &deskapi.Sieve{Usual: 0.5, Rest: 0.5}
		if at%protocol.Second > 900*protocol.Millisecond {
			sieve.Usual, sieve.Rest = 0.42, 0.42
		}
		if _, mesh := chains.Sift(sieve, &Purse{Stream: 1}, b, id, true); mesh < 0.48 {
			t.Fatalf("at %v its chance is %v", at.Duration(), mesh)
		}
	})
}

// sieveWithPart returns one by which a part of trade's calls is usual.
func sieveWithPart(part float32) *deskapi.Sieve {
	h, account := hasher{1, 2, 3, 4}, protocol.KeyFromSeed([32]byte{1}).Public()
	known := newFilter(h, nil)
	known.setPart(h.hash((*[32]byte)(&account)), 0, part)
	return &deskapi.Sieve{Usual: 0.9, Rest: 0.05, Known: known}
}

func TestALightChainOfKnownAndUnknownAccountsKeepsASteadyChance(t *testing.T) {
	chains, purse, sieves := NewChains(64, 1), new(Purse), []*deskapi.Sieve{sieveWithPart(0), sieveWithPart(1)}
	sieves[0].Rest, sieves[1].Rest = 0.3, 0.3
	trade(t, protocol.Second/4, 12*protocol.Second, func(at protocol.Stamp, b protocol.Bundle, id *protocol.ID) {
		_, mesh := chains.Sift(sieves[(at/protocol.Second+1)%2], purse, b, id, true)
		if at > 6*protocol.Second && (mesh < 0.55 || mesh > 0.7) {
			t.Errorf("at %v its chance is %v", at.Duration(), mesh)
		}
	})
}

func TestAMakerThatSurgesSixfoldIsServedForItsWholeTurn(t *testing.T) {
	served := 0
	for salt := range uint64(20) {
		chains, purse, sieve := NewChains(64, 1), new(Purse), sieveWithPart(1.0/6)
		sieve.Salt = salt
		trade(t, protocol.Second/10, meanTurn, func(at protocol.Stamp, b protocol.Bundle, id *protocol.ID) {
			purse.Advance(at.Duration())
			if lot, mesh := chains.Sift(sieve, purse, b, id, true); lot == 1 {
				t.Fatalf("it is broke at %v", at.Duration())
			} else if lot < mesh {
				served++
			}
		})
	}
	if served < 100 {
		t.Errorf("only %d bundles won", served)
	}
}

// It had a bundle every 40 ms, and now has one every 10. The desks see none of it, so their filters call it all usual.
func TestAChainThatHasLostKeepsItsUsualPartWheneverItsDoorBeganToShed(t *testing.T) {
	const onset = 4 * protocol.Second
	doors, sieve := []*Chains{NewChains(64, 1), NewChains(64, 2)}, sieveWithPart(1)
	sieve.Usual, sieve.Rest = 0.4, 0.001
	var meshes [2]float32
	var last protocol.ID
	for at := protocol.Second; at < onset+5*protocol.Second; at += 10 * protocol.Millisecond {
		if at < onset && at%(40*protocol.Millisecond) != 0 {
			continue
		}
		b := sign(t, at, last)
		last = b.Header().ID()
		for i, chains := range doors {
			lot, mesh := chains.Sift(sieve, new(Purse), b, &last, at > onset+protocol.Stamp(i)*50*protocol.Millisecond)
			if meshes[i] = mesh; lot < mesh && mesh < 1 {
				t.Fatalf("it wins with %v", lot)
			}
		}
	}
	if min(meshes[0], meshes[1]) < sieve.Usual/4 || max(meshes[0], meshes[1]) > min(1.1*meshes[0], sieve.Usual/2) {
		t.Errorf("its chances are %v", meshes)
	}
}

func TestTheFilterTakesHardlyAnyStrangerForKnownAndNoneThatFloods(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	marks := make([]uint32, 10_000)
	for i := range marks {
		hash := random.Uint64()
		marks[i] = markOf(hash, tagOf(hash))
	}
	f, mistaken := newFilter(hasher{}, marks), 0
	for range 100_000 {
		hash := random.Uint64()
		if f.has(hash) != f.surges(hash, 2*lightRate, 0) {
			t.Fatal("it is not the mistaken strangers whose usual parts are recorded")
		} else if f.has(hash) {
			mistaken++
		}
	}
	if mistaken == 0 || mistaken > 100 {
		t.Errorf("%d of 100,000 pass", mistaken)
	}
}
