package catchup

import (
	"testing"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Storage is an operator's, from one start to the next.
type Storage struct {
	Genesis *protocol.Genesis
	FS      disk.FS
	Log     *wal.Log
	Archive *archive.Archive
	Reports *Reports
}

// Companion brings into the property test of retention a package that imports this one.
type Companion interface {
	Start(Storage)
	Keep() (position, height uint64)
	// Maintain takes the place of the archive's.
	Maintain() error
	// Judge is given the whole history, at the end.
	Judge([]protocol.Entry, []history.Block)
}

var Mistreat = mistreat

// Overfull returns storage that is far beyond its retained size, and whose older reports lie in many bundles.
func Overfull(t *testing.T) Storage {
	w := newReportingKeepers(t, 1, 0)
	w.order(4*leastRetain, 1000, 0)
	w.replace(0, 0)
	w.stop(0)
	k := w.all[0]
	log, err := wal.Open(k.fsys, "log", wal.Options{FileBytes: keeperFile})
	check(t, err)
	feed, err := archive.Open(log, w.feed.Genesis, archive.Options{RetainBytes: leastRetain})
	check(t, err)
	feed.SetFloor(log.Mark(wal.OwnerReplica), feed.Size())
	reports, err := OpenReports(log, feed, w.feed.Genesis, func(from, to uint64) { t.Errorf("blocks %d to %d pass for damaged", from, to) })
	check(t, err)
	check(t, reports.SurveyAll())
	return Storage{w.feed.Genesis, k.fsys, log, feed, reports}
}
