package test

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

var smallDisk = flag.String("small-disk", "", "a file system of 64 to 256 MiB that tests may fill, such as a new tmpfs")

// fill takes all the space that is left on the small disk.
func fill(t *testing.T, path string) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(t, err)
	defer file.Close()
	for written := 0; err == nil && written < 256<<20; written += 4096 {
		_, err = file.Write(make([]byte, 4096))
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("%s is not on a small disk: %v", path, err)
	}
}

func (n *network) awaitFullDisks(t *testing.T, count int) {
	t.Helper()
	for range count {
		select {
		case err := <-n.Failures():
			if !strings.Contains(err.Error(), "no space left") {
				t.Fatal(err)
			}
		case <-within(t).Done():
			t.Fatal("an operator runs on with a full disk")
		}
	}
}

// Operators store the same data, so their disks may well fill together.
func TestOperatorsReturnFromFullDisks(t *testing.T) {
	if *smallDisk == "" {
		t.Skip("it needs -small-disk")
	}
	for name, full := range map[string][]int{"the leader": {0}, "all": {0, 1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			dir, err := os.MkdirTemp(*smallDisk, "")
			must(t, err)
			t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
			n, ballast := startNetworkOf(t, 5), filepath.Join(dir, "ballast")
			start := func() {
				for _, operator := range full {
					must(t, n.Start(operator))
				}
			}
			for _, operator := range full {
				must(t, n.Stop(operator))
				moved := filepath.Join(dir, n.Genesis.Operators[operator].Name)
				must(t, errors.Join(os.CopyFS(moved, os.DirFS(n.data(operator))), os.RemoveAll(n.data(operator)), os.Symlink(moved, n.data(operator))))
				n.restart(t, operator)
			}
			l := startLoad(t, n)
			fill(t, ballast)
			n.awaitFullDisks(t, min(len(full), 2)) // without a quorum, the rest may have nothing to write
			for range 3 {                          // as a service manager would
				for _, operator := range full {
					n.Kill(operator)
				}
				for len(n.Failures()) > 0 {
					n.awaitFullDisks(t, 1)
				}
				start()
				n.awaitFullDisks(t, 1)
			}
			for _, operator := range full {
				n.Kill(operator)
			}
			n.awaitFullDisks(t, len(n.Failures()))
			must(t, os.Remove(ballast))
			start()
			for operator := range n.Genesis.N() {
				must(t, n.WaitReady(within(t), operator))
			}
			must(t, n.Stop(3)) // now no quorum is without operator 0
			l.awaitProgress(t)
			n.restart(t, 3)
			l.finish(t, n)
		})
	}
}
