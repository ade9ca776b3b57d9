package lane

import (
	"testing"

	"tidewater/internal/core/pool"
)

func TestNoSegmentIsTooLongHoweverItsEntriesCame(t *testing.T) {
	const runs = 3 * MaxSegmentTxs / pool.MaxRun / 2
	w := newWorld(t)
	writer := w.writers[1]
	sealAll := func() (segments []*Segment) {
		txs := 0
		for writer.Unsealed() > 0 {
			s := writer.Seal(start, nothing)
			if segments, txs = append(segments, s), txs+s.Txs; s.Calls > MaxSegmentTxs {
				t.Errorf("a segment has %d calls", s.Calls)
			}
		}
		if len(segments) != 2 || txs != runs*pool.MaxRun {
			t.Errorf("%d segments have %d transactions", len(segments), txs)
		}
		return segments
	}
	for range runs {
		writer.List(w.run(pool.MaxRun), start)
	}
	open := sealAll()
	writer.Rekey(key(1), writer.Height()+10, open)
	sealAll()
}
