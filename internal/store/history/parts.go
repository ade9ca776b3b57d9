package history

import (
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// partBytes is the most of a ledger's checkpoint that goes in one record. No limit
// of the log may apply to the whole, since all operators would meet it at once.
const partBytes = 16 << 20

// A checkpoint's record starts with one of these in place of Version, if it is not whole.
const (
	formPart  = 2 // some of the ledger's bytes
	formSplit = 3 // follows its parts, and has their addresses in place of those bytes
)

func hasForm(record wal.Record, form byte) bool {
	return len(record.Data) > 0 && record.Data[0] == form
}

// parts logs a ledger's checkpoint in parts, and returns the list of their addresses.
func (r *Recorder) parts(ledger []byte) (list []byte) {
	for part := range slices.Chunk(ledger, partBytes) {
		list = binary.BigEndian.AppendUint64(list, uint64(r.log.Append(wal.KindCheckpoint, []byte{formPart}, part)))
		// This keeps within the log's backlog. A failure is sticky, and the next sync reports it.
		_, _ = r.log.Sync()
	}
	return list
}

// wholeCheckpoint decodes a checkpoint's record, and joins any parts that it lists.
func wholeCheckpoint(record wal.Record, g *protocol.Genesis, read func(wal.Loc) (wal.Record, error)) (*Checkpoint, error) {
	if !hasForm(record, formSplit) {
		r := open(record)
		return readCheckpoint(r, g), r.Err()
	}
	r := protocol.NewReader(record.Data[1:])
	c := readCheckpoint(r, g)
	if r.Err() != nil {
		return nil, r.Err()
	}
	var parts [][]byte
	for list := protocol.NewReader(c.Ledger); list.Len() > 0; {
		part, err := read(wal.Loc(list.Uint64()))
		if err != nil {
			return nil, err
		}
		if part.Kind != wal.KindCheckpoint || !hasForm(part, formPart) {
			return nil, errors.New("a checkpoint lists a record that is no part of one")
		}
		parts = append(parts, part.Data[1:])
	}
	c.Ledger = slices.Concat(parts...)
	return c, nil
}
