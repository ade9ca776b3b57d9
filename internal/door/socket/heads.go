package socket

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"
)

var (
	manyHeaders = fmt.Sprintf("a request may have at most %d headers", maxHeaders)
	httpVersion = regexp.MustCompile(`HTTP/\d\.\d\r?\n`)
)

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
	refusal  sync.Once

	lines int    // of the head that is arriving
	tail  string // of the line that is arriving
}

func (s *Server) headsOf(conn halfCloser) *heads {
	return &heads{halfCloser: conn, patience: s.patience.write}
}

func (h *heads) Read(p []byte) (int, error) {
	if h.lines > maxHeaders+2 { // with the first line, and Host
		h.refusal.Do(func() { // The connection ends, whether or not this arrives.
			_ = h.SetWriteDeadline(time.Now().Add(h.patience))
			_, _ = io.WriteString(h, "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n\r\n"+manyHeaders)
		})
		return 0, io.EOF
	}
	n, err := h.halfCloser.Read(p)
	h.count(p[:n])
	return n, err
}

// count takes the next bytes. A head begins with a line that ends in HTTP's version, and ends with an empty one.
func (h *heads) count(text []byte) {
	const ending = len("HTTP/1.1\r\n")
	for part := range bytes.Lines(text) {
		h.tail += string(part[max(len(part)-ending, 0):])
		h.tail = h.tail[max(len(h.tail)-ending, 0):]
		if !strings.HasSuffix(h.tail, "\n") {
			return
		}
		switch {
		case h.tail == "\n" || h.tail == "\r\n":
			h.lines = 0
		case h.lines > 0 || httpVersion.MatchString(h.tail):
			h.lines++
		}
		h.tail = ""
	}
}

// secureHeads is heads over TLS.
type secureHeads struct {
	*heads
	tls *tls.Conn
}

func (s secureHeads) ConnectionState() tls.ConnectionState { return s.tls.ConnectionState() }
