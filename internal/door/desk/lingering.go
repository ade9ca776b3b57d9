package desk

import (
	"bytes"
	"slices"

	"tidewater/protocol"
)

// Lingering is what the ledger held as pending at Time though it had expired. Nothing else that
// expired before Time can take a position, unless the archive has it already.
type Lingering struct {
	Time protocol.Stamp
	// Names gives the IDs of those whose bodies the node holds, and the references of the rest, both sorted.
	// It is nil while Time is zero, and at a follower.
	Names func() ([]protocol.ID, []protocol.Ref)
}

// An ID and its references begin with the same expiry, of this many bytes.
const expiryBytes = 6

// hashStart is how a reference goes on after its expiry, or zero if the client gave only an ID.
// It is short so that a lookup stays small. A clash only makes the node say that it cannot know.
type hashStart [4]byte

func hashStartOf(ref *protocol.Ref) hashStart { return hashStart(ref[expiryBytes:]) }

// mayHold reports whether id may yet take a position. An ID alone may belong to any bodiless reference of its expiry.
func (l *Lingering) mayHold(id protocol.ID, start hashStart) bool {
	if id.Expiry() >= l.Time {
		return true
	}
	prefix := slices.Clone(id[:expiryBytes])
	if start != (hashStart{}) {
		prefix = append(prefix, start[:]...)
	}
	ids, bodiless := l.Names()
	_, known := slices.BinarySearchFunc(ids, id, func(a, b protocol.ID) int { return bytes.Compare(a[:], b[:]) })
	_, unknown := slices.BinarySearchFunc(bodiless, prefix, func(ref protocol.Ref, prefix []byte) int { return bytes.Compare(ref[:len(prefix)], prefix) })
	return known || unknown
}
