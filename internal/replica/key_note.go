package replica

// KeyNote keeps a recent header of the own lane outside the log. It exposes an
// empty or old disk even if no peer remembers more, as when all operators'
// disks are old.
type KeyNote interface {
	// Last returns the header that was kept when the process began, or nil. It is not trusted.
	Last() []byte
	// Keep is given each header that follows the network's first certificate, once the log holds
	// it durably. It is called as Env.Synced calls, must not block, and may pass over some.
	Keep(header []byte)
	// NeverRan reports whether the key was known, when the process began, never to have signed in a node.
	NeverRan() bool
	// MarkRun durably ends that. It is called as Env.Synced calls, before anything signed leaves.
	MarkRun() error
}

// askKeyNote heeds a retired key's header too, since the new key may have signed before the next was kept.
func (r *Replica) askKeyNote() {
	if r.KeyNote == nil {
		return
	}
	if !r.KeyNote.NeverRan() {
		r.machine.MarkKeyHasRun()
	}
	if r.listing.forgot(r.KeyNote.Last(), 0) {
		r.machine.MarkStale()
		r.machine.MarkHasRun()
	}
}

// markKeyRun waits for the log to hold the end of the start-up exchange. So whenever a first start
// crashes, either the key is still new or the disk is no longer blank, and it can go on.
func (r *Replica) markKeyRun() {
	if r.KeyNote != nil && r.KeyNote.NeverRan() {
		r.Env.Synced(func() { r.failOn(r.KeyNote.MarkRun()) })
	}
}
