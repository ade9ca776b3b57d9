package rollup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"tidewater/internal/store/disk"
)

const (
	markName     = "shown.json"
	markVersion  = 1
	maxMarkBytes = 1024
)

// mark names the last block that the executor may have shown. It is a file beside the database, because
// Pebble takes damage in its log or manifest for a torn write, and opens with what came before.
type mark struct {
	Version int         `json:"version"`
	Number  uint64      `json:"number"`
	Hash    common.Hash `json:"hash"`
}

// readMark returns nil for a new folder, or one from a release that wrote no mark.
func (f folder) readMark() (*mark, error) {
	text, err := disk.ReadFile(f.files, filepath.Join(f.dir, markName), maxMarkBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	m := new(mark)
	if err := json.Unmarshal(text, m); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", markName, err, errDamaged)
	}
	if m.Version != markVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads only %d", markName, m.Version, markVersion)
	}
	return m, nil
}

func (f folder) writeMark(head *types.Header) error {
	return disk.Replace(f.files, filepath.Join(f.dir, markName), func(w io.Writer) error {
		return json.NewEncoder(w).Encode(mark{markVersion, head.Number.Uint64(), head.Hash()})
	})
}
