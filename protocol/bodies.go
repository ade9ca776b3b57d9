package protocol

import (
	"errors"
	"fmt"
)

// BundledCall names one call by its whole bundle and its index there.
type BundledCall struct {
	Bundle Bundle
	Index  int
}

// Bodies holds the body of each entry in a list: a format 1 transaction, or a
// call of a bundle. The calls of one bundle share its memory.
type Bodies struct {
	// Txs has an element for each entry, which is nil for a call of a bundle.
	Txs []Tx
	// Calls has an element for each entry. It may be nil if all entries are in
	// format 1.
	Calls []BundledCall
}

// AddTx adds the body of a format 1 entry.
func (b *Bodies) AddTx(tx Tx) {
	b.Txs = append(b.Txs, tx)
	if b.Calls != nil {
		b.Calls = append(b.Calls, BundledCall{})
	}
}

// AddCall adds the body of an entry that is a call of a bundle.
func (b *Bodies) AddCall(bundle Bundle, index int) {
	if b.Calls == nil {
		b.Calls = make([]BundledCall, len(b.Txs), cap(b.Txs))
	}
	b.Txs, b.Calls = append(b.Txs, nil), append(b.Calls, BundledCall{bundle, index})
}

// Extend adds all of more.
func (b *Bodies) Extend(more Bodies) {
	for i, tx := range more.Txs {
		if call := more.Call(i); call.Bundle != nil {
			b.AddCall(call.Bundle, call.Index)
		} else {
			b.AddTx(tx)
		}
	}
}

// Call returns entry i's call, which is zero in format 1.
func (b *Bodies) Call(i int) BundledCall {
	if b.Calls == nil {
		return BundledCall{}
	}
	return b.Calls[i]
}

// Unit returns the unit that holds entry i.
func (b *Bodies) Unit(i int) Unit {
	if bundle := b.Call(i).Bundle; bundle != nil {
		return Unit(bundle)
	}
	return Unit(b.Txs[i])
}

// Continues reports whether entries i-1 and i are consecutive calls in the same
// copy of a bundle. Copies matter because their signatures can differ.
func (b *Bodies) Continues(i int) bool {
	if b.Calls == nil || i == 0 {
		return false
	}
	last, next := &b.Calls[i-1], &b.Calls[i]
	return next.Index == last.Index+1 && len(next.Bundle) > 0 && len(next.Bundle) == len(last.Bundle) && &next.Bundle[0] == &last.Bundle[0]
}

// Slice returns the bodies of entries [low, high), without copying. Its Calls is nil if none is in a bundle.
func (b *Bodies) Slice(low, high int) Bodies {
	part := Bodies{Txs: b.Txs[low:high:high]}
	for i := low; i < high && b.Calls != nil && part.Calls == nil; i++ {
		if b.Calls[i].Bundle != nil {
			part.Calls = b.Calls[low:high:high]
		}
	}
	return part
}

// Size returns the bytes of the units, counting each once.
func (b *Bodies) Size() (size int) {
	for i := range b.Txs {
		if !b.Continues(i) {
			size += len(b.Unit(i))
		}
	}
	return size
}

// Name validates the bodies, and calls visit with each entry's ID and Ref in
// order. It hashes each unit once, and checks no signature. If a body is
// invalid or visit fails, Name returns that entry's index with the error.
func (b *Bodies) Name(network Hash, visit func(i int, id ID, ref Ref) error) (failed int, err error) {
	return b.name(network, false, visit)
}

// NameByHeaders is Name for a caller that keeps only the names. It does not
// hash a bundle's calls, so they may not be the ones that its header names.
func (b *Bodies) NameByHeaders(network Hash, visit func(i int, id ID, ref Ref) error) (failed int, err error) {
	return b.name(network, true, visit)
}

// Bodies returns p's Txs and Calls.
func (p *Proven) Bodies() *Bodies { return &Bodies{p.Txs, p.Calls} }

var errOtherBody = errors.New("it is not the one that its entry names")

// VerifyBodies checks that each body matches its entry's ID and Ref. A Ref
// covers the signature of a format 1 transaction, but not the signatures of a
// bundle: see VerifyBundles.
func (p *Proven) VerifyBodies(network Hash) error {
	if len(p.Txs) != len(p.Entries) || p.Calls != nil && len(p.Calls) != len(p.Entries) {
		return fmt.Errorf("%d transactions for %d entries", len(p.Txs), len(p.Entries))
	}
	failed, err := p.Bodies().Name(network, func(i int, id ID, ref Ref) error {
		if id != p.Entries[i].ID || ref != p.Entries[i].Ref {
			return errOtherBody
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("transaction at position %d: %w", p.Entries[failed].Position, err)
	}
	return nil
}

// VerifyBundles checks the signatures of p's bundles. Call it after
// VerifyBodies and before storing p. A bad signature is the fault of the node
// that sent p, and another node may have a good copy. verifier must be empty,
// and is left empty.
func (p *Proven) VerifyBundles(verifier *TxVerifier) error {
	p.AddBundles(verifier)
	for _, valid := range verifier.Verify() {
		if !valid {
			return Errorf(CodeBadSignature, "the source of the page at position %d gave a badly signed copy of a bundle", p.Start())
		}
	}
	return nil
}

// AddBundles puts each of p's bundles in a batch, and counts them. Like VerifyBundles it must follow VerifyBodies.
func (p *Proven) AddBundles(verifier *TxVerifier) (count int) {
	for i, call := range p.Calls {
		if call.Bundle != nil && !p.Bodies().Continues(i) {
			verifier.AddBundle(call.Bundle, ID(p.Entries[i].Ref))
			count++
		}
	}
	return count
}
