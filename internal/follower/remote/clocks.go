package remote

import (
	"context"
	"encoding/json"
	"io"
	"strings"

	"tidewater/internal/recency"
	"tidewater/protocol"
)

// maxOwnClock is more than the JSON of an operator's own clock takes.
const maxOwnClock = 4 << 10

// Clocks returns a source for each node's own clock. The nodes must be operators.
func (n *Nodes) Clocks() (sources []recency.Source) {
	for _, node := range n.urls() {
		sources = append(sources, func(ctx context.Context, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
			var answer protocol.Clocks
			url := strings.TrimSuffix(node, "/") + protocol.ClockCall(nonce, hops)
			_, err := download(ctx, &n.brief, url, func(body io.Reader) (bool, error) {
				return true, json.NewDecoder(io.LimitReader(body, maxOwnClock)).Decode(&answer)
			})
			return answer.Clocks, err
		})
	}
	return sources
}
