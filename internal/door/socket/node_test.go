package socket

import (
	"bytes"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestNodesOwnClient(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node is not installed")
	}
	roots := filepath.Join(t.TempDir(), "roots.pem")
	if err := os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate().Certificate[0]}), 0o600); err != nil {
		t.Fatal(err)
	}
	for scheme, k := range map[string]kind{"ws://": {}, "wss://": {secure: true}} {
		f := serve(t, k, Config{}, func(f *fixture) {
			f.onMessage = func(p *peer, data []byte, _ time.Time) {
				if string(data) == "close" {
					p.Close(GoingAway, "bye")
				}
				p.Send(bytes.Clone(data))
			}
		})
		for closer, want := range map[string]string{"client": "1000  true\n", "server": "1001 bye true\n"} {
			node := exec.CommandContext(t.Context(), "node", "--experimental-websocket", "--no-warnings", "testdata/client.mjs", scheme+f.address+"/stream", closer)
			node.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+roots)
			if output, err := node.CombinedOutput(); err != nil || string(output) != want {
				t.Errorf("%s, closed by the %s: %v: %s", scheme, closer, err, output)
			}
		}
	}
}
