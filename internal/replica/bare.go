package replica

import "tidewater/internal/net/peer"

// bare reports whether f operators are out: their connections have ended, or blocks have left their lanes far behind.
func (r *Replica) bare() bool {
	out := 0
	for operator, down := range r.down[:r.Genesis.N()] {
		if down[peer.Urgent] && down[peer.Lane] || r.lanes.Watermark()-r.lanes.Frontier(operator) > maxLag {
			out++
		}
	}
	return out >= max(r.Genesis.F(), 1)
}
