package pool

import (
	"slices"

	"tidewater/protocol"
)

// A bundle's reference is its ID, and its stub is its header. Neither binds its signatures, so a verdict of Invalid would
// let one bad copy kill the bundle. Instead no body gets into an Item unverified, and a Tx that has one is Valid.

// HeaderItem returns the item of a bundle's stub, which must be validated.
func HeaderItem(header *protocol.BundleHeader) Item {
	id := header.ID()
	return Item{ID: id, Ref: protocol.Ref(id), stub: &stub{bytes: *header}}
}

// VerifiedBundle returns the item of a bundle that the caller has validated, and whose signatures it has verified.
func VerifiedBundle(bundle protocol.Bundle) Item {
	id := bundle.Header().ID()
	return Item{Body: protocol.Unit(bundle), ID: id, Ref: protocol.Ref(id)}
}

// IsBundle reports whether t is known to be a bundle. The format bit alone does
// not say so, since a liar can set it in a format 1 stub or a bare reference.
func (t *Tx) IsBundle() bool { return protocol.ID(t.Ref).InBundle() && t.ID == protocol.ID(t.Ref) }

// Header returns a bundle's stub, or nil if t is not one. Like Signature, it is safe from any goroutine.
func (t *Tx) Header() *protocol.BundleHeader {
	switch {
	case !t.IsBundle():
		return nil
	case t.stub != nil:
		return &t.stub.bytes
	}
	return protocol.Bundle(t.Body).Header() // which loads nothing, unlike Unit.Bundle
}

// Calls returns how many positions t takes.
func (t *Tx) Calls() int {
	if header := t.Header(); header != nil {
		return header.CallCount()
	}
	return 1
}

// After returns the ID of the bundle that t comes after, if it names one.
func (t *Tx) After() (after protocol.ID, linked bool) {
	if header := t.Header(); header != nil {
		return header.After()
	}
	return protocol.ID{}, false
}

// Expiry returns t's expiry. In format 1, the format bit puts it thousands of years too far ahead.
func (t *Tx) Expiry() protocol.Stamp {
	if t.IsBundle() {
		return t.ID.UnitExpiry()
	}
	return t.Ref.Expiry()
}

// readHeader returns a valid header in r's own bytes, or nil.
func readHeader(r *protocol.Reader, g *protocol.Genesis) *protocol.BundleHeader {
	b := r.Bytes(protocol.BundleHeaderSize)
	if b == nil {
		return nil
	}
	header := (*protocol.BundleHeader)(b)
	if err := header.Validate(g.Network()); err != nil {
		r.Fail(err)
		return nil
	}
	return header
}

// readBundle drafts a bundle's stub, and keeps its body apart.
func readBundle(r *protocol.Reader, g *protocol.Genesis) Mention {
	bundle := r.Bundle()
	if err := g.ValidateBundle(bundle); err != nil {
		r.Fail(err)
		return Mention{}
	}
	draft := Draft(HeaderItem(bundle.Header()))
	draft.Txs[0].stub.unverified = slices.Clone(bundle) // it outlives its message
	return Mention{draft.Name(), draft}
}

// ReadLoggedBundle reads a bundle from this node's own log, which has only those whose signatures it has verified.
func ReadLoggedBundle(r *protocol.Reader, g *protocol.Genesis) Item {
	bundle := r.Bundle()
	if err := g.ValidateBundle(bundle); err != nil {
		r.Fail(err)
		return Item{}
	}
	return VerifiedBundle(bundle)
}

// unverified returns the body that came with a draft of a bundle, or nil.
func (t *Tx) unverified() protocol.Bundle {
	if t.stub == nil {
		return nil
	}
	return t.stub.unverified
}

func (t *Tx) dropUnverified() {
	if t.unverified() != nil {
		t.stub.unverified = nil
	}
}

// takeBody gives a draft of a bundle a body whose signatures are verified.
func (r *Run) takeBody(body protocol.Unit) {
	r.Txs[0].Body = body
	r.Txs[0].dropUnverified()
	r.Txs[0].Check.Settle(Valid)
}

// guessBody returns the pool's body of a bundle, or nil. It is safe from any goroutine, since a bundle gets its verdict after its body.
func (p *Pool) guessBody(draft *Run) protocol.Unit {
	var known [1]*Run
	p.Guess([]Key{draft.Key()}, known[:])
	if run := known[0]; run != nil && run.Digest == draft.Digest && run.Txs[0].Check.Verdict() == Valid {
		return run.Txs[0].Body
	}
	return nil
}
