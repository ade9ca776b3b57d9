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

func TestAStartGetsPastAnUnreadableFileOfOneSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(0)
		if r.check(r.Log.Close()); !r.opens() {
			t.Fatal("the sound folder does not open")
		}
		const name = "data/synced"
		r.FS = feedtest.BadSector{FS: r.memory, Name: name}
		seen := fmt.Errorf("every start fails while %s cannot be read", name)
		for range 3 {
			if time.Sleep(disk.BadSectorAge); r.opens() {
				seen = nil
			}
		}
		knownbug.Always(t, seen)
	})
}

func TestSectorsThatFailTogetherCostOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.grow(4 << 20)
		r.check(r.Log.Close())
		for _, offset := range []int64{1 << 12, 3 << 20} {
			r.FS = feedtest.BadSector{FS: r.FS, Name: r.memory.Names()[0], Offset: offset}
		}
		waits := 0
		for ; !r.opens(); waits++ {
			if time.Sleep(disk.BadSectorAge); waits == 2 {
				t.Fatal("two sectors still stop the start after a wait for each")
			}
		}
		var seen error
		if waits > 1 {
			seen = fmt.Errorf("the start waited %v for each sector in turn", disk.BadSectorAge)
		}
		knownbug.Always(t, seen)
	})
}
