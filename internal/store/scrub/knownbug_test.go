package scrub

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
)

func TestSectorsOfSeveralFilesCostOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(1 << 16)
		r.check(r.Log.Close())
		r.FS = feedtest.BadSector{FS: r.FS, Name: r.memory.Names()[0], Offset: 1 << 12}
		marker := &feedtest.BadSector{FS: r.FS, Name: "data/synced"}
		if r.FS = marker; r.opens() {
			t.Fatal("it starts with no wait")
		}
		time.Sleep(disk.BadSectorAge)
		r.opens()
		marker.Name = "" // That start has replaced the file.
		var seen error
		if r.waitsToOpen() > 0 {
			seen = fmt.Errorf("the start waited %v for each file in turn", disk.BadSectorAge)
		}
		knownbug.Always(t, seen)
	})
}
