package rollup

import (
	"fmt"
	"log/slog"

	"github.com/ethereum/go-ethereum/ethdb"
)

var fileKey = []byte("tidewater-file")

// usedFile is what a folder keeps of the rollup file that it last ran on, beside block 0 and the ration. A folder of 0.6.0 has none.
type usedFile struct {
	Digest      [32]byte
	KeylessFrom uint64
	// Cursor is the one that this was written with. 0.6.0 moves only its own, and takes no keyless deployments.
	Cursor uint64
}

func (c *Chain) putFile(to ethdb.KeyValueWriter, cursor uint64) error {
	return putValue(to, fileKey, usedFile{c.digest, c.keylessFrom, cursor})
}

// checkFile refuses a file that has gained a slip, or that would change what the folder has executed.
func (c *Chain) checkFile(config Config) error {
	used := getValue(c, fileKey, usedFile{Digest: c.digest, KeylessFrom: never})
	begun := used.KeylessFrom < used.Cursor
	switch {
	case config.slip != nil && used.Digest != c.digest:
		return config.slip
	case begun && used.Cursor < c.Cursor():
		return fmt.Errorf("an earlier release went on from position %d, and ignored keylessFrom: %w", used.Cursor, errDamaged)
	case begun && used.KeylessFrom != c.keylessFrom:
		return fmt.Errorf("its blocks were made with a keylessFrom of %d, so the rollup file must keep that", used.KeylessFrom)
	case !begun && c.keylessFrom < c.Cursor():
		return fmt.Errorf("it has reached position %d with no keyless deployments, so the rollup file's keylessFrom may not be earlier; if other executors use that value, replace this folder", c.Cursor())
	}
	return nil
}

func (c *Chain) recordFile(config Config) error {
	if config.slip != nil {
		slog.Warn("this chain began on a file that a new executor refuses; mend it so that it says what block 0 holds", "error", config.slip)
	}
	return c.store.check(c.putFile(c.db, c.Cursor()))
}
