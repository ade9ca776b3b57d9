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

// What one lane lists alone is not relayed until blocks can come again, which can take longer than all of a relay's tries.
func TestARelayKeepsItsTurnUntilTheFirstBlockAfterAnOutage(t *testing.T) {
	b := newBench(t).ready()
	order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
	b.now.Clock, b.resumeUntil = maxLag+1, 1
	b.hear(1, pool.Bodies, pool.Draft(order))
	b.pass(2 * relayTries * relayRetry)
	b.lanes.Finalize(b.blockAt(1))
	b.hear(1, pool.Bodies, pool.Draft(cancel))
	b.pass(2 * relayRetry)
	if got := b.listed(); !slices.Equal(got, []protocol.Ref{order.Ref, cancel.Ref}) {
		t.Errorf("relayed %v", got)
	}
}

// The first block starts their grace, and may be final only a second later.
func TestRelaysBeginOnceTheLanesAllowABlockAfterAnOutage(t *testing.T) {
	b := benchOf(t, 5).ready()
	b.now.Clock, b.resumeUntil = maxLag+1, 1
	for lister := 1; lister <= 4; lister++ {
		if got := b.listed(); len(got) > 0 {
			t.Fatalf("with %d lanes it relayed %v", lister-1, got)
		}
		b.hear(lister, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, uint64(10+lister))))
		b.pass(2 * relayRetry)
	}
	if got := b.listed(); len(got) != 4 || b.state != Resuming {
		t.Errorf("while %v it relayed %v", b.state, got)
	}
}

// After an outage the lines stand still behind what one lane lists alone, and segments come in any order.
func TestWhatFPlusOneLanesListKeepsItsOrderThoughASegmentIsLate(t *testing.T) {
	for late := 1; late <= 2; late++ {
		b := benchOf(t, 5).ready()
		order, cancel := signedItem(t, b.Genesis, 2), signedItem(t, b.Genesis, 3)
		b.now.Clock, b.resumeUntil = maxLag+1, 1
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
