package socket

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"

	"tidewater/internal/knownbug"
)

var localProxy = []net.IPNet{{IP: net.IP{127, 0, 0, 1}, Mask: net.CIDRMask(32, 32)}}

func upgradeWith(headers string) string {
	return strings.Replace(upgradeRequest, "Host:", headers+"Host:", 1)
}

func preface(version byte, source string) []byte {
	address := &net.TCPAddr{IP: net.ParseIP(source), Port: 1}
	return must(proxyproto.HeaderProxyFromAddrs(version, address, address).Format())
}

// prefaced sends a PROXY header in one packet with the first bytes after it.
type prefaced struct {
	net.Conn
	preface []byte
}

func (p *prefaced) Write(data []byte) (int, error) {
	_, err := p.Conn.Write(append(p.preface, data...))
	p.preface = nil
	return len(data), err
}

func TestATrustedProxyNamesItsCaller(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{TrustedProxies: localProxy})
		f.connect(1) // a silent one holds nobody up
		for _, c := range []struct {
			preface       []byte
			headers, want string
		}{
			{nil, "", "127.0.0.1"},
			{nil, "X-Forwarded-For: 192.0.2.66, 192.0.2.1, 127.0.0.1\r\n", "192.0.2.1"},
			{nil, "X-Forwarded-For: 192.0.2.66\r\nX-Forwarded-For: 192.0.2.1\r\n", "192.0.2.1"},
			{nil, "Forwarded: for=\"[2001:db8::1]:80\"\r\n", "2001:db8::1"},
			{nil, "Forwarded: for=192.0.2.1\r\nX-Forwarded-For: 192.0.2.1\r\n", "192.0.2.1"},
			{nil, "Forwarded: for=192.0.2.1\r\nX-Forwarded-For: 192.0.2.66\r\n", "127.0.0.1"},
			{nil, "X-Forwarded-For: 192.0.2.66, unknown\r\n", "127.0.0.1"},
			{preface(1, "192.0.2.1"), "", "192.0.2.1"},
			{preface(2, "2001:db8::1"), "X-Forwarded-For: 192.0.2.66\r\n", "2001:db8::1"},
			{preface(2, "127.0.0.1"), "X-Forwarded-For: 192.0.2.1\r\n", "192.0.2.1"},
			{[]byte("PROXY UNKNOWN\r\n"), "", "127.0.0.1"},
		} {
			conn := f.secured(&prefaced{f.connect(1), c.preface})
			if status := request(conn, upgradeWith(c.headers)); status != http.StatusSwitchingProtocols {
				t.Fatalf("%q %q gets %d", c.preface, c.headers, status)
			}
			if got := receive(t, f.peers).Addr().String(); got != c.want {
				t.Errorf("%q %q counts as %s, not %s", c.preface, c.headers, got, c.want)
			}
			checkEcho(t, conn)
		}
		broken := f.connect(1)
		must(io.WriteString(broken, "PROXY TCP4 nobody\r\n"))
		expectEnd(t, broken)
	})
}

func TestAPrefaceMayComeInPieces(t *testing.T) {
	f := serve(t, kind{wrapped: true}, Config{TrustedProxies: localProxy})
	conn := f.connect(1)
	for piece := range slices.Chunk(preface(1, "192.0.2.1"), 3) {
		must(conn.Write(piece))
		time.Sleep(time.Millisecond)
	}
	if status := request(conn, upgradeWith("")); status != http.StatusSwitchingProtocols || receive(t, f.peers).Addr().String() != "192.0.2.1" {
		t.Errorf("it gets %d, or counts as the proxy", status)
	}
}

func TestNobodyElseNamesACaller(t *testing.T) {
	for _, trusted := range [][]net.IPNet{nil, localProxy} {
		var logs bytes.Buffer
		f := serve(t, kind{wrapped: true}, Config{TrustedProxies: trusted, Log: slog.New(slog.NewTextHandler(&logs, nil))})
		for _, header := range []string{"X-Forwarded-For: 192.0.2.66\r\n", "Forwarded: for=192.0.2.66\r\n"} {
			conn := f.connect(9)
			request(conn, upgradeWith(header))
			if got := receive(t, f.peers).Addr().String(); got != "127.0.0.9" {
				t.Errorf("%q counts as %s", header, got)
			}
			conn.Close()
		}
		if status := request(&prefaced{f.connect(9), preface(1, "192.0.2.66")}, upgradeRequest); status != http.StatusBadRequest {
			t.Errorf("a stranger's PROXY line gets %d", status)
		}
		f.stop()
		if warnings := strings.Count(logs.String(), "trusted_proxies"); warnings != 1 {
			t.Errorf("there are %d warnings", warnings)
		}
	}
}

func TestAProxysConnectionServesManyCallersInTurn(t *testing.T) {
	s, proxy := New(Config{TrustedProxies: localProxy}), netip.MustParseAddr("127.0.0.1")
	conn := &transport{address: proxy, caller: &caller{sender: proxy, proxied: true}}
	s.table.addCaller(conn)
	var got netip.Addr
	handler := s.byOrigin(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { got = netip.MustParseAddrPort(r.RemoteAddr).Addr() }))
	for _, c := range [][2]string{{"192.0.2.1", "192.0.2.1"}, {"192.0.2.2", "192.0.2.2"}, {"", "127.0.0.1"}} {
		r := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{"X-Forwarded-For": {c[0]}}}
		handler.ServeHTTP(nil, r.WithContext(context.WithValue(t.Context(), callerKey{}, conn)))
		if got.String() != c[1] || s.table.callers.count(got) != 1 || s.table.callers.size != 1 {
			t.Errorf("%q counts as %s, which has %d of %d connections", c[0], got, s.table.callers.count(got), s.table.callers.size)
		}
	}
}

func FuzzACallerCannotChooseItsAddress(f *testing.F) {
	f.Add("192.0.2.66", "for=192.0.2.66")
	f.Add("127.0.0.1,", `for="`)
	p := newProxies(localProxy, slog.New(slog.DiscardHandler))
	proxy, caller := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("192.0.2.1")
	f.Fuzz(func(t *testing.T, forwardedFor, forwarded string) {
		for _, header := range []http.Header{
			{"X-Forwarded-For": {forwardedFor + ", 192.0.2.1"}, "Forwarded": {forwarded}},
			{"X-Forwarded-For": {forwardedFor}, "Forwarded": {forwarded + ", for=192.0.2.1"}},
		} {
			if got := p.origin(proxy, header); got != caller && got != proxy {
				t.Errorf("%q counts as %s", header, got)
			}
		}
	})
}

func TestOneCallerBehindAnUnlistedProxyShutsOutNoOther(t *testing.T) {
	f := serve(t, kind{}, Config{MaxStreams: 4})
	open := func(caller string) int { return request(f.connect(1), upgradeWith("X-Forwarded-For: "+caller+"\r\n")) }
	for range 4 {
		open("192.0.2.1")
	}
	eventually(t, "it has every stream", func() bool { return f.Stats().Streams == 4 })
	var seen error
	if status := open("192.0.2.2"); status != http.StatusSwitchingProtocols {
		seen = fmt.Errorf("another caller gets %d", status)
	}
	knownbug.Always(t, seen)
}
