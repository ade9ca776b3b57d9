package node

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/localnet"
)

// openAdmin restarts an operator with an admin port.
func (n *network) openAdmin(operator int) {
	port, err := localnet.FreePorts(1)
	n.must(err)
	n.must(n.stop(operator))
	n.configs[operator].AdminListen = fmt.Sprint("127.0.0.1:", port)
	n.start(operator)
	n.awaitReady(operator)
}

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

// lastWord is a log that remembers whether its last word on readiness was "not ready".
type lastWord struct{ unready, ready atomic.Bool }

func (w *lastWord) Write(line []byte) (int, error) {
	if unready, ready := bytes.Contains(line, []byte(`msg="not ready"`)), bytes.Contains(line, []byte(`msg="in step`)); unready || ready {
		w.unready.Store(unready)
		w.ready.Store(ready)
	}
	return len(line), nil
}

func TestAnOperatorThatIsCutOffLogsThatItIsNotReady(t *testing.T) {
	t.Parallel()
	n, log := newNetwork(t), new(lastWord)
	n.must(n.stop(0))
	n.configs[0].Logger = slog.New(slog.NewTextHandler(log, nil))
	n.start(0)
	n.until(log.ready.Load)
	for peer := 1; peer < len(n.operators); peer++ {
		n.must(n.stop(peer))
	}
	n.until(log.unready.Load)
	for peer := 1; peer < len(n.operators); peer++ {
		n.start(peer)
	}
	n.until(log.ready.Load)
}

func TestEachNewLinkToAPeerIsCounted(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.openAdmin(1)
	count := func() (made int) {
		_, rest, _ := strings.Cut(n.admin(1, "/metrics"), "\ntidewater_peer_connections_total{operator=\"4\"} ")
		_, err := fmt.Sscan(rest, &made)
		n.must(err)
		return made
	}
	before := count()
	n.must(n.stop(4))
	n.start(4)
	n.until(func() bool { return count() > before })
}

func TestTheMetricsOfAnOperatorThatIsCutOffAgreeWithItsHealth(t *testing.T) {
	n := newNetwork(t)
	n.openAdmin(0)
	n.until(func() bool { return strings.Contains(n.admin(0, "/metrics"), "\ntidewater_in_step 1\n") })
	for _, peer := range []int{3, 4} {
		n.must(n.stop(peer))
	}
	n.until(func() bool {
		return strings.Contains(n.admin(0, "/health/serving"), " 503 ") && strings.Contains(n.admin(0, "/metrics"), "\ntidewater_in_step 0\n")
	})
}
