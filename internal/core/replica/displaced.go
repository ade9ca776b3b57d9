package replica

import "time"

// rivalSilence is how long another process with this operator's key must have been
// silent before this one takes over. Otherwise the two would displace each other in turn.
const rivalSilence = 3 * time.Second

// rival is what this process knows of another that signs with its key.
type rival struct {
	height  uint64 // the highest that the own lane has been final to, beyond what was signed here
	waiting bool   // for it to stop, and then for the start-up exchange
}

// noteRival stops all signing if a final block takes more of the own lane than this
// process has signed. Another has then used the key, and has voted with it too.
func (r *Replica) noteRival() {
	height := r.lanes.Taken().Height
	if r.SharesKey || r.seat.key == nil || height <= max(r.own.writer.Height(), r.rival.height, r.leastHeight()) {
		return
	}
	if r.rival.height = height; !r.rival.waiting {
		if !r.own.rejoined || r.own.stale {
			return // a stale disk explains it, and is being dealt with
		}
		r.Logger.Error("another process has signed with this operator's key; this one signs nothing until that one stops")
	}
	r.rival.waiting, r.own.rejoined = true, false
	r.machine.Displaced(r.now.Since + rivalSilence)
}
