package admit

import (
	"testing"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// trade calls do with each bundle of a chain that has one every gap.
func trade(t *testing.T, gap, length protocol.Stamp, do func(at protocol.Stamp, b protocol.Bundle, id *protocol.ID)) {
	var last protocol.ID
	for at := gap; at <= length; at += gap {
		b, err := protocol.SignBundle(protocol.Hash{}, at, last, []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{1})}})
		if err != nil {
			t.Fatal(err)
		}
		last = b.Header().ID()
		do(at, b, &last)
	}
}

func TestADoorThatBeganToReadAChainFromItsMiddleComesToAgreeAndChainsTakeTurns(t *testing.T) {
	early, late, sieve := NewChains(64, 1), NewChains(64, 2), &deskapi.Sieve{Usual: 0.5, Rest: 0.5, Salt: 7}
	served := map[bool]int{}
	trade(t, protocol.Second, 40*meanTurn, func(at protocol.Stamp, b protocol.Bundle, id *protocol.ID) {
		pressed := at > 10*meanTurn
		lot, mesh := early.Sift(sieve, 1, b, id, pressed)
		if at < meanTurn {
			return
		}
		if other, _ := late.Sift(sieve, 2, b, id, pressed); other != lot {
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
		if _, mesh := chains.Sift(sieve, 1, b, id, true); mesh < 0.48 {
			t.Fatalf("at %v its chance is %v", at.Duration(), mesh)
		}
	})
}
