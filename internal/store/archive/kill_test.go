package archive

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/lab/faultdisk"
)

// TestField05KilledOnRealFiles kills a process that writes an archive, again and
// again, with its unsynced writes lost. It is its own child.
func TestField05KilledOnRealFiles(t *testing.T) {
	const variable, blocks = "TIDEWATER_TEST_ARCHIVE_DIR", 400
	options := Options{TableEntries: 100}
	r := &rig{TB: t, feed: feedtest.New(5, 1), fsys: disk.OS{}, dir: os.Getenv(variable), files: wal.Options{FileBytes: 32 << 10}}
	for range blocks {
		r.next(30)
	}
	if r.dir != "" {
		r.fsys = faultdisk.New(r.fsys)
		check(t, r.start(options))
		for _, b := range r.blocks[r.Size()/30:] {
			r.add(b)
			r.sync()
			fmt.Println(r.Size())
		}
		return
	}

	r.dir = t.TempDir()
	var durable uint64
	for life := 0; life < 10 && durable < r.total(); life++ {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+r.dir)
		output, err := child.StdoutPipe()
		check(t, err)
		check(t, child.Start())
		for lines, seen := bufio.NewScanner(output), 0; lines.Scan(); seen++ {
			if seen == life {
				_ = child.Process.Kill() // It may have finished.
			}
			_, _ = fmt.Sscan(lines.Text(), &durable) // The last line may be the verdict.
		}
		_ = child.Wait() // It was killed.
		check(t, r.start(options))
		if r.expectFeed(0, durable); durable == 0 || r.damages > 0 {
			t.Fatalf("life %d: %d positions were durable, with %d damages", life, durable, r.damages)
		}
		check(t, r.log.Close())
	}
}
