package ledger

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestAWindowMayLackOnlyTheInnerCallsOfAnExpiredBundle(t *testing.T) {
	s, n := setUpBundles(t)
	lasting, expired := s.newBundle(start+9*second, protocol.ID{}, 4), s.newBundle(start+second, protocol.ID{}, 4)
	s.list(lasting, start+ms)
	s.list(expired, start+2*ms)
	var final *Checkpoint
	for now := start + 2*second; now <= start+6*second; now += 2 * second {
		_, sealed := n.final(s.cut(now))
		final = sealed.Checkpoint
	}
	for lacking := range 8 {
		window := func(uint64, uint64) ([]protocol.Entry, error) {
			return slices.Delete(slices.Clone(n.feed), lacking, lacking+1), nil
		}
		var err error
		if _, n.sealer, err = Restore(n.config, final, window, n.resolve); (err == nil) != (lacking == 5 || lacking == 6) {
			t.Errorf("without position %d it gives %v", lacking, err)
		} else if err == nil {
			n.expectSeek(protocol.ID(lasting).Call(2), 8, 2, true)
		}
	}
}
