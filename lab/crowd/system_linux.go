package crowd

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// poller finds the sockets that have something to read, at a cost that does not grow with the idle ones.
type poller struct {
	fd     int
	events [512]unix.EpollEvent
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{fd: fd}, os.NewSyscallError("epoll_create1", err)
}

func (p *poller) add(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

// poll does not wait.
func (p *poller) poll(visit func(fd int)) {
	count, _ := unix.EpollWait(p.fd, p.events[:], 0) // an interrupted call is made again in the next pass
	for i := range count {
		visit(int(p.events[i].Fd))
	}
}

func (p *poller) close() { unix.Close(p.fd) }

// sleep is finer than the runtime's timers, which are good to about a millisecond.
func sleep(d time.Duration) {
	length := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&length, nil)
}

// prepare gives a client on loopback an address of its own, as a real one has, so that ports cannot run out. It also
// has the kernel end a connection whose writes go unacknowledged, since one that is only written to has no other sign.
func prepare(dialer *net.Dialer, door string, number int) {
	host, _, _ := net.SplitHostPort(door)
	if ip := net.ParseIP(host).To4(); ip.IsLoopback() {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, byte(1+number>>16%254), byte(number>>8), byte(number))}
	}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		var refusal error
		err := raw.Control(func(fd uintptr) {
			refusal = errors.Join(
				unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
				unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadAfter.Milliseconds())))
		})
		return errors.Join(err, refusal)
	}
}
