package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

// maxProxyAnswer bounds a proxy's answer to CONNECT, in bytes.
const maxProxyAnswer = 64 << 10

// tunnel has transport ask its proxy for a tunnel to an http door, as net/http does only
// for https. A proxy drops the Upgrade header of a plain request: see RFC 6455, section 4.1.
func tunnel(transport *http.Transport, door string) {
	target, _ := url.Parse(door) // it was checked when it was learned
	if transport.Proxy == nil || target.Scheme != "http" {
		return
	}
	proxy, _ := transport.Proxy(&http.Request{URL: target}) // the request meets the same error
	if proxy == nil || proxy.Scheme != "http" && proxy.Scheme != "https" {
		return
	}
	dial := transport.DialContext
	transport.Proxy = nil
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), proxy.Scheme)))
		if err != nil {
			return nil, &net.OpError{Op: "proxyconnect", Net: network, Err: err}
		}
		if proxy.Scheme == "https" {
			config := cmp.Or(transport.TLSClientConfig.Clone(), new(tls.Config))
			config.ServerName = proxy.Hostname()
			conn = tls.Client(conn, config)
		}
		if err := askForTunnel(conn, proxy.User, address); err != nil {
			_ = conn.Close()
			return nil, fmt.Errorf("the proxy %s gave no tunnel: %w", proxy.Host, err)
		}
		return conn, nil
	}
}

func askForTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	_ = conn.SetDeadline(time.Now().Add(connectTimeout)) // the write reports a closed socket
	if err := request.Write(conn); err != nil {
		return err
	}
	// A door never speaks first, so this buffer cannot swallow any of the door's
	// bytes.
	//nolint:bodyclose // The body is the tunnel, and closing it would read it to the end.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyAnswer)), request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return explain(response)
	}
	return conn.SetDeadline(time.Time{})
}
