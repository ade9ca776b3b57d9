package catchup

import (
	"slices"
	"sort"

	"tidewater/protocol"
)

// run is verified entries with consecutive positions. It keeps only the first call of each bundle, since the rest follow from that.
type run struct {
	span
	heads []protocol.Entry
	spilt *spilt // in place of heads, or nil
}

func runOf(entries []protocol.Entry) run {
	heads := []protocol.Entry{entries[0]}
	for _, e := range entries[1:] {
		if head := &heads[len(heads)-1]; head.ID != protocol.ID(e.Ref) || head.Ref != e.Ref || head.Batch != e.Batch || head.Time != e.Time {
			heads = append(heads, e)
		}
	}
	return run{span: span{From: heads[0].Position, To: heads[0].Position + uint64(len(entries))}, heads: slices.Clone(heads)}
}

// entries returns those of a part of it. Of a bundle that expires before remembered, it gives only the first and the last.
// One long lifetime stretches a window over millions of those, and to name them all can take until the checkpoint is too old.
func (r *run) entries(from, to uint64, remembered protocol.Stamp) []protocol.Entry {
	list := make([]protocol.Entry, 0, len(r.heads))
	for next := sort.Search(len(r.heads), func(i int) bool { return r.heads[i].Position > from }); from < to; next++ {
		head, end := &r.heads[next-1], to
		if next < len(r.heads) {
			end = min(to, r.heads[next].Position)
		}
		for expired := head.ID.UnitExpiry() < remembered; from < end; {
			e := *head
			e.ID, e.Position = e.ID.Call(int(from-e.Position)), from
			if list, from = append(list, e), from+1; expired {
				from = max(from, end-1)
			}
		}
	}
	return list
}
