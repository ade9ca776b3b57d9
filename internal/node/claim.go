package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"tidewater/internal/disk"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

// claim ties a data directory to one operator of one network, so that a mix-up
// of directories cannot make a node take another's promises for its own.
func claim(fsys disk.FS, dir string, g *protocol.Genesis, self int) error {
	name, want := filepath.Join(dir, wal.OwnerFile), fmt.Sprintf("version 1\nnetwork %s\noperator %d\n", g.Network(), self)
	got, err := disk.ReadFile(fsys, name, 1024)
	// A restored copy that lost power before it was synced has an empty file.
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(got) == 0 {
		return disk.Replace(fsys, name, func(w io.Writer) error {
			_, err := io.WriteString(w, want)
			return err
		})
	}
	if err == nil && string(got) != want {
		return fmt.Errorf("%s belongs to another operator or network: it says %q, and this node is %q", dir, got, want)
	}
	return err
}
