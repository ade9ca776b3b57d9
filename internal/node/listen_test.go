package node

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// ageFolder gives operator 0's folder the first version. What it returns tells of any change to that.
func (n *network) ageFolder() (marked func() error) {
	config := n.configs[0]
	name, earlier := filepath.Join(config.DataDir, wal.OwnerFile), fmt.Sprintf("version 1\nnetwork %s\noperator 0\n", config.Genesis.Network())
	n.must(disk.Replace(config.FS, name, func(w io.Writer) error { _, err := io.WriteString(w, earlier); return err }))
	return func() error {
		text, err := disk.ReadFile(config.FS, name, 1024)
		if n.must(err); string(text) != earlier {
			return fmt.Errorf("it marked the folder: %q", text)
		}
		return nil
	}
}

func TestAStartThatCannotListenLeavesTheFolderToTheEarlierRelease(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.must(n.stop(0))
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	n.must(err)
	defer taken.Close()
	config := n.configs[0]
	marked := n.ageFolder()

	for purpose, address := range map[string]*string{"peers": &config.PeerListen, "clients": &config.ClientListen, "doors": &config.DoorListen, "monitoring": &config.AdminListen} {
		config = n.configs[0]
		*address = taken.Addr().String()
		if err := Run(n.ctx, config); err == nil || !strings.Contains(err.Error(), "cannot listen for "+purpose) {
			t.Fatalf("with the port for %s taken, it ended with %v", purpose, err)
		}
		if err := marked(); err != nil {
			t.Fatalf("with the port for %s taken, %v", purpose, err)
		}
	}
}
