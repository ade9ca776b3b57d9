package follower

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/bucket/buckettest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// uploaded returns a place that has the network's feed, but for its last position.
func uploaded(t *testing.T, network *doortest.Sequencer) *buckettest.Memory {
	place, memory := new(buckettest.Memory), disk.NewMemory(1)
	log, err := wal.Open(memory, "data", wal.Options{FileBytes: 4 << 10})
	if err != nil {
		t.Fatal(err)
	}
	b := bucket.New(bucket.Config{Place: place, Genesis: network.Genesis, Log: log, FS: memory, Dir: "data"})
	b.Attach(t.Context(), network.Archive, nil)
	for more := true; more; {
		more, err = b.Upload(t.Context())
	}
	if err := errors.Join(err, log.Close()); err != nil {
		t.Fatal(err)
	}
	return place
}

func TestEveryLookupTriesTheBucketAndThenUpstream(t *testing.T) {
	var old protocol.ID
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		c.Delivers = func(id protocol.ID) bool { return id != old }
	})
	expiry := network.State().Clock - 15*protocol.Second
	tx := network.SignUntil(0, 8, expiry)
	old = network.ID(tx)
	network.Seal(tx)
	seal(network, 20)
	place := uploaded(t, network)
	network.KeepSealing()
	f := start(t, Config{Genesis: network.Genesis, From: 20, Bucket: place})
	f.awaitReady(t)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if receipt, err := f.client.Await(ctx, old); err != nil || receipt.Entry.Position != 0 {
		t.Fatalf("a wait gives %v, %v", receipt, err)
	}
	if receipt, err := f.client.Submit(ctx, tx); err != nil || receipt.Entry.Position != 0 {
		t.Errorf("a resend gives %v, %v", receipt, err)
	}
	if code := f.settled(t, http.MethodGet, "/v1/never/"+old.String(), ""); code != protocol.CodeNotFound {
		t.Errorf("of a statement it says %v", code)
	}
	_, err := f.client.Await(ctx, network.ID(network.SignUntil(1, 8, expiry)))
	if _, ok := errors.AsType[*client.NeverError](err); !ok {
		t.Errorf("what the bucket lacks ends with %v", err)
	}
}
