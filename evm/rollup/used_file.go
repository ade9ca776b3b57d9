package rollup

import (
	"fmt"
	"log/slog"
)

var fileKey = []byte("tidewater-file")

// usedFile is what a folder keeps of the rollup file that it last ran on, beside block 0 and the ration. A folder of 0.6.0 has none.
type usedFile struct {
	Digest      [32]byte
	KeylessFrom uint64
}

func (c Config) asUsed() usedFile { return usedFile{c.digest, c.position(c.KeylessFrom)} }

// checkFile refuses a file that has gained a slip, or that would change what the folder has executed.
func (c *Chain) checkFile(config Config) error {
	used, next := getValue(c, fileKey, usedFile{Digest: config.digest, KeylessFrom: never}), config.asUsed()
	switch {
	case config.slip != nil && used.Digest != next.Digest:
		return config.slip
	case used.KeylessFrom == next.KeylessFrom:
	case used.KeylessFrom < c.Cursor():
		return fmt.Errorf("its blocks were made with a keylessFrom of %d, so the rollup file must keep that", used.KeylessFrom)
	case next.KeylessFrom < c.Cursor():
		return fmt.Errorf("it has reached position %d, so the rollup file's keylessFrom may not be earlier", c.Cursor())
	}
	return nil
}

func (c *Chain) recordFile(config Config) error {
	if config.slip != nil {
		slog.Warn("this chain began on a file that a new executor refuses; mend it so that it says what block 0 holds", "error", config.slip)
	}
	return c.store.check(putValue(c.db, fileKey, config.asUsed()))
}
