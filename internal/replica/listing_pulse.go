package replica

import (
	"encoding/binary"

	"tidewater/internal/core/lane"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// pulse stands in for a segment while the lane is full or resting, or waits for a join.
// Peers would otherwise hear no quorum, and so not blame a leader that is away.
func (sg *signer) pulse() {
	if last := sg.lanes.Latest(sg.Self); last != nil {
		sg.sendSynced(Everyone, peer.Lane, encodePulse(lane.Pulse{Height: last.Height, Hash: last.Sum()}, sg.now.Clock))
	}
}

func encodePulse(p lane.Pulse, at protocol.Stamp) []byte {
	b := append(binary.BigEndian.AppendUint64([]byte{tagPulse}, p.Height), p.Hash[:]...)
	return binary.BigEndian.AppendUint64(b, uint64(at))
}
