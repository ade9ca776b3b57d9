package socket

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

var manyHeaders = fmt.Sprintf("a request may have at most %d headers", maxHeaders)

// fewHeaders refuses a request that has too many headers, or declares too many trailers.
func fewHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		count := len(r.Trailer)
		for _, values := range r.Header {
			count += len(values)
		}
		if count > maxHeaders {
			http.Error(w, manyHeaders, http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// halfCloser is a transport, with or without TLS.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// heads is a caller as net/http sees it. It bounds the lines of a request's head
// while that arrives, since net/http bounds only its bytes.
type heads struct {
	halfCloser
	patience time.Duration // to take a refusal

	arriving    bool
	lines, last int // of the head so far, and of the last read
}

func (s *Server) headsOf(conn halfCloser) *heads {
	return &heads{halfCloser: conn, patience: s.patience.write}
}

// enter is told each state of the connection, between reads.
func (h *heads) enter(state http.ConnState) {
	switch state {
	case http.StateNew, http.StateIdle:
		h.arriving, h.lines = true, 0
	case http.StateActive:
		h.arriving = false
	default:
	}
}

func (h *heads) Read(p []byte) (int, error) {
	const maxLines = maxHeaders + 2 // with the first line, and Host
	switch {
	case !h.arriving:
	case h.lines > maxLines:
		_ = h.SetWriteDeadline(time.Now().Add(h.patience)) // the connection ends in any case
		_ = (&http.Response{StatusCode: http.StatusRequestHeaderFieldsTooLarge, ProtoMajor: 1, ProtoMinor: 1, Body: io.NopCloser(strings.NewReader(manyHeaders))}).Write(h)
		return 0, io.EOF
	case h.last > maxLines: // They came with the last request, and may belong to this one.
		return 0, io.EOF
	}
	n, err := h.halfCloser.Read(p)
	if len(p) > 1 { // net/http reads one byte to see whether the caller has hung up.
		h.last = bytes.Count(p[:n], []byte{'\n'})
		h.lines += h.last
	}
	return n, err
}

// secureHeads is heads over TLS.
type secureHeads struct {
	*heads
	tls *tls.Conn
}

func (s secureHeads) ConnectionState() tls.ConnectionState { return s.tls.ConnectionState() }
