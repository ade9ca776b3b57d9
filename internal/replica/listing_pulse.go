package replica

import (
	"encoding/binary"

	"tidewater/internal/net/peer"
)

// pulse stands in for a segment while the lane is full or resting, or the node is joining.
// Peers would otherwise hear no quorum, and so not blame a leader that is away.
func (ls *listing) pulse() {
	if last := ls.lanes.Latest(ls.Self); last != nil {
		hash := last.Sum()
		message := append(binary.BigEndian.AppendUint64([]byte{tagPulse}, last.Height), hash[:]...)
		ls.sendSynced(Everyone, peer.Lane, binary.BigEndian.AppendUint64(message, uint64(ls.now.Clock)))
	}
}
