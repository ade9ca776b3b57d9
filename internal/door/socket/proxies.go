package socket

import (
	"bufio"
	"bytes"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/pires/go-proxyproto"
	"github.com/realclientip/realclientip-go"
	"golang.org/x/time/rate"
)

// prefaceBuffer holds the longest PROXY line. It is less than net/http or TLS asks for
// in its first read, so nothing that was read ahead is left when a stream opens.
const prefaceBuffer = 128

// proxies knows who may speak for a caller.
type proxies struct {
	trusted          []net.IPNet
	headers          map[string]realclientip.Strategy
	log              *slog.Logger
	unlisted, broken rate.Sometimes // warnings
}

func newProxies(trusted []net.IPNet, log *slog.Logger) *proxies {
	p := &proxies{trusted: trusted, headers: map[string]realclientip.Strategy{}, log: log,
		unlisted: rate.Sometimes{Interval: time.Hour}, broken: rate.Sometimes{Interval: time.Hour}}
	for _, name := range []string{"X-Forwarded-For", "Forwarded"} {
		p.headers[name] = realclientip.Must(realclientip.NewRightmostTrustedRangeStrategy(name, trusted))
	}
	return p
}

func (p *proxies) trusts(address netip.Addr) bool {
	return slices.ContainsFunc(p.trusted, func(network net.IPNet) bool { return network.Contains(address.AsSlice()) })
}

// origin returns whom a request from sender counts against. A proxy may write one header
// and pass on the caller's forgery of the other, so two that differ name nobody.
func (p *proxies) origin(sender netip.Addr, header http.Header) netip.Addr {
	origin, named := sender, false
	for name, strategy := range p.headers {
		if len(header[name]) == 0 {
			continue
		}
		if !p.trusts(sender) {
			p.unlisted.Do(func() {
				p.log.Warn("a proxy seems to be unlisted, so its clients share one address's limits; if it is yours, add it to trusted_proxies", "address", sender)
			})
			return sender
		}
		address, err := netip.ParseAddr(strategy.ClientIP(header, ""))
		if err != nil || named && address.WithZone("") != origin {
			return sender
		}
		origin, named = address.WithZone(""), true
	}
	return origin
}

// byOrigin counts each request, and its connection, against the true caller. A proxy may
// use one connection for many callers in turn.
func (s *Server) byOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t := r.Context().Value(callerKey{}).(*transport)
		origin := s.proxies.origin(t.caller.sender, r.Header)
		if t.caller.proxied {
			s.table.moveCaller(t, origin)
			r.RemoteAddr = netip.AddrPortFrom(origin, 0).String()
		}
		next.ServeHTTP(w, r)
	})
}

// readPreface takes the PROXY header, if there is one, from a trusted proxy's connection.
// It reports whether the connection can go on.
func (s *Server) readPreface(t *transport) bool {
	c := t.caller
	_ = c.socket.SetReadDeadline(time.Now().Add(s.patience.handshake)) // the read reports a closed socket
	reader := bufio.NewReaderSize(c.socket, prefaceBuffer)
	if _, err := reader.Peek(1); err != nil {
		return false // a probe of the port, which is worth no warning
	}
	awaitLine(reader)
	header, err := proxyproto.Read(reader)
	switch {
	case errors.Is(err, proxyproto.ErrNoProxyProtocol):
	case err != nil:
		s.proxies.broken.Do(func() { s.config.Log.Warn("a PROXY header cannot be read", "address", c.sender, "error", err) })
		return false
	case header.Command.IsProxy():
		if source, ok := header.SourceAddr.(*net.TCPAddr); ok {
			c.sender = source.AddrPort().Addr().Unmap()
			s.table.moveCaller(t, c.sender)
		}
	}
	c.ahead, _ = reader.Peek(reader.Buffered())
	return true
}

// awaitLine buffers all of a version 1 header, since the library refuses one that comes in pieces. It leaves any error to that.
func awaitLine(reader *bufio.Reader) {
	for size := reader.Buffered(); ; size = max(size+1, reader.Buffered()) {
		line, err := reader.Peek(size)
		if err != nil || !bytes.HasPrefix(proxyproto.SIGV1, line[:min(size, len(proxyproto.SIGV1))]) || slices.Contains(line, '\n') {
			return
		}
	}
}
