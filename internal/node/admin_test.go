package node

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"tidewater/internal/localnet"
)

// admin returns all that an operator's admin port sends before it closes the connection.
func (n *network) admin(operator int, path string) string {
	conn, err := new(net.Dialer).DialContext(n.ctx, "tcp", n.configs[operator].AdminListen)
	n.must(err)
	defer conn.Close()
	deadline, _ := n.ctx.Deadline()
	n.must(conn.SetDeadline(deadline))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: admin\r\n\r\n", path)
	text, err := io.ReadAll(conn)
	n.must(err)
	return string(text)
}

func TestTheMetricsOfAnOperatorThatIsCutOffAgreeWithItsHealth(t *testing.T) {
	n := newNetwork(t)
	port, err := localnet.FreePorts(1)
	n.must(err)
	n.must(n.stop(0))
	n.configs[0].AdminListen = fmt.Sprint("127.0.0.1:", port)
	n.start(0)
	n.awaitReady(0)
	n.until(func() bool { return strings.Contains(n.admin(0, "/metrics"), "\ntidewater_in_step 1\n") })
	for _, peer := range []int{3, 4} {
		n.must(n.stop(peer))
	}
	n.until(func() bool {
		return strings.Contains(n.admin(0, "/health/serving"), " 503 ") && strings.Contains(n.admin(0, "/metrics"), "\ntidewater_in_step 0\n")
	})
}
