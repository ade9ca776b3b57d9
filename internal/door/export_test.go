package door

import "net/http"

// Routes returns what Serve serves.
func (d *Door) Routes() http.Handler { return d.routes() }

const CrowdedStreams = crowdedStreams

// Size returns how many transactions are checked together.
func (b *Batch) Size() int { return b.checks }

// Proven reports the batch's class.
func (b *Batch) Proven() bool { return b.class == proven }

// Spoilt reports whether the verifier met a forgery in a batch, which it checks.
func (d *Door) Spoilt(b *Batch) bool {
	d.check(b)
	return b.spoilt
}

// Verifies reports whether the verifier is needed for a batch, which it checks.
func (d *Door) Verifies(b *Batch) bool {
	b.waiting = nil
	d.check(b)
	return b.waiting != nil
}
