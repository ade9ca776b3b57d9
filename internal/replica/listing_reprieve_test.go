package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

func TestAFullLaneTakesAForwardedCancelOnlyIfItsAccountHasRoom(t *testing.T) {
	b := newBench(t).ready()
	calls := []protocol.UnsignedCall{{Key: protocol.GenerateKey()}}
	cancel, err := protocol.SignBundle(b.Genesis.Network(), advice.Expiry(b.now.Clock+protocol.SpanOf(time.Second), true), protocol.ID{}, calls)
	if err != nil {
		t.Fatal(err)
	}
	b.listing.own.forwards.Waiting = 2 * b.listing.own.forwards.Bound
	for _, room := range []bool{false, true} {
		a := b.Draft([]Frame{{Source: new(pool.Source), Forward: true, Items: []pool.Item{pool.VerifiedBundle(cancel)}, Reprieve: func() bool { return room }}})[0]
		if b.listing.overfull(&a, a.run, new(pool.Source)) == room {
			t.Errorf("with room %v, it is refused: %[1]v", room)
		}
	}
}
