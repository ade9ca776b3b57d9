// Package wal is a node's one append-only log: typed, checksummed records in
// rolling files, addressed as a single run of bytes.
//
// Append only copies into memory. Sync writes and syncs all that was appended
// before it, and after a crash the log holds a prefix of the records that
// includes every synced one. A failed write or sync is sticky: the log takes
// nothing more, and the next Open sorts out what reached the disk.
//
// Open cuts a torn tail unaided. It never cuts what is known to have been
// synced. Such damage stays where it is, appending goes on after it, and Scan
// and Read report it as a *DamageError, so that the owner can treat its state
// as stale, refetch, and move its mark past the damage. So is a bad sector: see
// disk.PastBadSectors. Any other read that fails returns its error as it is.
//
// What a node fetches of the past goes into volumes, which are immutable files of the same records.
//
// The package starts no goroutine that outlives a call, and every method is safe
// for concurrent use.
package wal

import (
	"errors"
	"fmt"

	"tidewater/internal/logaddr"
)

// Loc is the address of a byte in the log.
type Loc = logaddr.Loc

// Kind says who wrote a record and what it holds. The values are on disk.
type Kind uint8

// The kinds of record.
const (
	kindMarks Kind = 1 // The log's own; Scan does not show them.

	// The replica's records.
	KindRun        Kind = 2
	KindBody       Kind = 3
	KindSegment    Kind = 4
	KindConsensus  Kind = 5
	KindFinal      Kind = 6
	KindCheckpoint Kind = 7
	KindFork       Kind = 8

	// Reports fetched from peers, and the index of all that are held.
	KindReports      Kind = 9
	KindReportsIndex Kind = 10

	// The archive's records.
	KindImported  Kind = 16
	KindPiece     Kind = 17
	KindNote      Kind = 18
	KindDirectory Kind = 19
	KindIndex     Kind = 20
	KindCatalog   Kind = 21

	// The last two records of a volume.
	KindSummary Kind = 22
	kindTrailer Kind = 23
	// The first record of a volume that went elsewhere, if it has a label.
	kindLabel Kind = 24
)

// Owner names one of the log's marks.
type Owner uint8

// The owners of marks.
const (
	OwnerReplica Owner = iota
	OwnerArchive
	OwnerReports
	owners
)

// Record is one record, as Scan and Read return it. Data is the caller's to keep.
type Record struct {
	Kind Kind
	Loc  Loc // Of Data[0], as Append returned it.
	Data []byte
}

// Limits.
const (
	// MaxRecordBytes bounds a payload. Appending a longer one fails the log.
	MaxRecordBytes = 256 << 20
	// MaxBacklogBytes bounds what is appended but not synced. Passing it fails the log.
	MaxBacklogBytes = 1 << 30
	// DefaultFileBytes is the size at which a new file starts.
	DefaultFileBytes = 128 << 20
)

// OwnerFile is the name of the file by which an operator claims a log's directory.
const OwnerFile = "owner"

// Options tune a log. The zero value works.
type Options struct {
	// FileBytes is the size at which a new file starts, and so the unit of pruning.
	FileBytes int64
	// MemoryBytes is how much of the newest log stays in memory for readers, once it is synced.
	MemoryBytes int
}

var (
	// ErrPruned means that Prune deleted the bytes asked for.
	ErrPruned = errors.New("that part of the log was pruned")
	// ErrClosed is the sticky error of a closed log.
	ErrClosed = errors.New("the log is closed")
	// ErrDamaged matches every *DamageError.
	ErrDamaged = errors.New("synced data is damaged")
)

// DamageError reports synced bytes that are missing or changed.
type DamageError struct {
	File string
	// At is the first byte that cannot be trusted.
	At Loc
	// Resume is above At. After Scan, it is where scanning can go on.
	Resume Loc
	Cause  error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("%v at log address %d (%s): %v", ErrDamaged, e.At, e.File, e.Cause)
}

// Unwrap returns ErrDamaged and the cause.
func (e *DamageError) Unwrap() []error { return []error{ErrDamaged, e.Cause} }
