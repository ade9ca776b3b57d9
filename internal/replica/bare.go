package replica

import "tidewater/internal/net/peer"

// bare reports whether the quorum needs every operator that is not out. Those are out whose connections
// have ended, or whose lanes the blocks have left far behind. With no quorum, there is no pace to keep to.
func (r *Replica) bare() bool {
	out := 0
	for operator, down := range r.down[:r.Genesis.N()] {
		if down[peer.Urgent] && down[peer.Lane] || r.lanes.Watermark()-r.lanes.Frontier(operator) > maxLag {
			out++
		}
	}
	return out == max(r.Genesis.F(), 1)
}
