package node

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"tidewater/client"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// unsent returns the ID of a transaction that expires so long from now.
func (n *network) unsent(life protocol.Stamp) protocol.ID {
	network := n.configs[0].Genesis.Network()
	tx, err := protocol.SignTx(network, n.configs[0].Key, 0, n.client.Now()+life, nil)
	n.must(err)
	return tx.ID(network)
}

func TestAClientWhoseOnlyRelayIsAnOperatorGetsAProof(t *testing.T) {
	n := newNetwork(t)
	_, err := n.via(n.configs[0].ClientListen).Await(n.ctx, n.unsent(0))
	if never, ok := errors.AsType[*client.NeverError](err); !ok || never.Proof.Verify(n.configs[0].Genesis) != nil {
		t.Errorf("the outcome is %v", err)
	}
}

func TestABusyClientWhoseOnlyRelayIsAnOperatorGetsEveryProof(t *testing.T) {
	n := newNetwork(t)
	ids := slices.Repeat([]protocol.ID{n.unsent(0)}, 600)
	for i := range ids {
		ids[i][10], ids[i][11] = byte(i), byte(i>>8)
	}
	ended := make(chan error, len(ids))
	_, err := n.via(n.configs[0].ClientListen).Watch(ids, func(outcomes []client.Outcome) {
		for _, outcome := range outcomes {
			ended <- outcome.Err
		}
	})
	n.must(err)
	for i := range ids {
		if err := <-ended; !errors.Is(err, client.ErrNever) {
			t.Fatalf("after %d proofs, an outcome is %v", i, err)
		}
	}
}

func TestAPrunedOperatorDeniesWhatExpiredBeforeItsStart(t *testing.T) {
	n, pruned, kept := prunedNetwork(t)
	n.must(n.stop(0))
	n.start(0)
	n.await(0, protocol.NeverPath+"/"+kept.String())
	if status := n.get(0, protocol.NeverPath+"/"+pruned.String()); status == http.StatusOK {
		t.Error("it denies an ID that may be in what it has pruned")
	}
}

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
	n, pruned, kept := prunedNetwork(t)
	n.must(n.stop(0))
	n.configs[0].FS = disk.NewMemory(9)
	n.start(0)
	n.awaitReady(0)
	if status := n.get(0, protocol.NeverPath+"/"+kept.String()); status != http.StatusOK {
		t.Errorf("it answers %d", status)
	}
	if status := n.get(0, protocol.NeverPath+"/"+pruned.String()); status == http.StatusOK {
		t.Error("it denies an ID that may be in what it has left out")
	}
}
