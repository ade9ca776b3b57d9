package catchup

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestReportsThatNoPeerCanProveCountAsLost(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, blocks[49:])}
		for range 3 { // Block 13 has no certificate, and nobody has the next.
			holders = append(holders, newHolder(t, g, 0, slices.Concat(blocks[:13], blocks[49:])))
		}
		whole := newHolder(t, g, 0, blocks)
		whole.down.Store(true)
		exchangeAmong(t, append(holders, whole)...)
		time.Sleep(20 * time.Second)
		if h := holders[0].exchange.Holes(); h.Fetching > 0 || h.LostWithin != (span{From: 13, To: 51}) {
			t.Errorf("the holes are %+v", h)
		}
		whole.down.Store(false)
		time.Sleep(time.Minute)
		holders[0].holds(blocks)
	})
}
