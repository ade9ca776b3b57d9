package grant

import (
	"encoding/binary"

	"tidewater/protocol"
)

// Shelf is a store, usually on disk, for the records that a Table no longer keeps in memory.
// A table that has one is bounded only by its MaxRecords.
type Shelf interface {
	// Get returns a record, or nil if there is none. After a failed read the venue must stop, and publish nothing more.
	Get(name string) []byte
}

// Records returns the grants and revocations that are in memory, by name. Save the
// table with your cursor first, then put these on its Shelf, and then call Shelved.
func (t *Table) Records() map[string][]byte {
	records := make(map[string][]byte, t.size())
	for key, terms := range t.Grants {
		records[key.String()] = binary.BigEndian.AppendUint64(terms.Owner[:], uint64(terms.Expiry))
	}
	for name := range t.Revoked {
		records[name] = []byte{1}
	}
	return records
}

// Shelved frees the memory of the records, which must be on the Shelf by now.
func (t *Table) Shelved() { t.Grants, t.Revoked = nil, nil }

func (t *Table) terms(key protocol.PublicKey) (Terms, bool) {
	terms, known := t.Grants[key]
	if known || t.Shelf == nil {
		return terms, known
	}
	record := t.Shelf.Get(key.String())
	if record == nil {
		return Terms{}, false
	}
	r := protocol.NewReader(record)
	return Terms{protocol.PublicKey(r.Hash()), protocol.Stamp(r.Uint64())}, true
}

func (t *Table) revoked(owner, key protocol.PublicKey) bool {
	name := pair(owner, key)
	return t.Revoked[name] || t.Shelf != nil && t.Shelf.Get(name) != nil
}
