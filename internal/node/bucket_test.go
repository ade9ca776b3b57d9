package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tidewater/client"
	"tidewater/internal/audit"
	"tidewater/internal/follower"
	"tidewater/internal/localnet"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

var errEnough = errors.New("enough")

func (n *network) via(address string) *client.Client {
	c, err := client.Dial(n.ctx, client.Config{Genesis: n.configs[0].Genesis, Relays: []string{"http://" + address}})
	n.must(err)
	n.Cleanup(c.Close)
	return c
}

// expectHistory requires that a node gives the feed from its start, and the first receipts on a stream and over HTTP.
func (n *network) expectHistory(c *client.Client, entries []protocol.Entry) {
	n.Helper()
	var feed []protocol.Entry
	err := c.Follow(n.ctx, 0, func(page *protocol.Proven) error {
		if feed = append(feed, page.Entries...); len(feed) >= len(entries) {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) || !slices.Equal(feed[:len(entries)], entries) {
		n.Fatalf("the feed has %d of %d entries: %v", len(feed), len(entries), err)
	}
	for _, entry := range entries[:2] {
		awaited, awaitErr := c.Await(n.ctx, entry.ID)
		found, err := c.Receipt(n.ctx, entry.ID)
		if n.must(errors.Join(awaitErr, err)); awaited.Entry != entry || found.Entry != entry {
			n.Fatalf("the receipts of %+v are %+v and %+v", entry, awaited, found)
		}
	}
}

// heldBack is a place from which only clients can read, until it is opened.
type heldBack struct {
	*buckettest.Memory
	open chan struct{}
}

func (h heldBack) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if ctx.Value(http.ServerContextKey) == nil {
		select {
		case <-h.open:
		case <-ctx.Done():
		}
	}
	return h.Memory.ReadAt(ctx, name, p, offset)
}

func TestHistoryThatEveryDiskHasPrunedComesFromABucket(t *testing.T) {
	place := new(buckettest.Memory)
	n := newNetworkWith(t, protocol.Params{MaxExpiry: 4 * protocol.Second}, func(operator int, c *Config) {
		if c.RetainBytes, c.LogFileBytes = 2<<20, 256<<10; operator == 0 {
			c.Bucket = place
		}
	})
	first := &n.configs[0]
	stream, err := n.client.Stream(client.StreamConfig{})
	n.must(err)
	var entries []protocol.Entry
	trade := func() (ordered bool) {
		outcomes, err := stream.Submit(n.ctx, slices.Repeat([]client.Call{{Key: first.Key, Payload: make([]byte, 1000)}}, 20)...)
		for i := 0; err == nil && i < len(outcomes); i++ {
			entries = append(entries, outcomes[i].Entry)
		}
		return err == nil
	}
	for operator := range n.operators {
		n.until(func() bool { return trade() && n.statusOf(operator).First > 1000 })
		n.must(n.stop(operator)) // Its memory still has those pages.
		n.start(operator)
		n.awaitReady(operator)
	}
	if history := n.firstStatus().Node.History; *history != (History{Reports: Extent{Oldest: 1, WholeFrom: 1}}) {
		t.Errorf("with all of the feed in its bucket, it says that it keeps %+v", history)
	}
	c := n.via(first.ClientListen)
	audited := func(address string) {
		url := fmt.Sprintf("http://%s/v1/reports?to=%d", address, n.statusOf(1).Height)
		n.until(func() bool { return n.getURL(url) == http.StatusOK })
		response, err := http.Get(url)
		n.must(err)
		defer http.DefaultClient.CloseIdleConnections()
		defer response.Body.Close()
		report, err := audit.Run(n.ctx, audit.Options{Genesis: first.Genesis, Reports: response.Body, Feed: c.Follow, FeedChecksBundles: true})
		if n.must(err); report.FirstHeight != 1 || report.Positions < uint64(len(entries)) || !report.Complete {
			t.Fatalf("the audit gives %+v", report)
		}
	}
	n.expectHistory(c, entries)
	audited(first.ClientListen)

	t.Log("A copy passes over what was pruned before there was a bucket.")
	n.must(n.stop(2))
	n.configs[2].Bucket = new(buckettest.Memory)
	n.start(2)
	n.awaitReady(2)
	n.until(func() bool { return n.get(2, "/v1/reports") == http.StatusGone })
	if status := n.get(2, "/v1/reports?copy=1"); status != http.StatusOK {
		t.Errorf("a copy gets status %d", status)
	}

	t.Log("A bucket that hangs holds up only its own readers.")
	place.Set(buckettest.Hung)
	n.must(n.stop(0))
	n.start(0)
	n.awaitReady(0)
	answers, asked := make(chan int, 20), place.Requests()
	for i := range cap(answers) {
		path := []string{"/v1/feed", "/v1/receipts/" + entries[0].ID.String()}[i%2]
		go func() { answers <- n.get(0, path) }()
	}
	for range 8 { // as many as there are places for exports
		go n.get(0, "/v1/reports")
	}
	n.until(func() bool { return place.Requests() >= asked+4+8 })
	n.until(trade)
	n.await(0, "/v1/receipts/"+entries[len(entries)-1].ID.String())
	n.await(0, fmt.Sprint("/v1/reports?from=", n.statusOf(0).Height))
	if n.await(0, fmt.Sprint("/v1/feed?from=", len(entries)-1)); len(answers) == cap(answers) {
		t.Error("they were answered first")
	}
	n.must(n.stop(0))
	place.Set(buckettest.None)

	t.Log("A new follower takes from the bucket what its upstream nodes have pruned.")
	n.start(0)
	port, err := localnet.FreePorts(1)
	n.must(err)
	address := fmt.Sprint("127.0.0.1:", port)
	following := n.run(func(ctx context.Context) error {
		return follower.Run(ctx, follower.Config{Genesis: first.Genesis, FS: disk.NewMemory(1), DataDir: "data", Listen: address, Bucket: place, Reports: true,
			Upstreams: []string{"http://" + n.configs[1].ClientListen}})
	})
	n.until(func() bool { return n.getURL("http://"+address+"/v1/status") == http.StatusOK }) // It may not be listening yet.
	n.expectHistory(n.via(address), entries)
	audited(address)
	n.must(following.end())

	t.Log("So does a new disk, which then needs no bucket.")
	n.must(n.stop(0))
	slow := heldBack{place, make(chan struct{})}
	first.FS, first.RetainBytes, first.Bucket = disk.NewMemory(9), 0, slow
	n.start(0)
	n.until(func() bool {
		return n.get(0, "/v1/reports?to=1") == http.StatusOK && n.get(0, "/v1/feed") == http.StatusOK
	}) // Its peers have said that they pruned both.
	if status := n.firstStatus().Node; status.LostReports > 0 || status.Lost > 0 || n.get(0, "/health/ready") == http.StatusOK {
		t.Errorf("while it waits for the bucket, it has %+v", status)
	}
	close(slow.open)
	if n.awaitReady(0); n.firstStatus().Node.LostReports > 0 {
		t.Error("it is ready before it has the reports")
	}
	n.must(n.stop(0))
	first.Bucket = nil
	n.start(0)
	n.awaitReady(0)
	n.expectHistory(c, entries)
	audited(first.ClientListen)
}
