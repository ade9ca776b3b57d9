package tcp

import (
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A flow asks the kernel how it fares once in lookEvery bytes. A window counts
	// packets, so each write counts for a full one at least.
	lookEvery, packetSize = 32 << 10, 1500
	// BBR all but stops for a round trip every 10 s, to measure the empty path. A flow with nothing
	// unsent is not what fills the path, so it starts BBR afresh before then. It prefers to do so
	// between repairs, since a start during one loses the spare part of the window.
	renewAfter, renewBy = 4 * time.Second, 8 * time.Second
	// repairNone is the kernel's TCP_CA_Open.
	repairNone = 0
)

// Flow keeps up a sender's rate on a link that loses packets. Cubic sends a burst at once, but
// cuts its window at every loss. So a connection has Cubic until it has both lost a packet and had
// to wait for its window, and BBR from then on. journal/long-links.md has the measurements.
//
// The zero value is ready for use, by one writer at a time.
type Flow struct {
	unseen  int
	renewed time.Time // zero until it has asked for BBR
	refused bool
}

// Sending is called before each write to the socket. It seldom makes a system call.
func (f *Flow) Sending(fd, size int) {
	if f.unseen += max(size, packetSize); f.unseen < lookEvery || f.refused {
		return
	}
	f.unseen = 0
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	for _, name := range f.choose(info, time.Now()) {
		f.refused = f.refused || unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) != nil
	}
}

// choose returns the controllers to ask for, in turn.
func (f *Flow) choose(info *unix.TCPInfo, now time.Time) []string {
	waiting, age := info.Notsent_bytes > 0, now.Sub(f.renewed)
	switch {
	case f.renewed.IsZero():
		if waiting && info.Total_retrans > 0 {
			f.renewed = now
			return []string{"bbr"}
		}
	case !waiting && (age > renewBy || age > renewAfter && info.Ca_state == repairNone):
		f.renewed = now
		return []string{"reno", "bbr"} // asking for the one in use does nothing, and anyone may have Reno
	}
	return nil
}

// Steered gives a TCP connection a Flow and makes it Eager, and returns any other as it is.
func Steered(conn net.Conn) net.Conn {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	return &steered{TCPConn: socket, raw: raw}
}

type steered struct {
	*net.TCPConn
	raw  syscall.RawConn
	flow Flow // guarded by the socket's own lock on writing
}

// transfer reads or writes without waiting. Were the scheduler told of the call, it
// would wake a thread to watch over it, which costs more than the call.
func transfer(call, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

func (s *steered) TryWrite(b []byte) (n int) {
	_ = s.raw.Write(func(fd uintptr) bool {
		s.flow.Sending(int(fd), len(b))
		n, _ = transfer(unix.SYS_WRITE, fd, b)
		return true
	})
	return n
}

func (s *steered) Read(b []byte) (n int, err error) {
	var errno syscall.Errno
	err = s.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, b)
		return errno != unix.EAGAIN
	})
	switch {
	case err == nil && errno != 0:
		err = &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: errno}
	case err == nil && n == 0 && len(b) > 0:
		err = io.EOF
	}
	return n, err
}

func (s *steered) Write(b []byte) (written int, err error) {
	// A long write may wait for many round trips, and the flow must be looked at meanwhile.
	for written < len(b) && err == nil {
		piece, n := b[written:min(len(b), written+4*lookEvery)], 0
		_ = s.raw.Write(func(fd uintptr) bool { // the write that follows fails for the same reason
			s.flow.Sending(int(fd), len(piece))
			return true
		})
		n, err = s.TCPConn.Write(piece)
		written += n
	}
	return written, err
}
