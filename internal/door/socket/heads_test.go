package socket

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

const healthHead = "HEAD /health HTTP/1.1\r\nHost: door\r\n"

// names repeats a pattern, each time with another number.
func names(pattern string, count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, pattern, i)
	}
	return text.String()
}

func TestARequestWithVeryManyHeadersIsRefused(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{})
		for what, rest := range map[string]string{
			"headers":            names("a%d:\r\n", maxHeaders+1) + "\r\n",
			"unfinished headers": names("a%d:\r\n", maxHeaders+1),
			"declared trailers":  "Transfer-Encoding: chunked\r\nTrailer: " + names("a%d,", maxHeaders+1) + "\r\n\r\n0\r\n\r\n",
		} {
			if status := request(f.secured(f.connect(1)), healthHead+rest); status != http.StatusRequestHeaderFieldsTooLarge {
				t.Errorf("too many %s got %d", what, status)
			}
		}
	})
}

func TestEachRequestOfAConnectionMayHaveAllItsHeaders(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{})
		conn := f.secured(f.connect(1))
		for range 3 {
			must(io.WriteString(conn, healthHead+names("a%d: "+strings.Repeat("b", 100)+"\r\n", maxHeaders)))
			if status := request(conn, "\r\n"); status != http.StatusOK {
				t.Fatalf("the most headers got %d", status)
			}
		}
	})
}

func TestHeadersCannotWaitBehindAnotherRequest(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{}, func(f *fixture) { f.patience.handshake = time.Hour })
		conn := f.secured(f.connect(1))
		must(io.WriteString(conn, healthHead+"\r\n"+healthHead+names("a%d:\r\n", 3*maxHeaders)))
		if answers, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(answers), "HTTP/1.1 200") {
			t.Errorf("the connection gave %q, and then %v", answers, err)
		}
	})
}
