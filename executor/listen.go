package executor

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"
)

const (
	// maxConnections leaves room beside the streams, to refuse more of them with a reason.
	maxConnections = maxStreams + 2000
	// maxUnsent bounds what waits in the kernel for one reader. It does not bound what is on its way.
	maxUnsent = 32 << 10
)

// Listen returns a listener for serving an Executor. It takes 12,000 connections at a time.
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
	return netutil.LimitListener(listener, maxConnections), nil
}
