package node

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tidewater/client"
	"tidewater/internal/knownbug"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// prunedNetwork returns a network whose first operator has pruned, and two IDs that were never
// sent. One expired in the time that it has pruned, and one in the time that it keeps.
func prunedNetwork(t *testing.T) (n *network, pruned, kept protocol.ID) {
	n = newNetworkWith(t, protocol.Params{MaxExpiry: 4 * protocol.Second}, func(_ int, c *Config) { c.RetainBytes, c.LogFileBytes = 2<<20, 256<<10 })
	pruned = n.unsent(0)
	stream, err := n.client.Stream(client.StreamConfig{})
	n.must(err)
	n.until(func() bool {
		_, err := stream.Submit(n.ctx, slices.Repeat([]client.Call{{Key: n.configs[0].Key, Payload: make([]byte, 1000)}}, 40)...)
		return err == nil && n.statusOf(0).First > 0
	})
	kept = n.unsent(5 * protocol.Second)
	n.until(func() bool { return n.statusOf(0).Time > kept.Expiry()+4*protocol.Second })
	return n, pruned, kept
}

func TestANewDiskDeniesWhatExpiredWithinItsRetention(t *testing.T) {
	t.Parallel()
	n, _, kept := prunedNetwork(t)
	n.must(n.stop(0))
	n.configs[0].FS = disk.NewMemory(9)
	n.start(0)
	n.awaitReady(0)
	var seen error
	if status := n.get(0, protocol.NeverPath+"/"+kept.String()); status != http.StatusOK {
		seen = fmt.Errorf("it answers %d", status)
	}
	knownbug.Always(t, seen)
}
