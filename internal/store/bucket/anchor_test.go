package bucket_test

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/committeetest"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// retire gives every seat a new key at the end of the node's feed.
func (n *node) retire() {
	committeetest.Rotate(n, n.feed.Genesis, n.feed.Keys, n.archive.Head().Result)
}

func TestABucketGivesTheHistoryOfRetiredKeys(t *testing.T) {
	n := newNode(t)
	n.order(4 * retain)
	n.check(errors.Join(n.upload(), n.prune()))
	n.retire()
	n.hasAll()
}

func TestABucketGivesNoPageThatRetiredKeysForged(t *testing.T) {
	for name, read := range map[string]func(n, forger *node){
		"by position": func(n, _ *node) {
			if page, err := n.Read(n.Context(), archive.Range{To: 5}, 1<<20, true); err == nil {
				n.Errorf("it gives %v", page.Entries[0])
			}
		},
		"by ID": func(n, forger *node) {
			if _, err := n.Lookup(n.Context(), forger.entries[0].ID); err == nil {
				n.Error("it finds a forged call")
			}
		},
		"to a follower": func(n, _ *node) {
			_ = n.Follow(n.Context(), 0, func(*protocol.Proven) error { n.Error("it gives a page"); return errors.ErrUnsupported })
		},
		"in a refill": func(n, _ *node) {
			missing := n.archive.Missing()
			if _ = n.Refill(n.Context(), nil); !slices.Equal(missing, n.archive.Missing()) {
				n.Errorf("it lacked %v, and now %v", missing, n.archive.Missing())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			forger, n := newNode(t), newNode(t)
			forger.feed = feedtest.New(5, 2)
			forger.feed.PayloadBytes = 500
			forger.order(2 * retain)
			forger.check(forger.upload())

			// The reader has the true history from where the forgery ends, and so the way to the seam.
			n.open(forger.place, disk.NewMemory(1), "data", fileBytes, 0)
			for range 2 * len(forger.entries) / 20 {
				if b := n.feed.Next(20); int(b.Span.Start()) >= len(forger.entries)/2 {
					n.check(n.archive.ImportVerified(b.Proven()))
				}
			}
			n.retire()
			if read(n, forger); n.Status().Falsehoods == 0 {
				t.Errorf("no volume was found false: %+v", n.Status())
			}
		})
	}
}
