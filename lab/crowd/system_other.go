//go:build !linux

package crowd

import (
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// poller asks about every socket in every pass, so it suits only a small crowd.
type poller struct{ sockets []unix.PollFd }

func newPoller() (*poller, error) { return new(poller), nil }

func (p *poller) add(fd int) error {
	p.sockets = append(p.sockets, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

func (p *poller) remove(fd int) {
	p.sockets = slices.DeleteFunc(p.sockets, func(s unix.PollFd) bool { return int(s.Fd) == fd })
}

// poll does not wait.
func (p *poller) poll(visit func(fd int)) {
	if count, _ := unix.Poll(p.sockets, 0); count <= 0 {
		return
	}
	for _, socket := range slices.Clone(p.sockets) { // visit may remove one
		if socket.Revents != 0 {
			visit(int(socket.Fd))
		}
	}
}

func (p *poller) close() {}

func sleep(d time.Duration) { time.Sleep(d) }

func prepare(*net.Dialer, string, int) {}
