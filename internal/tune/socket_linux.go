package tune

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// window is the receive window that a connection may have from its start: a
// third of a second of 25 MB/s. It is a limit, and reserves no memory.
const window = 8 << 20

// maxUnsent bounds what waits in the kernel. The rest of a backlog stays with its
// sender, which can drop what has gone stale.
const maxUnsent = 512 << 10

// Socket prepares a TCP connection for bursts, and leaves any other alone. The
// connection still works if the kernel refuses the congestion controller.
func Socket(conn net.Conn, congestion string) error {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	err = raw.Control(func(fd uintptr) {
		// The kernel widens a receive window by at most twice a round trip, so a
		// step in the load would queue at the sender for a second. Asking for a high
		// low-water mark widens it at once and, unlike SO_RCVBUF, needs no privilege
		// and leaves it free to grow.
		refusal = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, window),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent),
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion))
	})
	return errors.Join(err, refusal)
}
