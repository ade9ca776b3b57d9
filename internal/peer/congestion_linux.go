package peer

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

func setCongestion(socket *net.TCPConn, controller string) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var refusal error
	err = raw.Control(func(fd uintptr) {
		refusal = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, controller)
	})
	return errors.Join(err, refusal)
}
