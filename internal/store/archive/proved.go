package archive

import "tidewater/protocol"

// Proved is a fetched page that its certificate proves. That leaves out the signatures of its bundles.
type Proved struct {
	archive *Archive
	page    *protocol.Proven
	span    *protocol.Span
}

// Prove begins the Import of a page whose bodies need no hashing, such as one that BundlePage.Unpack returned.
func (a *Archive) Prove(p *protocol.Proven) (Proved, error) {
	span, err := a.verifyEntries(p)
	return Proved{a, p, span}, err
}

// VerifySignatures checks what the certificate leaves out.
func (p Proved) VerifySignatures() error { return p.archive.verifyBundles(p.page) }

// Keep stores the page. The caller must know that its signatures are good.
func (p Proved) Keep() { p.archive.keep(p.page, p.span) }
