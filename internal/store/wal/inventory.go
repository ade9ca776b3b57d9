package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"tidewater/internal/store/disk"
)

const (
	// inventoryName is a file that says what the others ought to hold. It is apart from them, so that it outlasts any.
	inventoryName     = "inventory"
	maxInventoryBytes = 1 << 20
)

// Inventory returns what RecordInventory last stored, or nil.
func (l *Log) Inventory() ([]byte, error) {
	name := filepath.Join(l.dir, inventoryName)
	data, err := disk.ReadFile(l.fsys, name, maxInventoryBytes)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && len(data) == 0: // A restored copy may have lost power before it was synced.
		return nil, nil
	case errors.Is(err, disk.ErrTooLong), err == nil && (len(data) < 4 || !endsInChecksum(data)):
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, name, errChecksum)
	case err != nil:
		return nil, err
	}
	return data[:len(data)-4], nil
}

// RecordInventory reports whether it has made data durable. A full disk is no error, and nor is a log that
// has failed, which may no longer own its folder. Calls must not overlap.
func (l *Log) RecordInventory(data []byte) (recorded bool, err error) {
	if l.Err() == nil {
		err = disk.Replace(l.fsys, filepath.Join(l.dir, inventoryName), func(w io.Writer) error {
			_, err := w.Write(appendChecksum(data))
			return err
		})
		recorded = err == nil
	}
	return recorded, unlessFull(err)
}
