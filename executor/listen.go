package executor

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewater/internal/net/lobby"
)

const (
	maxStreams = 10_000
	// ownFiles are kept from readers, for the folder and the feed.
	ownFiles = 512
	// maxUnsent bounds what waits in the kernel for one reader. It does not bound what is on its way.
	maxUnsent = 32 << 10
)

// readerLimits fits readers into the process's limit on open files. It leaves connections beside the streams, to refuse more of those with a reason.
func readerLimits() (streams, connections int) {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // on failure, assume the traditional limit
	files := int(min(limit.Cur, 1<<28))
	connections = min(max(files-ownFiles, files/4), maxStreams*6/5)
	return connections * 5 / 6, connections
}

// Listen returns a listener for serving an Executor. It takes 12,000 connections at a time, or fewer if the process would run out of files.
// Past that, the oldest that is no stream makes room.
// With another listener, each reader that stops reading can hold megabytes of the kernel's memory.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) // a sandbox may lack it
		})
	}}
	config.SetMultipathTCP(false) // only plain connections inherit that
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	_, connections := readerLimits()
	return lobby.Limit(listener, connections), nil
}

// keeper has a connection hold its place at such a listener once it becomes a stream.
type keeper struct{ http.ResponseWriter }

// WriteHeaderNow is passed on for Gin, which otherwise never sends the upgrade's answer.
func (k keeper) WriteHeaderNow() {
	if lazy, ok := k.ResponseWriter.(interface{ WriteHeaderNow() }); ok {
		lazy.WriteHeaderNow()
	}
}

func (k keeper) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(k.ResponseWriter).Hijack()
	lobby.Keep(conn)
	return conn, buffers, err
}
