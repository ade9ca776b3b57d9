package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/internal/store/history"
)

// askAsAProxy makes a call in HTTP/1.0, as nginx and HAProxy's probes do by default.
func askAsAProxy(t *testing.T, method, url, path string) (status int, length int64, body string) {
	t.Helper()
	conn, err := new(net.Dialer).DialContext(within(t), "tcp", strings.TrimPrefix(url, "http://"))
	must(t, err)
	defer conn.Close()
	fmt.Fprintf(conn, "%s %s HTTP/1.0\r\n\r\n", method, path)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, response.ContentLength, string(text)
}

func TestProxiesWithTheirDefaultsGetTrueAnswers(t *testing.T) {
	t.Parallel()
	n := startNetworkWith(t, localnet.Options{Operators: 5, Doors: 1}, func(*localnet.Network) {})
	succeed(t, n.dir, "submit", "first")
	core, err := config.Load(n.ConfigPath(0), config.Settings{})
	must(t, err)
	own, door := n.Genesis.Operators[0].ClientURL, doorSettings(t, n.Network, 0, 0)
	probe := func(want int) {
		for _, url := range []string{own, door.URL, core.AdminListen, door.AdminListen} {
			eventually(t, fmt.Sprint(url, " answers OPTIONS with ", want), func() bool {
				status, _, _ := askAsAProxy(t, http.MethodOptions, url, "/health/serving")
				return status == want
			})
			if status, _, _ := askAsAProxy(t, http.MethodOptions, url, "*"); status != http.StatusBadRequest {
				t.Errorf("%s answers a probe that names no path with %d", url, status)
			}
		}
	}
	probe(http.StatusOK)

	// Without a length, the end of the connection would pass for the end of the answer.
	n.await(t, 0, "/v1/feed", http.StatusOK, "")
	for _, url := range []string{own, door.URL} {
		for _, path := range []string{"/v1/reports", "/v1/reports?partial=1", "/v1/feed"} {
			status, length, body := askAsAProxy(t, http.MethodGet, url, path)
			if status != http.StatusOK || length != int64(len(body)) {
				t.Errorf("%s%s: status %d, and a length of %d for %d bytes", url, path, status, length, len(body))
			} else if path != "/v1/feed" {
				must(t, history.Read(strings.NewReader(body), n.Genesis, func(history.Block) error { return nil }))
			}
		}
	}

	// Such a proxy names no host, or the backend's.
	must(t, n.EndDoor(1, 0, syscall.SIGTERM))
	public := n.Genesis.Operators[1].ClientURL
	eventually(t, "a lone door gives its public URL", func() bool {
		_, _, body := askAsAProxy(t, http.MethodGet, public, "/v1/doors")
		return strings.Contains(body, fmt.Sprintf("[%q]", public))
	})

	must(t, n.Stop(3))
	must(t, n.Stop(4))
	probe(http.StatusServiceUnavailable)
}

func TestEveryKindOfNodeTakesTrustedProxies(t *testing.T) {
	t.Parallel()
	n := startNetworkWith(t, localnet.Options{Operators: 5, Doors: 1}, func(n *localnet.Network) {
		appendLine(t, n.ConfigPath(0), `trusted_proxies = "127.0.0.0/8"`)
		appendLine(t, n.DoorConfigPath(0, 0), `trusted_proxies = "::1, 127.0.0.1"`)
	})
	port, err := localnet.FreePorts(1)
	must(t, err)
	follower := fmt.Sprint("127.0.0.1:", port)
	startBackground(t, n.dir, binary, "follow", "--data-dir", "archive", "--listen", follower, "--trusted-proxies", "127.0.0.1")
	eventually(t, "the follower listens", func() bool {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", follower)
		return err == nil && conn.Close() == nil
	})
	for url, want := range map[string]int{
		n.Genesis.Operators[0].ClientURL:     http.StatusOK,
		doorSettings(t, n.Network, 0, 0).URL: http.StatusOK,
		follower:                             http.StatusOK,
		n.Genesis.Operators[1].ClientURL:     http.StatusBadRequest,
	} {
		status, _, _ := askAsAProxy(t, "PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\nGET", url, "/health/live")
		if status != want {
			t.Errorf("%s answers a PROXY line with %d, not %d", url, status, want)
		}
	}
}
