package executor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/store/disk"
)

func TestAReaderThatStopsHoldsLittleOfTheKernelsMemory(t *testing.T) {
	t.Parallel()
	listener := must(Listen("127.0.0.1:0"))
	defer listener.Close()
	reader := must(net.Dial("tcp", listener.Addr().String()))
	defer reader.Close()
	writer := must(listener.Accept())
	defer writer.Close()
	must(0, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	if taken, _ := writer.Write(make([]byte, 8<<20)); taken > 1<<20 { // that includes the reader's own buffer
		t.Errorf("the kernel took %d bytes", taken)
	}
}

// It changes the process's limit, so it is not parallel.
func TestReadersLeaveFilesForTheFolder(t *testing.T) {
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	defer func() { must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	const files = 1024
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}))
	if _, connections := readerLimits(); connections > files-ownFiles || New(Config{}).mail.room >= connections {
		t.Errorf("it takes %d connections, and %d streams", connections, New(Config{}).mail.room)
	}
}

// It changes the process's limit, so it is not parallel.
func TestIdleCallersKeepNoReaderWaiting(t *testing.T) {
	var limit syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	defer func() { must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: ownFiles, Max: limit.Max}))
	listener, s := must(Listen("127.0.0.1:0")), openSums(t, t.TempDir(), disk.NewMemory(1))
	defer listener.Close()
	go http.Serve(listener, s) //nolint:errcheck,gosec // With no timeouts, as in the manual.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, connections := readerLimits()
	open := func() *websocket.Conn {
		socket, _, err := websocket.Dial(ctx, fmt.Sprintf("ws://%v?from=0&owner=%v", listener.Addr(), keyOf(0)), nil) //nolint:bodyclose // Dial closes it
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.CloseNow() })
		receive(t, socket) // Dial can return before the server has marked the stream.
		return socket
	}
	before := open()
	for range 2 * connections {
		defer must(net.Dial("tcp", listener.Addr().String())).Close()
	}
	after := open()
	must(0, errors.Join(s.feed(1, unevenCall), s.Sync()))
	for _, socket := range []*websocket.Conn{before, after} {
		for len(receive(t, socket).Events) == 0 {
			continue
		}
	}
}
