package localnet

import (
	"runtime"
	"testing"
)

// Ports were once free again from the probe until an operator listened on them.
func TestNoPortIsHandedOutTwice(t *testing.T) {
	const count = 30
	// It claims a seventh of the machine's range, which a few rounds of -count would use up.
	before := len(claims.sockets)
	t.Cleanup(func() {
		for _, socket := range claims.sockets[before:] {
			socket.Close()
		}
		claims.sockets = claims.sockets[:before]
	})
	taken := map[int]bool{}
	for range 100 {
		first, err := FreePorts(count)
		if err != nil {
			t.Fatal(err)
		}
		for port := first; port < first+count; port++ {
			if taken[port] {
				t.Fatalf("port %d is handed out twice", port)
			}
			taken[port] = true
		}
		runtime.GC() // which closes sockets that nothing holds
	}
}
