package test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// It once woke ready with a lane that no block took, and the next crash halted the network.
func TestAnOperatorWakesAfterAStandInUsedItsKey(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	l := startLoad(t, n)
	must(t, n.Stop(2))
	first := startBackground(t, n.dir, binary, "start", "--config", n.ConfigPath(2))
	n.await(t, 2, "/health/ready", http.StatusOK, "")
	must(t, first.Process.Signal(syscall.SIGSTOP))

	// The stand-in has the same key, an empty disk and other ports.
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "data"), 0o700))
	port, err := localnet.FreePorts(3)
	must(t, err)
	address := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", port+i) }
	text, err := os.ReadFile(localnet.GenesisPath(n.dir))
	must(t, err)
	old := n.Genesis.Operators[2]
	for i, taken := range []string{old.PeerAddress, strings.TrimPrefix(old.ClientURL, "http://")} {
		text = bytes.Replace(text, []byte(taken), []byte(address(i)), 1)
	}
	must(t, os.WriteFile(localnet.GenesisPath(dir), text, 0o644))
	moved := &network{Network: new(localnet.Network)}
	moved.Genesis, err = protocol.ParseGenesis(text)
	must(t, err)
	standIn := startBackground(t, dir, binary, "start", "--key", filepath.Join(n.Dir(2), "operator.key"), "--admin-listen", address(2))
	moved.await(t, 2, "/health/ready", http.StatusOK, "")
	l.awaitProgress(t)
	standIn.interrupt(t)

	asleep := len(first.output())
	must(t, first.Process.Signal(syscall.SIGCONT))
	// It finds out from a block, or from its peers if it joins past those blocks.
	found := regexp.MustCompile("another process has signed|the disk lacks something that this operator signed")
	eventually(t, "the first process finds out", func() bool { return found.MatchString(first.output()[asleep:]) })
	n.await(t, 2, "/health/ready", http.StatusOK, "")
	must(t, n.Stop(3)) // now no quorum is without operator 2
	l.awaitProgress(t)
	n.restart(t, 3)
	l.finish(t, n)
}
