package bucket_test

import (
	"errors"
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// replaceDisk starts the node on an empty disk, which keeps only what comes from now on.
func (n *node) replaceDisk(p *peers) {
	n.disk = disk.NewMemory(2)
	n.reopenFrom(uint64(len(n.entries)))
	n.orderWith(p, retain/4, false)
}

func (n *node) reopenFrom(from uint64) {
	var err error
	n.disk.Kill()
	n.log, err = wal.Open(n.disk, "data", wal.Options{FileBytes: fileBytes})
	n.check(err)
	n.Bucket = bucket.New(bucket.Config{Place: n.place, Genesis: n.feed.Genesis, Log: n.log, FS: n.disk, Dir: "data"})
	n.archive, err = archive.Open(n.log, n.feed.Genesis, archive.Options{RetainBytes: retain, From: from, Keep: n.Keep})
	n.check(err)
	n.Attach(n.Context(), n.archive, nil)
}

func TestANewDiskKnowsThatThePlaceHasLostItsOldestVolume(t *testing.T) {
	for _, outcome := range []string{"mended", "accepted"} {
		t.Run(outcome, func(t *testing.T) {
			n, p := newNode(t), new(peers)
			n.orderWith(p, 3*retain, false)
			n.check(errors.Join(n.prune(), n.upload()))
			n.inspect()
			harms["lost"](n.place, n.place.Names()[0])
			from := uint64(len(n.entries))
			n.replaceDisk(p)
			_, err := n.Confirm(t.Context())
			n.check(err)
			n.reopenFrom(from) // before it has read the origin
			first := func() protocol.Code {
				n.inspect()
				_, err := n.Read(t.Context(), archive.Range{To: 1}, 1, false)
				return protocol.CodeOf(err)
			}
			if code := first(); code != protocol.CodeNotHeld || n.Status().LackingPositions == 0 {
				t.Fatalf("it says %v, with %+v", code, n.Status())
			}
			if outcome == "mended" {
				if n.mend(p); first() != 0 || n.Status().LackingPositions > 0 {
					t.Errorf("it says %v, with %+v", first(), n.Status())
				}
				return
			}
			n.check(n.disk.Remove("data/entrusted"))
			n.reopenFrom(from)
			for range 2 {
				if code := first(); code != protocol.CodePruned {
					t.Errorf("it says %v of a gap that was accepted", code)
				}
				n.replaceDisk(p)
			}
		})
	}
}

func TestANewDiskKnowsThatThePlaceHasLostItsOldestVolumeAndItsOrigin(t *testing.T) {
	first := func(originLost bool) protocol.Code {
		n, p := newNode(t), new(peers)
		n.orderWith(p, 3*retain, false)
		n.check(errors.Join(n.prune(), n.upload()))
		n.inspect()
		if harms["lost"](n.place, n.place.Names()[0]); originLost {
			harms["lost"](n.place, n.feed.Genesis.Network().String()+"/origin")
		}
		n.replaceDisk(p)
		_, err := n.Confirm(t.Context())
		n.check(err)
		n.inspect()
		_, err = n.Read(t.Context(), archive.Range{To: 1}, 1, false)
		return protocol.CodeOf(err)
	}
	for _, originLost := range []bool{false, true} {
		if code := first(originLost); code != protocol.CodeNotHeld {
			t.Errorf("with its origin lost: %t; it says %v", originLost, code)
		}
	}
}
