package ledger

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/order"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Naming is the expiry from which transactions are known by their IDs, so that all signatures of one
// are one thing to the order. Those that expire sooner, and all while it is zero, are known by their
// references, as in earlier releases. It is set once, so no transaction ever has two names.
type Naming protocol.Stamp

// NamingFromStart is that of a network which has never counted by reference.
const NamingFromStart Naming = 1

// namingSlack is well over the time by which an operator's feed may trail while it admits anything. So all
// that honest lanes listed before the upgrade expires before the Naming, even if no block has taken it yet.
const namingSlack = 10 * protocol.Second

// ByID reports whether a transaction is known by its ID. It takes either of its names.
func (n Naming) ByID(name protocol.Ref) bool { return n != 0 && name.Expiry() >= protocol.Stamp(n) }

// Of returns a transaction's name.
func (n Naming) Of(tx *pool.Tx) *protocol.Ref { return n.pick(&tx.Ref, &tx.ID) }

// OfEntry returns the name of the unit at a position. Every call of a bundle has that as its reference.
func (n Naming) OfEntry(e *protocol.Entry) *protocol.Ref {
	if e.ID.InBundle() {
		return &e.Ref
	}
	return n.pick(&e.Ref, &e.ID)
}

func (n Naming) pick(ref *protocol.Ref, id *protocol.ID) *protocol.Ref {
	if n.ByID(*ref) {
		return (*protocol.Ref)(id)
	}
	return ref
}

// Naming returns that of the block last ordered or restored.
func (o *Orderer) Naming() Naming { return o.naming }

// hasStubs reports whether a block has any segment with stubs. No release before the Naming takes such
// a segment, and the watermark cannot go on without them, so liars can neither start nor delay it.
func (in Input) hasStubs() bool {
	return slices.ContainsFunc(slices.Concat(in.Segments...), func(s *lane.Segment) bool { return s.ByID })
}

// PastReferences reports whether nothing that is known by its reference is pending or unexpired.
// It then holds at every later checkpoint too.
func (c *Checkpoint) PastReferences() bool {
	return c.naming != 0 && c.oldest >= protocol.Stamp(c.naming)
}

func (o *Orderer) beginNaming() {
	// No liar can raise the (f+1)-th highest frontier. It is zero on a new network.
	o.naming = NamingFromStart
	if frontier := slices.Sorted(slices.Values(o.frontiers))[3*o.config.Genesis.F()]; frontier > 0 {
		o.naming = Naming(min(frontier+namingSlack+o.config.Genesis.Params.MaxExpiry, protocol.MaxStamp))
	}
	// Only a lane above that frontier can have listed these, so they are lonely. They may be listed again.
	early := o.pendingWhere(func(slot order.Slot) bool { return o.naming.ByID(o.rule.Ref(slot)) && o.isLonely(slot) })
	o.rule.Drop(early...)
	for _, slot := range early {
		o.pending.remove(slot)
	}
	o.dropNotes()
}

// skipNameless empties each segment that has no stubs and lists what is known by its ID.
func (o *Orderer) skipNameless(all [][]*lane.Segment, out *Ordered) [][]*lane.Segment {
	byID := func(tx *pool.Tx) bool { return o.naming.ByID(tx.Ref) }
	needsStubs := func(e lane.Entry) bool { return slices.ContainsFunc(e.Run.Txs, byID) }
	counted := slices.Clone(all)
	for i, segments := range all {
		for j, segment := range segments {
			if !segment.ByID && slices.ContainsFunc(segment.Entries.List(), needsStubs) {
				out.skip(i, segment, NoStubs)
				counted[i] = slices.Clone(counted[i])
				counted[i][j] = &lane.Segment{Header: segment.Header}
			}
		}
	}
	return counted
}
