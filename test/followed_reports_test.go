package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/localnet"
)

func TestAFollowerThatKeepsReportsCanBeAudited(t *testing.T) {
	t.Parallel()
	n := startNetworkOf(t, 5)
	for i := range 3 {
		succeed(t, n.dir, "submit", fmt.Sprint("trade ", i))
	}
	port, err := localnet.FreePorts(2)
	must(t, err)
	first, second := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	height, _ := n.reportOf(t, 2)
	last := fmt.Sprint(height + 20)
	await := func(address string) {
		eventually(t, address+" has the reports", func() bool {
			web := http.Client{Timeout: hang, Transport: &http.Transport{DisableKeepAlives: true}}
			response, err := web.Get(fmt.Sprint("http://", address, "/v1/reports?to=", height+25))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	flags := []string{"follow", "--keep-reports", "--data-dir", "second", "--listen", second, "--via", "http://" + first}
	upstream := startBackground(t, n.dir, binary, "follow", "--keep-reports", "--listen", first)
	await(first)
	follower := startBackground(t, n.dir, binary, flags...)
	await(second)
	follower.interrupt(t)
	upstream.interrupt(t)

	// It now has nothing but its disk.
	follower = startBackground(t, n.dir, binary, flags...)
	await(second)
	if out := succeed(t, n.dir, "audit", "--to", last, "--reports", "http://"+second); !strings.Contains(out, "Blocks 1 to "+last) {
		t.Errorf("the audit says: %s", out)
	}
	follower.interrupt(t)
}
