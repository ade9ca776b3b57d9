package replica

import (
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// blockAt returns a block whose cut has every lane up to a time.
func (b *bench) blockAt(frontier protocol.Stamp) *consensus.Block {
	return &consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Frontier: frontier}}, b.Genesis.N())}
}

func (b *bench) relayedUntil() protocol.Stamp {
	b.listing.noteRelayed()
	return b.listing.relayed.until
}

func TestRelayedUntilWaitsForWhatABlockTookOfOtherLanes(t *testing.T) {
	for name, end := range map[string]func(*bench){
		"the body comes":       func(b *bench) { b.take(1, pool.Draft(b.frame).Append([]byte{TagSupply}, pool.Bodies)) },
		"the body is withheld": func(b *bench) { b.pass(relayRetry) },
	} {
		b := newBench(t).ready()
		b.hear(1, pool.Stubs, pool.Draft(b.frame))
		b.listing.awaitRelays(b.blockAt(protocol.Second))
		b.pass(maxTurnWait - relayRetry)
		if until := b.relayedUntil(); until != 0 {
			t.Errorf("%s: it is %v while a relay waits", name, until)
		}
		end(b)
		if until := b.relayedUntil(); until != protocol.Second {
			t.Errorf("%s: it is %v in the end", name, until)
		}
	}
}

func TestRelayedUntilStandsStillWhileTheLaneMayNotGrow(t *testing.T) {
	b := newBench(t)
	b.listing.awaitRelays(b.blockAt(protocol.Second))
	b.pass(2 * maxTurnWait)
	if until := b.relayedUntil(); until != 0 {
		t.Errorf("it is %v", until)
	}
	b.ready().listing.awaitRelays(b.blockAt(2 * protocol.Second))
	if until := b.relayedUntil(); until != 2*protocol.Second {
		t.Errorf("it is %v after the next block", until)
	}
}

// What one lane lists alone is not relayed until blocks come again, which can take longer than all of a relay's tries.
func TestARelayKeepsItsTurnUntilTheFirstBlockAfterAnOutage(t *testing.T) {
	b := newBench(t).ready()
	order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
	b.now.Clock, b.listing.relay.resumeUntil = maxLag+1, 1
	b.hear(1, pool.Bodies, pool.Draft(order))
	b.pass(2 * relayTries * relayRetry)
	b.lanes.Finalize(b.blockAt(1))
	b.hear(1, pool.Bodies, pool.Draft(cancel))
	b.pass(2 * relayRetry)
	if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref, cancel.Ref}) {
		t.Errorf("relayed %v", got)
	}
}

// After an outage the lines stand still behind what one lane lists alone, and segments come in any order.
func TestWhatFPlusOneLanesListKeepsItsOrderThoughASegmentIsLate(t *testing.T) {
	for late := 1; late <= 2; late++ {
		b := benchOf(t, 5).ready()
		order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
		b.now.Clock, b.listing.relay.resumeUntil = maxLag+1, 1
		var missing []byte
		for lister := 1; lister <= 2; lister++ {
			b.hear(lister, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, uint64(10+lister))))
			if lister == late {
				missing = b.sealed(lister, pool.Bodies, pool.Draft(order))
			} else {
				b.hear(lister, pool.Bodies, pool.Draft(order))
			}
			b.hear(lister, pool.Bodies, pool.Draft(cancel))
		}
		b.take(late, missing)
		if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref, cancel.Ref}) {
			t.Errorf("with lane %d late it relayed %v", late, got)
		}
	}
}
