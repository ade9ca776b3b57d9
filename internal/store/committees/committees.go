// Package committees keeps the handovers that a node has learned in its data folder. They
// are apart from the log, which is pruned and which cannot be read without them.
package committees

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"syscall"

	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

// File is the name of the file. A network that has never changed its committee has none.
const File = "committees"

const maxBytes = 1 << 30

type file struct {
	Handovers []*protocol.Handover `json:"handovers"`
}

// Read returns a copy of g that knows the handovers in a file, if there is one. What is damaged is left
// out, since any peer can prove it again.
func Read(fsys disk.FS, name string, g *protocol.Genesis, logger *slog.Logger) (*protocol.Genesis, error) {
	known := g.Keeping(nil)
	if data, err := disk.ReadFile(fsys, name, maxBytes); err == nil {
		if err := learn(known, data); err != nil {
			logger.Error("the stored committees are damaged, and will be fetched again", "file", name, "error", err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return nil, err
	}
	return known, nil
}

// Open is Read for a data folder, and for a copy that stores each new handover before it believes it. If a write
// fails it calls failed, which should stop the node.
func Open(fsys disk.FS, dir string, g *protocol.Genesis, logger *slog.Logger, failed func(error)) (*protocol.Genesis, error) {
	known, err := Read(fsys, filepath.Join(dir, File), g, logger)
	if err != nil {
		return nil, err
	}
	var kept *protocol.Genesis
	kept = known.Keeping(func(h *protocol.Handover) error {
		err := Write(fsys, filepath.Join(dir, File), append(kept.Handovers(), h))
		if err != nil {
			failed(err)
		}
		return err
	})
	return kept, nil
}

// Complete stores the handovers that g has from elsewhere, such as its genesis file, so that the folder can be
// read wherever it is moved. The caller must hold the folder's lock. A full disk leaves it to the next start.
func Complete(fsys disk.FS, dir string, g *protocol.Genesis) error {
	if handovers := g.Handovers(); len(handovers) > 0 {
		if err := Write(fsys, filepath.Join(dir, File), handovers); !disk.IsFull(err) {
			return err
		}
	}
	return nil
}

// Write durably replaces a file that Read reads.
func Write(fsys disk.FS, name string, handovers []*protocol.Handover) error {
	return disk.Replace(fsys, name, func(w io.Writer) error { return json.NewEncoder(w).Encode(file{handovers}) })
}

func learn(g *protocol.Genesis, data []byte) error {
	var page file
	if err := json.Unmarshal(data, &page); err != nil {
		return err
	}
	return g.Learn(page.Handovers...)
}
