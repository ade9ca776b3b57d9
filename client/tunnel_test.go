package client

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func usualTransport() *http.Transport { return (&link{client: new(Client)}).transport(netip.Addr{}) }

func TestATunnelTakesTheProxysPasswordAndTLS(t *testing.T) {
	for _, start := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		server := start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodConnect || r.Host != "door.invalid:80" || r.Header.Get("Proxy-Authorization") != "Basic dXNlcjpyaWdodA==" {
				http.Error(w, "who are you", http.StatusProxyAuthRequired)
				return
			}
			conn, buffered, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
			_, _ = http.ReadRequest(buffered.Reader)
			_, _ = io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
		}))
		t.Cleanup(server.Close)
		for password, want := range map[string]string{"right": "204 No Content", "wrong": `407 Proxy Authentication Required: "who are you"`} {
			proxy, _ := url.Parse(server.URL)
			proxy.User = url.UserPassword("user", password)
			transport := usualTransport()
			transport.Proxy, transport.TLSClientConfig = http.ProxyURL(proxy), server.Client().Transport.(*http.Transport).TLSClientConfig
			tunnel(transport, "http://door.invalid")
			var got string
			response, err := httpClient(transport).Get("http://door.invalid")
			if err != nil {
				got = err.Error()
			} else {
				got = response.Status
				response.Body.Close()
			}
			if !strings.Contains(got, want) || strings.Contains(got, password) {
				t.Errorf("%s with the %s password: %s", server.URL, password, got)
			}
		}
	}
}

// The TypeScript client's tests read the same cases. Each needs a process, since net/http reads the variables once.
func TestTheProxyVariablesMeanWhatTheyMeanToNode(t *testing.T) {
	if target := os.Getenv("CASE_URL"); target != "" {
		proxy, err := usualTransport().Proxy(httptest.NewRequest(http.MethodGet, target, nil))
		if err != nil || cmp.Or(proxy, new(url.URL)).String() != os.Getenv("CASE_WANT") {
			t.Errorf("got %v, %v", proxy, err)
		}
		return
	}
	var cases []struct {
		Env        map[string]string
		URL, Proxy string
	}
	text, err := os.ReadFile("testdata/proxy-variables.json")
	err = cmp.Or(err, json.Unmarshal(text, &cases))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = []string{"CASE_URL=" + c.URL, "CASE_WANT=" + c.Proxy, "GORACE=atexit_sleep_ms=0"}
		for name, value := range c.Env {
			command.Env = append(command.Env, name+"="+value)
		}
		output, err := command.CombinedOutput()
		if err != nil {
			t.Errorf("%+v: %s", c, output)
		}
	}
}
