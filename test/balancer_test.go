package test

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"

	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// nginxFrame stands for the machine's own nginx.conf.
const nginxFrame = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
%s }`

// balancer is a proxy that runs an example from deploy.
type balancer struct {
	url string
	web *http.Client
}

func startBalancer(t *testing.T, program, first, second string) balancer {
	t.Helper()
	dir, lender := t.TempDir(), httptest.NewTLSServer(nil) // of a certificate, and a client that trusts it
	t.Cleanup(lender.Close)
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "proxy.pem"), append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	port, err := localnet.FreePorts(1)
	must(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	local := strings.NewReplacer("/etc/tidewater", dir, "listen 443", "listen "+address, "bind :443", "bind "+address,
		"10.0.0.2:7101", strings.TrimPrefix(first, "http://"), "10.0.0.3:7101", strings.TrimPrefix(second, "http://"))
	text, arguments := readText(t, "../deploy/haproxy.cfg"), []string{"-n", "100", "-f", "config"}
	if program == "nginx" {
		text, arguments = fmt.Sprintf(nginxFrame, readText(t, "../deploy/nginx.conf")), []string{"-e", "stderr", "-p", dir, "-c", "config"}
	}
	if text = local.Replace(text); strings.Contains(text, "10.0.0.") || !strings.Contains(text, address) {
		t.Fatalf("the example has addresses that this test does not replace:\n%s", text)
	}
	must(t, os.WriteFile(filepath.Join(dir, "config"), []byte(text), 0o600))
	startBackground(t, dir, program, arguments...)
	b := balancer{"https://" + address, lender.Client()}
	eventually(t, program+" serves", func() bool { _, err := b.call(t, http.MethodGet, "/health/serving", ""); return err == nil })
	return b
}

// call claims to come from another address.
func (b balancer) call(t *testing.T, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(within(t), method, b.url+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"X-Forwarded-For": {"192.0.2.1"}, "Forwarded": {"for=192.0.2.1"}}
	response, err := b.web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", response.Status, answer)
	}
	return answer, err
}

func eachBalancer(t *testing.T, test func(t *testing.T, program string)) {
	for _, program := range []string{"nginx", "haproxy"} {
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
			test(t, program)
		})
	}
}

func TestTheExampleProxiesNameTheTrueCaller(t *testing.T) {
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, strings.Join(r.Header["X-Forwarded-For"], ", "), r.Header.Get("Forwarded"))
	}))
	defer echo.Close()
	eachBalancer(t, func(t *testing.T, program string) {
		if got, err := startBalancer(t, program, echo.URL, echo.URL).call(t, http.MethodGet, "/", ""); string(got) != "192.0.2.1, 127.0.0.1" {
			t.Errorf("the node is told %q (%v)", got, err)
		}
	})
}

// When ordering pauses no door is serving, and the status and the feed are needed most.
func TestTheExampleProxiesReachANodeThatIsBehind(t *testing.T) {
	eachBalancer(t, func(t *testing.T, program string) {
		var behind atomic.Bool
		var failedChecks atomic.Int32
		door := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/health/serving" && behind.Load() {
				failedChecks.Add(1)
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		defer door.Close()
		broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
		defer broken.Close()
		b := startBalancer(t, program, broken.URL, door.URL)
		behind.Store(true)
		// HAProxy gives up on a door after three checks, and nginx checks at each call.
		eventually(t, "the door has failed its checks", func() bool { return program == "nginx" || failedChecks.Load() > 3 })
		for range 4 {
			_, err := b.call(t, http.MethodGet, "/v1/status", "")
			must(t, err)
		}
	})
}

func TestTheNginxExamplePassesOverADoorThatHangs(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip(err)
	}
	hung := httptest.NewUnstartedServer(nil)
	defer hung.Close()
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if r.URL.Path == "/behind" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, r.Method, r.RequestURI, string(body))
	}))
	defer echo.Close()
	b := startBalancer(t, "nginx", hung.Listener.Addr().String(), echo.URL)
	for range 2 {
		if got, err := b.call(t, http.MethodPost, "/a?b=1", "c"); string(got) != "POST/a?b=1c" {
			t.Fatalf("got %q, %v", got, err)
		}
		if _, err := b.call(t, http.MethodPost, "/behind", "c"); err == nil || !strings.HasSuffix(err.Error(), "POST/behindc") {
			t.Fatalf("the healthy door's refusal became %v", err)
		}
	}
}

func TestNoCallFailsWhileDoorsRestartBehindTheExampleProxies(t *testing.T) {
	n := startDoors(t, 2)
	signer, doors := dial(t, n.Genesis, n.Genesis.Operators[1].ClientURL), []string{doorSettings(t, n.Network, 0, 0).URL, doorSettings(t, n.Network, 0, 1).URL}
	var sent atomic.Uint64
	post := func(t *testing.T, b balancer) error {
		tx, err := signer.Sign(account, sent.Add(1), []byte("buy"))
		if err != nil {
			return err
		}
		answer, err := b.call(t, http.MethodPost, "/v1/transactions", fmt.Sprintf(`{"transaction": "%x"}`, []byte(tx)))
		if receipt := new(protocol.Receipt); err == nil && (json.Unmarshal(answer, receipt) != nil || receipt.Verify(n.Genesis) != nil) {
			return fmt.Errorf("the answer is %s", answer)
		}
		return err
	}
	eachBalancer(t, func(t *testing.T, program string) {
		b := startBalancer(t, program, doors[0], doors[1])
		ctx, stop := context.WithCancel(t.Context())
		var traders sync.WaitGroup
		defer traders.Wait()
		defer stop()
		for range 8 {
			traders.Go(func() {
				for ctx.Err() == nil && !t.Failed() {
					if err := post(t, b); err != nil {
						t.Error(err)
					}
				}
			})
		}
		for door, url := range doors {
			goal := sent.Load() + 16
			eventually(t, "calls get receipts", func() bool { return sent.Load() > goal || t.Failed() })
			replaceDoor(t, n, n, 0, door)
			eventually(t, "a stream reaches the restarted door", func() bool {
				stream, _, err := websocket.Dial(ctx, b.url+protocol.StreamPath, &websocket.DialOptions{HTTPClient: b.web}) //nolint:bodyclose // The library closes it.
				must(t, err)
				t.Cleanup(func() { _ = stream.CloseNow() })
				status, body := fetch(url + "/v1/status")
				return status == http.StatusOK && !strings.Contains(body, `"streams":0`)
			})
		}
	})
}
