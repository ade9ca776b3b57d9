package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestPunchSparesAFileThatHasAnotherName(t *testing.T) {
	for _, link := range []func(string, string) error{os.Link, os.Symlink} {
		dir, data := t.TempDir(), bytes.Repeat([]byte{1}, 64<<10)
		backup, name := filepath.Join(dir, "backup"), filepath.Join(dir, "log")
		check(t, errors.Join(os.WriteFile(backup, data, 0o600), link(backup, name)))
		file, err := OS{}.Open(name)
		check(t, err)
		err = errors.Join(file.Punch(0, int64(len(data))), file.Close())
		if kept, _ := os.ReadFile(backup); err != nil || !bytes.Equal(kept, data) {
			t.Errorf("the backup changed: %v", err)
		}
	}
}
