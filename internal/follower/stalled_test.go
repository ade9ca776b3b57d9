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

func TestItGoesOnPastAPositionThatUpstreamLacksWithoutHavingPrunedIt(t *testing.T) {
	var holed *archive.Archive
	network := doortest.Start(t, func(_ *door.Config, c *desk.Config) {
		if holed == nil {
			log, err := wal.Open(disk.NewMemory(1), "data", wal.Options{})
			if err == nil {
				holed, err = archive.Open(log, c.Genesis, archive.Options{})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		c.Archive = holed
	})
	offer := func() uint64 {
		from := network.Archive.Size()
		seal(network, 2)
		page, err := network.Archive.Feed(from)
		if err = errors.Join(err, holed.ImportVerified(page)); err != nil {
			t.Fatal(err)
		}
		return from
	}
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
