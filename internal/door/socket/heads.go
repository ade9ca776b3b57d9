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
)

var (
	manyHeaders = fmt.Sprintf("a request may have at most %d headers", maxHeaders)
	httpVersion = regexp.MustCompile(`HTTP/\d\.\d\r?\n`)
	// overflow ends a head so that fewHeaders refuses it, even if net/http folds or drops the lines before.
	overflow = strings.Repeat("x:\r\n", maxHeaders+1) + "Connection: close\r\n\r\n"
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

// heads is a caller as net/http sees it. It bounds the lines of a request's head while that arrives,
// since net/http bounds only its bytes. Past the bound, the caller seems to send overflow and no more.
type heads struct {
	halfCloser

	lines int       // of the head that is arriving
	tail  string    // of the line that is arriving
	rest  io.Reader // replaces the caller once a head is cut short
}

func (h *heads) Read(p []byte) (int, error) {
	if h.rest != nil {
		return h.rest.Read(p)
	}
	n, err := h.halfCloser.Read(p)
	return h.count(p[:n]), err
}

// count takes the next bytes, and returns how many come before any cut.
// A head begins with a line that ends in HTTP's version, and ends with an empty one.
func (h *heads) count(text []byte) (kept int) {
	const ending = len("HTTP/1.1\r\n")
	for part := range bytes.Lines(text) {
		if h.rest != nil {
			break
		}
		kept += len(part)
		h.tail += string(part[max(len(part)-ending, 0):])
		h.tail = h.tail[max(len(h.tail)-ending, 0):]
		if !strings.HasSuffix(h.tail, "\n") {
			break
		}
		switch {
		case h.tail == "\n" || h.tail == "\r\n":
			h.lines = 0
		case h.lines > 0 || httpVersion.MatchString(h.tail):
			h.lines++
		}
		if h.tail = ""; h.lines > maxHeaders+2 { // with the first line, and Host
			h.rest = strings.NewReader(overflow)
		}
	}
	return kept
}

// secureHeads is heads over TLS.
type secureHeads struct {
	*heads
	tls *tls.Conn
}

func (s secureHeads) ConnectionState() tls.ConnectionState { return s.tls.ConnectionState() }
