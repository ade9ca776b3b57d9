package monitor

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// serve returns what opens a connection to an admin port, and asks for a path unless that is empty.
func serve(t *testing.T, collect Collector) (call func(path string) net.Conn) {
	listener, registry := must(net.Listen("tcp", "127.0.0.1:0")), NewRegistry()
	registry.MustRegister(collect)
	go Serve(t.Context(), listener, registry, http.NotFoundHandler(), nil) //nolint:errcheck // The calls would fail.
	return func(path string) net.Conn {
		conn := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		must(0, conn.SetDeadline(time.Now().Add(8*time.Second))) // before the server tires of an idle caller
		if path != "" {
			must(io.WriteString(conn, "GET "+path+" HTTP/1.0\r\n\r\n"))
		}
		return conn
	}
}

func wantStatus(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	if line, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, want) {
		t.Fatalf("the answer is %q, and not %s: %v", line, want, err)
	}
}

func TestTheOldestCallersMakeRoomForAHealthCheck(t *testing.T) {
	call := serve(t, func(Scrape) {})
	var idle []net.Conn
	for range 3 * maxCallers {
		idle = append(idle, call(""))
	}
	wantStatus(t, call("/health/live"), "200")
	for i, conn := range idle[:2*maxCallers] {
		if _, err := io.ReadAll(conn); err != nil {
			t.Fatalf("caller %d still holds a file: %v", i, err)
		}
	}
}

func TestScrapesPastTheLimitAreRefused(t *testing.T) {
	began := make(chan struct{}, maxScrapes+1)
	call := serve(t, func(Scrape) { began <- struct{}{}; <-t.Context().Done() })
	for range maxScrapes {
		call("/metrics")
		<-began
	}
	wantStatus(t, call("/metrics"), "503")
	wantStatus(t, call("/health/live"), "200")
}

func TestProfilesPastTheLimitAreRefused(t *testing.T) {
	call, statuses := serve(t, func(Scrape) {}), make(chan string, maxScrapes+1)
	for range cap(statuses) {
		conn := call("/debug/pprof/threadcreate?seconds=60")
		go func() { line, _ := bufio.NewReader(conn).ReadString('\n'); statuses <- line }()
	}
	if first := <-statuses; !strings.Contains(first, "503") {
		t.Errorf("the first answer is %q", first)
	}
	wantStatus(t, call("/metrics"), "200")
}
