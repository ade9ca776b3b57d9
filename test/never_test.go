package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// unsent returns the ID of a bundle, or of a format 1 transaction, that nobody sends.
func (n *network) unsent(t testing.TB, bundled bool, expiry protocol.Stamp) protocol.ID {
	if !bundled {
		tx, err := protocol.SignTx(n.Genesis.Network(), account, 0, expiry, nil)
		must(t, err)
		return tx.ID(n.Genesis.Network())
	}
	bundle, err := protocol.SignBundle(n.Genesis.Network(), expiry, protocol.ID{}, []protocol.UnsignedCall{{Key: account}})
	must(t, err)
	return bundle.Header().ID()
}

func (n *network) awaitNever(t testing.TB, c *client.Client, id protocol.ID) {
	_, err := c.Await(within(t), id)
	if never, ok := errors.AsType[*client.NeverError](err); !ok || never.Proof.ID != id || never.Proof.Verify(n.Genesis) != nil {
		t.Errorf("the outcome of %v is %v", id, err)
	}
}

// denies reports whether an operator gives its signed statement.
func (n *network) denies(t testing.TB, operator int, id protocol.ID) bool {
	status, body := fetch(n.Genesis.Operators[operator].ClientURL + protocol.NeverPath + "/" + id.String())
	var own protocol.NeverProof
	if status == http.StatusOK {
		must(t, json.Unmarshal([]byte(body), &own))
		must(t, own.Statements[0].Verify(n.Genesis))
	}
	return status == http.StatusOK
}

func TestOperatorsDenyWhatWasNeverOrderedAndNothingElse(t *testing.T) {
	t.Parallel()
	n := startNetworkOf(t, 5)
	c := dial(t, n.Genesis)
	stream, err := c.Stream(client.StreamConfig{})
	must(t, err)
	var outcomes []client.Outcome
	eventually(t, "a bundle is ordered", func() bool {
		outcomes, err = stream.Submit(within(t), client.Call{Key: account}, client.Call{Key: account}, client.Call{Key: account})
		return err == nil && outcomes[0].Err == nil
	})
	bundle := outcomes[0].ID
	placed, dead := []protocol.ID{bundle, bundle.Call(2)}, []protocol.ID{bundle.Call(3), n.unsent(t, true, bundle.UnitExpiry()), n.unsent(t, false, bundle.UnitExpiry())}

	// Operators are asked all along, while they restart, lose a disk and forget the IDs.
	deniesAll := func(operator int, ids ...protocol.ID) bool {
		for _, id := range placed {
			if n.denies(t, operator, id) {
				t.Fatalf("operator %d denies %v, which has a position", operator, id)
			}
		}
		return !slices.ContainsFunc(ids, func(id protocol.ID) bool { return !n.denies(t, operator, id) })
	}
	allDeny := func(ids ...protocol.ID) {
		eventually(t, "all deny what is dead", func() bool {
			all := true
			for operator := range n.Genesis.N() {
				all = deniesAll(operator, ids...) && all
			}
			return all
		})
	}
	allDeny(dead...)
	allDeny(n.unsent(t, false, bundle.UnitExpiry()+2*protocol.Second)) // so that a start restores none of them
	for operator, wiped := range []bool{false, true} {
		if n.Kill(operator); wiped {
			must(t, os.RemoveAll(n.data(operator)))
		}
		must(t, n.Start(operator))
		allDeny(dead...)
	}

	port, err := localnet.FreePorts(1)
	must(t, err)
	via := fmt.Sprint("http://127.0.0.1:", port)
	startBackground(t, n.dir, binary, "follow", "--listen", strings.TrimPrefix(via, "http://"))
	eventually(t, "the follower is ready", func() bool { status, _ := fetch(via + "/health/ready"); return status == http.StatusOK })
	for _, c := range []*client.Client{c, dial(t, n.Genesis, via)} {
		for _, id := range dead {
			n.awaitNever(t, c, id)
		}
		receipt, err := c.Await(within(t), placed[1])
		if must(t, err); receipt.Entry != outcomes[2].Entry {
			t.Errorf("the last call is at %v, not %v", receipt.Entry, outcomes[2].Entry)
		}
	}
	// Those that have run all along forget the IDs 10 s after their expiry.
	allDeny(n.unsent(t, false, bundle.UnitExpiry()+10*protocol.Second))
	allDeny(dead...)
}

// BenchmarkNever times verified proofs from their expiries, which are spread over two checkpoints.
func BenchmarkNever(b *testing.B) {
	n := startNetwork(b)
	c := dial(b, n.Genesis)
	waits := map[bool][]time.Duration{}
	for b.Loop() {
		var mu sync.Mutex
		var all sync.WaitGroup
		for i, now := 0, protocol.StampOf(time.Now()); i < 400; i++ {
			bundled := i%2 == 0
			id := n.unsent(b, bundled, now+protocol.Second+protocol.Stamp(i)*10*protocol.Millisecond)
			all.Go(func() {
				n.awaitNever(b, c, id)
				mu.Lock()
				defer mu.Unlock()
				waits[bundled] = append(waits[bundled], (protocol.StampOf(time.Now()) - id.UnitExpiry()).Duration())
			})
		}
		all.Wait()
	}
	for bundled, name := range map[bool]string{true: "bundle", false: "format1"} {
		sorted := slices.Sorted(slices.Values(waits[bundled]))
		b.ReportMetric(float64(sorted[len(sorted)/2].Milliseconds()), name+"-median-ms")
		b.ReportMetric(float64(sorted[len(sorted)-1].Milliseconds()), name+"-worst-ms")
	}
}
