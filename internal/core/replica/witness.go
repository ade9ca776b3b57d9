package replica

import "tidewater/internal/core/lane"

// Witness keeps a recent header of the own lane apart from the log. So an empty or old disk
// is found out although no peer remembers more, as when all operators have one.
type Witness interface {
	// Last returns the header that was kept when the process began, or nil. It is not trusted.
	Last() []byte
	// Keep is given each header that follows the network's first certificate, once the log holds
	// it durably. It is called as Env.Synced calls, must not block, and may pass over some.
	Keep(header []byte)
}

// askWitness heeds a retired key's header too, since the new key may have signed before the next was kept.
func (r *Replica) askWitness() {
	if r.Witness != nil && (host{r}).forgot(r.Witness.Last(), 0) {
		r.machine.MarkStale()
		r.machine.MarkHasRun()
	}
}

func (r *Replica) tellWitness(h lane.Header) {
	if r.Witness != nil && r.machine.Status().Certified.Height > 0 {
		r.Env.Synced(func() { r.Witness.Keep(h.Append(nil)) })
	}
}
