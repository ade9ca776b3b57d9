package node

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
)

// spoil stops the first operator, and gives it files of one sector that have long been unreadable.
func (n *network) spoil(names ...string) {
	n.must(n.stop(0))
	config := &n.configs[0]
	write := func(name, text string) {
		n.must(disk.Replace(config.FS, filepath.Join(config.DataDir, name), func(w io.Writer) error { _, err := io.WriteString(w, text); return err }))
	}
	var record []string
	for _, name := range names {
		write(name, strings.Repeat("?", 100))
		config.FS = feedtest.BadSector{FS: config.FS, Name: filepath.Join(config.DataDir, name)}
		record = append(record, fmt.Sprintf(`%q: {"0": "2001-01-01T00:00:00Z"}`, name))
	}
	write("unreadable", "{"+strings.Join(record, ",")+"}")
}

func TestAnOperatorStartsThoughItsSmallFilesAreUnreadable(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	receipt := n.submit()
	n.await(0, receipt)
	n.spoil("synced", "inventory", "committees", "scrub")
	n.start(0)
	n.awaitReady(0)
	n.await(0, receipt)
}

func TestAStartGetsPastAnUnreadableOwnerFile(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	receipt := n.submit()
	n.await(0, receipt)
	n.spoil("owner")
	n.start(0)
	n.awaitReady(0)
	n.await(0, receipt)
}
