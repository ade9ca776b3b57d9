package rules

import (
	"slices"
	"testing"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

func TestLiarsCanNeitherStartNorDelayAnEdition(t *testing.T) {
	for _, c := range []struct {
		from, to      uint64
		before, after int
	}{
		{7, secondEditionHeight, 1, 2},
		{7, thirdEditionHeight, 1, 3},
		{secondEditionHeight, thirdEditionHeight, 2, 3},
		{7, lane.EditionHeight, 1, 5},
		{thirdEditionHeight, lane.EditionHeight, 3, 5},
		{1<<50 + thirdEditionHeight, 1<<50 + lane.EditionHeight, 3, 5},
	} {
		b := &consensus.Block{Cut: slices.Repeat([]consensus.Tip{{Height: c.from}}, 9)}
		for upgraded := range b.Cut {
			want := c.before
			if upgraded >= 7 {
				want = c.after
			}
			if got := Known.Of(b, want > 3); got != Known[want-1] {
				t.Errorf("with %d of 9 lanes moved from %d to %d, the rules are %+v", upgraded, c.from, c.to, got)
			}
			b.Cut[upgraded].Height = c.to
		}
	}
}

func TestANamedEditionHoldsWhateverTheLanesSay(t *testing.T) {
	b := &consensus.Block{Edition: Known.Newest(), Cut: make([]consensus.Tip, 5)}
	if got := Known.Of(b, false); got != Known[len(Known)-1] {
		t.Errorf("with no lane started, the rules are %+v", got)
	}
}

func TestAnUnknownEditionIsFoundAtItsSeamAndAfterIt(t *testing.T) {
	newest := Known.Newest()
	for b, known := range map[*consensus.Block]bool{
		{}: true, {Edition: newest, Next: &protocol.Change{}}: true,
		{Edition: newest + 1}: false, {Next: &protocol.Change{Edition: newest + 1}}: false,
	} {
		if err := Known.Check(b); (err == nil) != known {
			t.Errorf("%+v gives %v", b, err)
		}
	}
}
