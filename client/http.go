package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/tcp"
)

// keepAlive is often enough for most address translators. At Go's default of 15
// seconds, an idle crowd of 100,000 would cost each operator 13,000 packets a second.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Minute, Interval: 15 * time.Second, Count: 4}

// way carries HTTP requests by one route. Left to itself, the dialer would stay with a name's first address, even if that hangs.
type way struct {
	route
	http  *http.Client
	inUse context.Context
	end   context.CancelFunc
}

func (l *link) newWay(r route) *way {
	w := &way{route: r, http: httpClient(l.transport(r.address))}
	w.inUse, w.end = context.WithCancel(context.Background())
	return w
}

func (w *way) leave() {
	w.end()
	w.http.CloseIdleConnections()
}

// take sends requests by r from now on. The caller holds client.mu.
func (l *link) take(r route) {
	if old := l.way; old == nil || old.route != r {
		if l.way = l.newWay(r); old != nil {
			go old.leave() // closing TLS can block
		}
	}
}

func (l *link) lastWay() *way {
	l.client.mu.Lock()
	defer l.client.mu.Unlock()
	return l.way
}

// transport dials host, unless that is zero, whatever a URL names.
func (l *link) transport(host netip.Addr) *http.Transport {
	dial, proxy := l.client.config.Dial, http.ProxyFromEnvironment
	if dial != nil {
		proxy = nil
	} else {
		dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
			if _, port, _ := net.SplitHostPort(address); host.IsValid() {
				address = net.JoinHostPort(host.String(), port)
			}
			return (&net.Dialer{Timeout: connectTimeout, KeepAliveConfig: keepAlive}).DialContext(ctx, "tcp", address)
		}
	}
	config := l.client.config.TLS.Clone()
	if config != nil {
		config.NextProtos = nil // net/http adds h2 to a configuration that it was once given
	}
	return &http.Transport{
		Proxy:               proxy,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: connectTimeout, // a handshake outlives the request that began it
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     30 * time.Second,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			conn, err := dial(ctx, l.number, address)
			if err != nil {
				return nil, err
			}
			_ = tcp.Tune(conn, tcp.Congestion) // only speed depends on it
			return tcp.Steered(conn), nil
		},
		OnProxyConnectResponse: func(_ context.Context, proxy *url.URL, _ *http.Request, response *http.Response) error {
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("the proxy %s answered %s", proxy.Host, response.Status)
			}
			return nil
		},
	}
}

// httpClient follows no redirect, as a browser's WebSocket does not: a node must not
// have its clients call whom it likes.
func httpClient(transport http.RoundTripper) *http.Client {
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// maxQuoted is how much of a stranger's answer an error repeats.
const maxQuoted = 200

// unknownCallError is a node's word that it does not understand a request, as an earlier release may not.
type unknownCallError struct{ error }

// explain turns an answer that is not the one hoped for into its cause.
func explain(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	var failure struct{ Error *protocol.Error }
	// A final code would pass for a verdict on the caller's transaction.
	if json.Unmarshal(body, &failure) == nil && failure.Error != nil && !failure.Error.Final() {
		return failure.Error
	}
	if place := response.Header.Get("Location"); place != "" {
		return fmt.Errorf("the answer is %s to %.*q; redirects are not followed, so use the new URL", response.Status, maxQuoted, place)
	}
	err := fmt.Errorf("the answer is %s: %.*q", response.Status, maxQuoted, bytes.TrimSpace(body))
	if failure.Error != nil && failure.Error.Code == protocol.CodeMalformed {
		return unknownCallError{err}
	}
	return err
}

// bare drops the layers of text that the libraries wrap round a failure to connect.
func bare(err error) error {
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return errors.New("no answer in time")
	}
	return err
}
