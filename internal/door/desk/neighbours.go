package desk

import (
	"slices"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// A client that comes back after a fault watches all that it has open, and on a busy network that has left memory. To find one
// ID on the disk costs as much as to rebuild all the entries around it, so those answer the client's other lookups too.

// neighbourhood is how many aligned positions the archive rebuilds at the least.
const neighbourhood = 64

// neighbours is the entries around an old receipt. The zero value has none.
type neighbours struct {
	read *protocol.Proven
	span *protocol.Span // nil until it is needed
	last uint64         // the position of the last lone entry that was found
}

// widen is Desk.widen, but keeps all that it has to rebuild. n may be nil.
func (n *neighbours) widen(d *Desk, found *protocol.Proven) (*protocol.Proven, error) {
	if _, recent := d.config.Archive.Recent(found.Start()); recent || n == nil {
		return d.widen(found)
	}
	wanted := archive.Range{From: found.Start(), To: found.End()}
	if namesBundle(&found.Entries[0]) {
		wanted = callsOf(found)
	} else if n.last/neighbourhood != wanted.From/neighbourhood {
		n.last = wanted.From // it needs no second read, and may have no neighbour that is wanted
		return found, nil
	}
	around := archive.Range{From: wanted.From - wanted.From%neighbourhood, To: (wanted.To + neighbourhood - 1) / neighbourhood * neighbourhood}
	if read, err := d.config.Archive.ReadWhole(around); err == nil {
		*n = neighbours{read: read}
		if part := n.part(int(wanted.From-around.From), int(wanted.To-wanted.From)); part != nil {
			return part, nil
		}
	}
	return d.widen(found) // it may lie beside a hole
}

// receipt returns what resolve would for an ID, or nil unless it surely has all of that.
func (n *neighbours) receipt(id protocol.ID) *protocol.Proven {
	if n.read == nil {
		return nil
	}
	entries := n.read.Entries
	at := slices.IndexFunc(entries, func(e protocol.Entry) bool { return e.ID == id })
	if at < 0 {
		return nil
	}
	first, count := &entries[at], 1
	if namesBundle(first) {
		if count = slices.IndexFunc(entries[at:], func(e protocol.Entry) bool { return e.Ref != first.Ref }); count < 0 {
			return nil // the bundle may go on
		}
	}
	return n.part(at, count)
}

// part proves some of the entries, or returns nil.
func (n *neighbours) part(at, count int) *protocol.Proven {
	if n.span == nil {
		var err error
		if n.span, err = n.read.Span(); err != nil {
			return nil
		}
	}
	from := n.read.Start() + uint64(at)
	return &protocol.Proven{Certificate: n.read.Certificate, Entries: n.read.Entries[at : at+count], Proof: n.span.ProveRange(from, from+uint64(count))}
}
