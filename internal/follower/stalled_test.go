package follower

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// startWithHoles starts a network whose doors serve only what is put into the archive that it returns.
func startWithHoles(t *testing.T, options archive.Options) (*doortest.Sequencer, *archive.Archive) {
	var holed *archive.Archive
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		if holed == nil {
			log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
			if err == nil {
				holed, err = archive.Open(log, c.Genesis, options)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		c.Archive = holed
	})
	return network, holed
}

// offerBlock seals a block that the doors serve, and returns its first position.
func offerBlock(t *testing.T, network *doortest.Sequencer, holed *archive.Archive) uint64 {
	from := network.Archive.Size()
	seal(network, 2)
	page, err := network.Archive.Feed(from)
	if err = errors.Join(err, holed.ImportVerified(page)); err != nil {
		t.Fatal(err)
	}
	return from
}

func TestItGoesOnPastADamagedVolumeOfItsBucket(t *testing.T) {
	const pruned = 40
	network, holed := startWithHoles(t, archive.Options{From: pruned})
	for range pruned {
		seal(network, 1)
	}
	place := uploaded(t, network)
	name := place.Names()[0]
	place.Store(name, place.Get(name)[:500])
	f := start(t, Config{Genesis: network.Genesis, Bucket: place})
	for _, position := range []uint64{pruned / 2, pruned} {
		doortest.Eventually(t, fmt.Sprint("it serves position ", position), func() bool {
			offerBlock(t, network, holed)
			time.Sleep(judgeInterval)
			return f.call(t, http.MethodGet, fmt.Sprint("/v1/positions/", position), "") == 0
		})
	}
}

func TestItGoesOnPastAPositionThatUpstreamLacksWithoutHavingPrunedIt(t *testing.T) {
	network, holed := startWithHoles(t, archive.Options{})
	offer := func() uint64 { return offerBlock(t, network, holed) }
	seal(network, 2)
	island := offer()
	seal(network, 40)
	afterGaps := offer()
	f := start(t, Config{Genesis: network.Genesis, stallPatience: time.Second})
	f.awaitReady(t)
	last := offer()
	doortest.Eventually(t, "it serves a new position", func() bool { // On busy cores it may pass over more.
		offer()
		time.Sleep(judgeInterval)
		code := f.call(t, http.MethodGet, fmt.Sprint("/v1/positions/", last), "")
		if code == protocol.CodeNotHeld {
			last = offer()
		}
		return code == 0
	})
	if code := f.call(t, http.MethodGet, "/v1/positions/0", ""); code != protocol.CodeNotHeld {
		t.Errorf("of the gap it says %v", code)
	}
	for _, path := range []string{fmt.Sprint("/v1/positions/", island), fmt.Sprint("/v1/positions/", afterGaps), "/health/ready"} {
		doortest.Eventually(t, "it serves "+path, func() bool {
			offer() // An upstream node is ready only while its feed grows.
			time.Sleep(judgeInterval)
			return f.call(t, http.MethodGet, path, "") == 0
		})
	}
	if code := f.call(t, http.MethodGet, fmt.Sprint("/v1/positions/", afterGaps-1), ""); code != protocol.CodeNotHeld {
		t.Errorf("of the second gap it says %v", code)
	}
}
