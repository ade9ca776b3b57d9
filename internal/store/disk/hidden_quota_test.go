package disk

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAtAQuotaThatTheSystemHidesOnlyWhatIsDeletedIsFree(t *testing.T) {
	dir := t.TempDir()
	name, noise := filepath.Join(dir, "old"), make([]byte, 1<<20)
	_, _ = rand.Read(noise)
	check(t, os.WriteFile(name, noise, 0o600))
	full, roomy := afterProbe(dir, syscall.EDQUOT), ForFolder(dir)
	if names, _ := roomy.List(dir); roomy != FS(OS{}) || len(names) != 1 {
		t.Errorf("with room it gives %v, and leaves %v", roomy, names)
	}
	if free, err := full.Free(dir); err != nil || free != 0 {
		t.Errorf("%d bytes are free: %v", free, err)
	}
	check(t, os.Remove(name))
	if free, err := full.Free(dir); err != nil || free == 0 || free > 2<<20 {
		t.Errorf("after a deletion %d bytes are free: %v", free, err)
	}
}
