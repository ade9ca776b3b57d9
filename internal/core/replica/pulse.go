package replica

import (
	"encoding/binary"

	"tidewater/internal/net/peer"
)

// pulse stands in for a segment while the lane is full or resting, or the node is joining.
// Peers would otherwise hear no quorum, and so not blame a leader that is away.
func (r *Replica) pulse() {
	if last := r.lanes.Latest(r.Self); last != nil {
		hash := last.Sum()
		r.sendSynced(Everyone, peer.Lane, append(binary.BigEndian.AppendUint64([]byte{tagPulse}, last.Height), hash[:]...))
	}
}
