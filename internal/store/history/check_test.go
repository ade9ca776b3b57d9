package history

import (
	"strings"
	"testing"

	"tidewater/internal/committeetest"
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// A quorum that holds a seat's retired key could otherwise write that seat's reports, and pass an audit.
func TestReportsAfterASeamHaveNothingOfARetiredKey(t *testing.T) {
	s := newStory(t)
	seam := s.next(s.seal(s.items(1)))
	keys := committeetest.Rotate(t, s.g, []*protocol.PrivateKey{key(0), key(1), key(2), key(3), key(4)}, protocol.Result{Height: seam.Height})
	stolen := s.seal(s.items(1))
	s.writer.Rekey(keys[0], lane.LeastHeight(s.g.Latest(), 0), nil)
	honest := s.seal(s.items(1))
	check := func(parent *consensus.Block, view uint64, segment *lane.Segment) error {
		s.last = parent
		b := Block{Block: s.next(segment), Segments: [][]*lane.Segment{{segment}}}
		b.Block.View = view
		return b.CheckChain(s.g, parent)
	}
	view := s.g.Latest().FirstView()
	s.must(check(seam, view, honest))
	for want, err := range map[string]error{
		"a retired key":  check(seam, view, stolen),
		"not of epoch 0": check(seam, 0, stolen),
		"not of epoch 1": check(consensus.GenesisBlock(5), view, honest),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error that says %q, got %v", want, err)
		}
	}
}
