package tcp

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// window is the receive window that a connection may have from its start: a third of
// a second of 25 MB/s. The kernel allows half of tcp_rmem's limit at most, often 3 MiB.
const window = 8 << 20

// maxUnsent bounds what waits in the kernel. The rest of a backlog stays with its
// sender, which can drop what has gone stale.
const maxUnsent = 512 << 10

// Widen lets the other end of a TCP connection send a burst at once. That end can then
// leave as much in the kernel, whenever the connection is not read.
//
// The kernel widens a receive window by at most twice a round trip, so a step in the
// load would queue at the sender for a second. Asking for a high low-water mark widens
// it at once and, unlike SO_RCVBUF, needs no privilege and leaves it free to grow.
func Widen(conn net.Conn) {
	_ = control(conn, func(fd int) error { // only speed depends on it
		return errors.Join(
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, window),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
	})
}

// TuneSending is Tune without Widen.
func TuneSending(conn net.Conn, congestion string) error {
	return control(conn, func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent),
			unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion))
	})
}

func control(conn net.Conn, set func(fd int) error) error {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	_ = raw.Control(func(fd uintptr) { refusal = set(int(fd)) }) // fails only once it is closed, which its next use reports
	return refusal
}
