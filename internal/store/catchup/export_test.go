package catchup

import (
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
