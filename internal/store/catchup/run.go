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

func (r *run) endOf(head int) uint64 {
	if head+1 < len(r.heads) {
		return r.heads[head+1].Position
	}
	return r.To
}

// entries returns those of a part of it. Of a bundle that expires before remembered, it gives only the first and the last.
// One long lifetime stretches a window over millions of those, and to name them all can take until the checkpoint is too old.
func (r *run) entries(from, to uint64, remembered protocol.Stamp) []protocol.Entry {
	first := sort.Search(len(r.heads), func(i int) bool { return r.heads[i].Position > from }) - 1
	heads := r.heads[first:sort.Search(len(r.heads), func(i int) bool { return r.heads[i].Position >= to })]
	bundles, calls := make([]protocol.ID, len(heads)), make([]int, len(heads))
	for i := range heads {
		if bundles[i], calls[i] = heads[i].ID, 1; heads[i].ID.UnitExpiry() >= remembered {
			calls[i] = int(r.endOf(first+i) - heads[i].Position)
		}
	}
	later := protocol.AppendLaterCalls(nil, bundles, calls)
	list := make([]protocol.Entry, 0, min(int(to-from), 2*len(heads)+len(later)))
	for i, head := range heads {
		for end := min(to, r.endOf(first+i)); from < end; {
			e, index := head, int(from-head.Position)
			if e.Position = from; index >= calls[i] {
				e.ID = e.ID.Call(index)
			} else if index > 0 {
				e.ID = later[index-1]
			}
			if list, from = append(list, e), from+1; calls[i] == 1 {
				from = max(from, end-1)
			}
		}
		later = later[calls[i]-1:]
	}
	return list
}
