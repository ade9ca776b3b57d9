package socket

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/tune"
	"tidewater/protocol/prefetch"
	"tidewater/protocol/tcp"
)

// poller reads one loop's TCP sockets through epoll. The pollers share nothing, so reading has no serial stage.
//
// A read is a stamp, so it must not wait behind other work, and Go's scheduler has no priorities.
// So while messages keep coming the poller sleeps in the kernel on a processor of its own.
//
// Waking a thread costs more than reading a message. So while they come densely, passes begin passGap apart.
//
// Events are level-triggered, so the kernel puts a socket that still has bytes
// behind the others that are ready. No read or write here can block, so they are made
// raw: the others wake the runtime's monitor, and may lose the processor.
type poller struct {
	loop    *loop
	fd      int
	stopper int // an eventfd
	done    chan struct{}
	room    []byte
	seats   []seat // by descriptor, under the loop's lock
}

type seat struct {
	wire *polledWire
	conn *Conn // the wire's, which can be fetched without waiting for that
}

// pass is one read for each ready socket.
type pass struct {
	share, spare int  // bytes for each stream, and for those that need more
	unfinished   bool // a socket has more
}

// density says whether reads came densely in the last whole densitySpan.
type density struct {
	since time.Duration
	reads int
	dense bool
}

func (d *density) note(now time.Duration, reads int) (dense bool) {
	if span := now - d.since; span >= densitySpan {
		*d = density{since: now, dense: d.reads >= densePass*int(span/passGap)}
	}
	d.reads += reads
	return d.dense
}

func (p *poller) start(l *loop, rest func(worked time.Duration)) (err error) {
	if p.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	if p.stopper, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		return errors.Join(os.NewSyscallError("eventfd", err), unix.Close(p.fd))
	}
	if err = unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, p.stopper, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(p.stopper)}); err != nil {
		return errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(p.stopper), unix.Close(p.fd))
	}
	p.loop, p.room, p.done = l, make([]byte, maxQuantum), make(chan struct{})
	go p.run(rest)
	return nil
}

// stop is called once every wire is closed, so its event comes alone.
func (p *poller) stop() {
	_, _ = unix.Write(p.stopper, binary.NativeEndian.AppendUint64(nil, 1)) // it fails only if the count overflows
	<-p.done
	_, _ = unix.Close(p.stopper), unix.Close(p.fd)
}

var addProcessor = tune.AddProcessor // a test makes it slow

func (p *poller) run(rest func(worked time.Duration)) {
	defer close(p.done)
	room := make([]unix.EpollEvent, 512)
	events := p.wait(room, 0)
	if int(events[0].Fd) == p.stopper {
		return // a core whose clients all use other doors needs no more processors
	}
	// Adding one waits for any collection that is under way, and reads must not.
	var hold atomic.Int64
	added := make(chan func(), 1)
	go func() {
		remove := addProcessor()
		hold.Store(int64(holdProcessor))
		added <- remove
	}()
	defer func() { (<-added)() }()
	for flow := (density{}); int(events[0].Fd) != p.stopper; events = p.wait(room, time.Duration(hold.Load())) {
		began := time.Since(epoch)
		// Most streams need far less than an equal share, and a maker among them far more.
		in := pass{share: max(passBytes/len(events), leastShare), spare: passBytes}
		for i, event := range events {
			p.handle(event, events[i+1:], &in)
		}
		took := time.Since(epoch) - began
		if flow.note(began, len(events)) && !in.unfinished && took < passGap {
			gap := unix.NsecToTimespec(int64(passGap - took))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&gap)), 0, 0) // a signal only ends it early
		}
		rest(took)
	}
}

// wait returns the next events, and keeps its processor for up to hold. When the runtime needs that, as
// to start a collection, its signal ends the sleep, and the goroutine yields as it reads the clock.
func (p *poller) wait(room []unix.EpollEvent, hold time.Duration) []unix.EpollEvent {
	for end := time.Since(epoch) + hold; ; {
		var n uintptr
		var errno syscall.Errno
		// Only a direct call keeps room in place while its address is a number.
		if left := (end - time.Since(epoch)).Round(time.Millisecond).Milliseconds(); left > 0 {
			n, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), uintptr(left), 0, 0)
		} else {
			n, _, errno = unix.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), forever, 0, 0)
		}
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			panic(os.NewSyscallError("epoll_pwait", errno))
		case n > 0:
			return room[:n]
		}
	}
}

const forever = ^uintptr(0) // a timeout of -1

// handle may be given an event of a closed socket whose number has been reused. That does no harm.
//
// The stream's state comes into the cache while the kernel reads, and so does what the next event needs before its read.
func (p *poller) handle(event unix.EpollEvent, later []unix.EpollEvent, in *pass) {
	p.loop.mu.Lock()
	defer p.loop.mu.Unlock()
	if len(later) > 0 {
		if next := p.seats[later[0].Fd]; next.wire != nil {
			prefetch.Value(next.wire)
			prefetch.Value(&next.conn.ended)
		}
	}
	w, c := p.seats[event.Fd].wire, p.seats[event.Fd].conn
	if w == nil {
		return
	}
	w.footprint.fetch()
	if event.Events&^unix.EPOLLIN != 0 {
		w.wakeWriter()
	}
	if event.Events == unix.EPOLLOUT || !w.reading.Load() {
		return
	}
	if c.ended.Load() {
		w.setReading(false) // or it would be ready until it is closed
		return
	}
	room := p.room[:min(in.share+in.spare/spareParts, c.quantum)]
	n, errno := transfer(unix.SYS_RECVFROM, int(event.Fd), room, 0)
	in.spare, in.unfinished = in.spare-max(n-in.share, 0), in.unfinished || n == len(room)
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		c.handleRead(nil, false, os.NewSyscallError("read", errno))
	case n == 0:
		c.handleRead(nil, false, io.EOF)
	default:
		c.handleRead(room[:n], n == len(room), nil)
	}
}

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// adopt takes charge of socket, and closes it on failure.
func (p *poller) adopt(c *Conn, socket net.Conn) (wire, error) {
	bare, ok := socket.(*net.TCPConn)
	if !ok {
		return newBlockingWire(c, socket), nil
	}
	// Go's poller would still be woken by every packet, and only closing takes a descriptor out of it.
	fd, err := detach(bare)
	if err != nil {
		return nil, err
	}
	w := &polledWire{conn: c, poller: p, fd: fd}
	p.set(fd, seat{w, c})
	return w, nil
}

// detach closes socket, and returns a descriptor of its own.
func detach(socket *net.TCPConn) (own int, _ error) {
	defer socket.Close()
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var dupErr error
	err = raw.Control(func(fd uintptr) { own, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return own, cmp.Or(err, dupErr)
}

func (p *poller) set(fd int, s seat) {
	p.loop.mu.Lock()
	defer p.loop.mu.Unlock()
	if fd >= len(p.seats) {
		p.seats = append(p.seats, make([]seat, fd+1-len(p.seats))...)
	}
	p.seats[fd] = s
}

// polledWire is a descriptor that a poller watches.
type polledWire struct {
	conn      *Conn
	poller    *poller
	reading   atomic.Bool
	footprint footprint // of a read; under the loop's lock

	mu       sync.Mutex
	fd       int           // -1 once closed
	events   uint32        // that epoll watches for
	writable chan struct{} // not nil while a writer waits
	flow     tcp.Flow
}

// watch tells epoll what is wanted now. A socket with no wants is taken out,
// because epoll reports a broken one whatever is asked.
func (w *polledWire) watch() {
	var events uint32
	if w.reading.Load() {
		events |= unix.EPOLLIN
	}
	if w.writable != nil {
		events |= unix.EPOLLOUT
	}
	op := unix.EPOLL_CTL_MOD
	switch {
	case w.fd < 0 || events == w.events:
		return
	case events == 0:
		op = unix.EPOLL_CTL_DEL
	case w.events == 0:
		op = unix.EPOLL_CTL_ADD
	}
	w.events = events
	if err := unix.EpollCtl(w.poller.fd, op, w.fd, &unix.EpollEvent{Events: events, Fd: int32(w.fd)}); err != nil {
		go w.conn.end(os.NewSyscallError("epoll_ctl", err)) // the caller may hold the Conn's lock
	}
}

func (w *polledWire) expect(read footprint) { w.footprint = read }

func (w *polledWire) setReading(on bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reading.Store(on)
	w.watch()
}

func (w *polledWire) wakeWriter() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wakeWriterLocked()
}

func (w *polledWire) wakeWriterLocked() {
	if w.writable != nil {
		close(w.writable)
		w.writable = nil
	}
	w.watch()
}

func (w *polledWire) tryWrite(p []byte) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flow.Sending(w.fd, len(p))
	n, _ := transfer(unix.SYS_SENDTO, w.fd, p, unix.MSG_NOSIGNAL)
	return n
}

func (w *polledWire) write(p []byte) error {
	for {
		w.mu.Lock()
		w.flow.Sending(w.fd, len(p))
		n, errno := transfer(unix.SYS_SENDTO, w.fd, p, unix.MSG_NOSIGNAL)
		if p = p[n:]; len(p) == 0 {
			w.mu.Unlock()
			return nil
		}
		if errno != 0 && errno != unix.EAGAIN {
			w.mu.Unlock()
			return os.NewSyscallError("write", errno)
		}
		writable := make(chan struct{})
		w.writable = writable
		w.watch()
		w.mu.Unlock()
		<-writable
	}
}

func (w *polledWire) unsent() int { return w.queued(unix.SIOCOUTQNSD) }
func (w *polledWire) unread() int { return w.queued(unix.SIOCINQ) }

func (w *polledWire) queued(queue uint) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	n, _ := unix.IoctlGetUint32(w.fd, queue) // zero if it is closed
	return int(n)
}

func (w *polledWire) close(reset bool) {
	w.poller.set(w.fd, seat{})
	w.mu.Lock()
	defer w.mu.Unlock()
	// Closing alone would leave it in epoll while a child process, just forked, shares it.
	w.reading.Store(false)
	w.wakeWriterLocked()
	if reset {
		_ = unix.SetsockoptLinger(w.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // it is closed either way
	}
	_ = unix.Close(w.fd)
	w.fd = -1
}
