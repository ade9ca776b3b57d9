package desk

import (
	"encoding/binary"
	"testing"

	"tidewater/protocol"
)

func TestNoExpiryOfWhatLingersIsClosed(t *testing.T) {
	for _, count := range []int{0, 1, 7, protocol.MaxPeriods, 5 * protocol.MaxPeriods} {
		var ids []protocol.ID
		var refs []protocol.Ref
		open := map[protocol.Stamp]bool{}
		for i := range uint64(count) {
			var id protocol.ID
			var ref protocol.Ref
			binary.BigEndian.PutUint64(id[:], 3*i<<16)
			binary.BigEndian.PutUint64(ref[:], 5*(i/2)<<16)
			ids, refs = append(ids, id), append(refs, ref)
			open[id.Expiry()], open[ref.Expiry()] = true, true
		}
		for _, end := range []protocol.Stamp{protocol.Stamp(count), protocol.Stamp(3*count + 10)} {
			end *= protocol.Millisecond
			closed := closedBefore(end, ids, refs)
			if err := closed.Validate(); err != nil || closed.End() > end {
				t.Fatalf("with %d, they end at %d and not %d: %v", count, closed.End(), end, err)
			}
			newest := protocol.Stamp(3*count-100) * protocol.Millisecond
			for at := protocol.Stamp(0); at < end; at += protocol.Millisecond {
				if closed.Has(at) == open[at] && (open[at] || at >= newest) {
					t.Fatalf("with %d, expiry %d is closed: %v", count, at, closed.Has(at))
				}
			}
		}
	}
}
