package socket

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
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
			"folded lines":       "a: b\r\n" + names(" c%d\r\n", maxHeaders+1) + "\r\n",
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
		must(io.WriteString(conn, healthHead+"\r\nGET /health HTTP/1.1\r\nHost: door\r\n"+names("a%d:\r\n", 3*maxHeaders)))
		answers, err := io.ReadAll(conn)
		if os.IsTimeout(err) || !strings.HasPrefix(string(answers), "HTTP/1.1 200") || !strings.Contains(string(answers), manyHeaders) {
			t.Errorf("the connection gave %q, and then %v", answers, err)
		}
	})
}

func TestABodyOfManyLinesLeavesItsConnectionOpen(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{})
		conn, body := f.secured(f.connect(1)), names("\"a%d\": \"HTTP/1.1\",\n", maxHeaders+50)
		for range 3 {
			if status := request(conn, fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", healthHead, len(body), body)); status != http.StatusOK {
				t.Fatalf("it got %d", status)
			}
		}
	})
}

func FuzzHeadsCountAlikeHoweverTheyAreCut(f *testing.F) {
	f.Add([]byte(healthHead+"\r\nbody\n"+healthHead+"a:\n"), 20)
	f.Add([]byte(healthHead+names("a%d:\r\n", 2*maxHeaders)), 7)
	f.Fuzz(func(t *testing.T, text []byte, size int) {
		var whole, cut heads
		kept := whole.count(text)
		for part := range slices.Chunk(text, max(size, 1)) {
			kept -= cut.count(part)
		}
		if whole.lines != cut.lines || kept != 0 {
			t.Errorf("it counts %d lines at once, and %d in parts; it keeps %d more bytes at once", whole.lines, cut.lines, kept)
		}
	})
}
