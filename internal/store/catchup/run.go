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

// entries returns those of a part of it.
func (r *run) entries(from, to uint64) []protocol.Entry {
	list := make([]protocol.Entry, 0, to-from)
	next := sort.Search(len(r.heads), func(i int) bool { return r.heads[i].Position > from })
	for position := from; position < to; position++ {
		if next < len(r.heads) && r.heads[next].Position == position {
			next++
		}
		e := r.heads[next-1]
		e.ID, e.Position = e.ID.Call(int(position-e.Position)), position
		list = append(list, e)
	}
	return list
}
