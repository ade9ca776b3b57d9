package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// Operators 0 and 1 go on dialling the old address until they are restarted.
func TestAnOperatorMovesToANewAddress(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	receipt := succeed(t, n.dir, "submit", "before the move")
	l := startLoad(t, n)
	port, err := localnet.FreePorts(2)
	must(t, err)
	text, err := os.ReadFile(localnet.GenesisPath(n.dir))
	must(t, err)
	old := n.Genesis.Operators[2]
	for i, address := range []string{old.PeerAddress, strings.TrimPrefix(old.ClientURL, "http://")} {
		text = bytes.Replace(text, []byte(address), fmt.Appendf(nil, "127.0.0.1:%d", port+i), 1)
	}
	must(t, os.WriteFile(localnet.GenesisPath(n.dir), text, 0o644))
	n.Genesis, err = protocol.ParseGenesis(text)
	must(t, err)

	for _, operator := range []int{2, 0, 1, 3, 4} {
		must(t, n.Stop(operator))
		n.restart(t, operator)
		l.awaitProgress(t)
	}
	must(t, n.Stop(3)) // now no quorum is without operator 2
	l.awaitProgress(t)
	n.restart(t, 3)
	l.finish(t, n)
	must(t, os.WriteFile(filepath.Join(n.dir, "receipt.json"), []byte(receipt), 0o644))
	succeed(t, n.dir, "verify", "receipt.json")
}
