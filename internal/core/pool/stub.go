package pool

import (
	"slices"

	"tidewater/protocol"
)

// A format 1 stub is its ID and its signature, of which its reference is the hash. So a lane
// that signs a reference has signed which ID it lists, and can prove that without the body.
// A reference with no stub is bare. Only the segments of earlier releases may have those.

// StubSize is the size of a format 1 stub's binary form.
const StubSize = len(protocol.ID{}) + len(protocol.Signature{})

type stub struct {
	// unverified is the body that a peer sent with a draft of a bundle, until Checker.TakeBundles.
	unverified protocol.Bundle
	// bytes has a bundle's header, or a format 1 signature at its start.
	bytes protocol.BundleHeader
}

func signatureStub(signature protocol.Signature) *stub {
	s := new(stub)
	copy(s.bytes[:], signature[:])
	return s
}

// Stub returns the item that has only an ID and a signature.
func Stub(id protocol.ID, signature protocol.Signature) Item {
	return Item{ID: id, Ref: id.Ref(&signature), stub: signatureStub(signature)}
}

// Bare reports whether only t's reference is known.
func (t *Tx) Bare() bool { return t.stub == nil && t.Body == nil }

// Signature returns that of a format 1 transaction which is not bare. It does not read a body that may
// be on its way, so any goroutine may call it.
func (t *Tx) Signature() protocol.Signature {
	if t.stub != nil {
		return protocol.Signature(t.stub.bytes[:])
	}
	return protocol.Tx(t.Body).Signature()
}

// AppendStub appends the stub of a transaction which is not bare.
func (t *Tx) AppendStub(b []byte) []byte {
	if header := t.Header(); header != nil {
		return append(b, header[:]...)
	}
	signature := t.Signature()
	return append(append(b, t.ID[:]...), signature[:]...)
}

// Stub returns all that is known of t but its body.
func (t *Tx) Stub() Item {
	if t.Bare() {
		return Item{Ref: t.Ref}
	}
	return Item{ID: t.ID, Ref: t.Ref, stub: t.copyStub()}
}

func (t *Tx) copyStub() *stub {
	if header := t.Header(); header != nil {
		return &stub{bytes: *header}
	}
	return signatureStub(t.Signature())
}

// StubBytes returns the size of r's stubs.
func (r *Run) StubBytes() int {
	if r.IsBundle() {
		return protocol.BundleHeaderSize
	}
	return len(r.Txs) * StubSize
}

// Strip takes the bodies from a draft.
func (r *Run) Strip() {
	for _, tx := range r.Txs {
		if tx.Body != nil {
			tx.stub, tx.Body = tx.copyStub(), nil
		}
	}
}

// ReadStubs reads a mention in the Stubs or BundleStub form, after its tag. It returns the run's name and the
// stubs as they are, or nil if they are bad. Most are of runs that the pool has, and so need no draft.
func ReadStubs(r *protocol.Reader, g *protocol.Genesis, count int, form Form) (Name, []byte) {
	var digest protocol.Hash
	var stubs []byte
	if form == BundleStub {
		if header := readHeader(r, g); header != nil {
			digest, stubs = protocol.Hash(header.ID()), header[:]
		}
	} else if stubs = r.Bytes(count * StubSize); stubs != nil {
		refs := make([]byte, 0, 1024)
		for stub := range slices.Chunk(stubs, StubSize) {
			ref := protocol.ID(stub).Ref((*protocol.Signature)(stub[len(protocol.ID{}):]))
			refs = append(refs, ref[:]...)
		}
		digest = digestOfRefs(refs)
	}
	return Name{keyOf(count, &digest), digest}, stubs
}

// DraftOfStubs returns a draft of the run whose stubs ReadStubs has returned.
func DraftOfStubs(stubs []byte) *Run {
	if len(stubs) == protocol.BundleHeaderSize {
		return Draft(HeaderItem((*protocol.BundleHeader)(stubs)))
	}
	return ReadAfterTag(protocol.NewReader(stubs), nil, len(stubs)/StubSize, Stubs).Draft
}

// No number of format 1 stubs is as long as a header.
const _ = uint(protocol.BundleHeaderSize%StubSize - 1)

// BodyLike makes t's body from another of its ID, which differs only in its signature.
func (t *Tx) BodyLike(other protocol.Unit) protocol.Unit {
	signature := t.Signature()
	return slices.Concat(other[:len(other)-len(signature)], signature[:])
}

// Share replaces each of the copies of one ID with the pool's Tx. If any has a
// body, Share gives bodies to all, and returns true.
func (p *Pool) Share(copies []*Tx) bool {
	var body protocol.Unit
	for i, tx := range copies {
		if copies[i] = p.Best(tx); copies[i].Body != nil {
			body = copies[i].Body
		}
	}
	for _, tx := range copies {
		if body != nil && tx.Body == nil {
			p.merge(tx, &Tx{ID: tx.ID, Body: tx.BodyLike(body)})
		}
	}
	return body != nil
}

// Identify marks a bare run as no longer bare, if all its transactions now have
// stubs. The run must then be logged again.
func (p *Pool) Identify(r *Run) {
	if r.Bare && !slices.ContainsFunc(r.Txs, (*Tx).Bare) {
		r.SetRecord(r.Loc(), 0)
		r.setBare(false)
		p.learn(r.Key())
	}
}
