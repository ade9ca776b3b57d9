package socket

import (
	"bytes"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/tune"
	"tidewater/protocol/tcp"
)

// serveFlood has one loop count the bytes of flood messages, and echo any other. before is the count at the last echo.
func serveFlood(t *testing.T) (f *fixture, flood []byte, before *atomic.Int64) {
	var flooded atomic.Int64
	flood, before = message(string(make([]byte, 100))), new(atomic.Int64)
	f = serve(t, kind{}, Config{Loops: 1}, func(f *fixture) {
		f.onMessage = func(p *peer, data []byte, _ time.Time) {
			if len(data) == 100 {
				flooded.Add(int64(len(flood)))
			} else {
				before.Store(flooded.Load())
				p.Send(data)
			}
		}
	})
	return f, flood, before
}

func unread(p *peer) uint32 { return must(unix.IoctlGetUint32(p.wire.(*polledWire).fd, unix.SIOCINQ)) }

func TestAFloodIsReadInTurnWithTheOthers(t *testing.T) {
	f, flood, before := serveFlood(t)
	flooder, flooding := f.raw(1)
	victim, waiting := f.raw(1)
	// The loop is held until both have bytes waiting. The flood then has two reads, the second twice as long.
	f.loops[0].mu.Lock()
	go func() { _, _ = flooder.Write(bytes.Repeat(flood, 20_000)) }()
	eventually(t, "the flood is in the kernel", func() bool { return unread(flooding) > 3*firstQuantum+1000 })
	must(victim.Write(message("echo")))
	eventually(t, "the message is in the kernel", func() bool { return unread(waiting) > 0 })
	f.loops[0].mu.Unlock()
	if readFrame(t, victim); before.Load() > 3*firstQuantum {
		t.Errorf("%d bytes of the flood were read first", before.Load())
	}
}

func TestTheLoopsReadSideBySide(t *testing.T) {
	var inside [2]atomic.Int32
	var together atomic.Bool
	f := serve(t, kind{}, Config{Loops: 2}, func(f *fixture) {
		f.onMessage = func(p *peer, data []byte, _ time.Time) {
			if inside[p.Loop()].Add(1) > 1 {
				t.Error("two goroutines are one loop")
			}
			time.Sleep(passGap)
			if inside[1-p.Loop()].Load() > 0 {
				together.Store(true)
			}
			inside[p.Loop()].Add(-1)
			p.Send(data)
		}
	})
	var conns []net.Conn
	for range 48 {
		conn, _ := f.raw(1)
		conns = append(conns, conn)
	}
	eventually(t, "both loops run at once", func() bool {
		for _, conn := range conns {
			must(conn.Write(message("echo")))
		}
		for _, conn := range conns {
			readFrame(t, conn)
		}
		return together.Load()
	})
}

func TestCostlyBytesShortenAStreamsQuantum(t *testing.T) {
	quanta := make(chan int, 1000)
	f := serve(t, kind{}, Config{}, func(f *fixture) {
		f.onMessage = func(p *peer, _ []byte, _ time.Time) {
			time.Sleep(longRead)
			quanta <- p.quantum
		}
	})
	conn, _ := f.raw(1)
	must(conn.Write(bytes.Repeat(message(string(make([]byte, 1000))), 50)))
	var last int
	for range 50 {
		last = receive(t, quanta)
	}
	if last != leastQuantum {
		t.Errorf("the quantum is %d", last)
	}
}

func TestBytesStuckInTheKernelAreCharged(t *testing.T) {
	f := serve(t, kind{}, Config{})
	conn, p := f.raw(1)
	_ = conn.(*net.TCPConn).SetReadBuffer(1 << 16)
	for receipt := make([]byte, 2000); p.wire.unsent() < 100_000; {
		if p.Send(receipt) > 0 {
			t.Skip("this kernel holds little")
		}
	}
	eventually(t, "they are charged", func() bool { return f.Stats().BacklogBytes > unseenBytes })
	go func() { _, _ = conn.(*net.TCPConn).WriteTo(new(bytes.Buffer)) }()
	eventually(t, "the charge is lifted", func() bool { return f.Stats().BacklogBytes == 0 })
}

func (p *peer) option(level, name int) int {
	w := p.wire.(*polledWire)
	w.mu.Lock()
	defer w.mu.Unlock()
	return must(unix.GetsockoptInt(w.fd, level, name))
}

func TestAnIdleStreamHasNoGoroutineAndRareKeepAlives(t *testing.T) {
	const streams = 200
	f := serve(t, kind{secure: true}, Config{})
	_, p := f.raw(1)
	before := runtime.NumGoroutine()
	for range streams {
		conn, _ := f.raw(1)
		checkEcho(t, conn)
	}
	eventually(t, "the goroutines end", func() bool { return runtime.NumGoroutine() <= before })
	if s := f.Stats(); s.Streams != streams+1 || s.BacklogBytes != 0 || s.UnfinishedBytes != 0 {
		t.Errorf("the server holds %+v", s)
	}
	on, idle := p.option(unix.SOL_SOCKET, unix.SO_KEEPALIVE), p.option(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
	if on == 0 || idle != 300 {
		t.Errorf("keepalive is %d, after %d s", on, idle)
	}
}

// A caller is not read while it waits for a handshake's permit or for a receipt, and nobody is charged for what the kernel holds.
func TestOnlyAStreamGetsAWideWindow(t *testing.T) {
	room := func(conn net.Conn) (bytes int) {
		_ = must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			bytes = must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF))
		})
		return bytes
	}
	f := serve(t, kind{secure: true}, Config{})
	untouched := f.connect(1)
	eventually(t, "it is accepted", func() bool { return f.Stats().Callers == 1 })
	if got, usual := room(f.table.listCallers()[0].caller.socket), room(untouched); got > usual {
		t.Errorf("a caller may leave %d bytes in the kernel, and any socket %d", got, usual)
	}
	tcp.Widen(untouched)
	_, p := f.raw(1)
	// The kernel's overhead differs a little from socket to socket.
	if got, wide := p.option(unix.SOL_SOCKET, unix.SO_RCVBUF), room(untouched); got < wide/2 {
		t.Errorf("a stream has room for %d bytes, and a widened socket %d", got, wide)
	}
}

func TestAMakerAmongManySmallStreamsGetsTheBytesThatTheyLeave(t *testing.T) {
	f, order, before := serveFlood(t)
	const half = passBytes / leastShare
	conns, peers := make([]net.Conn, 2*half+1), make([]*peer, 2*half+1)
	for i := range conns {
		conns[i], peers[i] = f.raw(1)
	}
	f.loops[0].mu.Lock()
	for i, conn := range conns {
		data := message("echo")
		if i == half {
			data = bytes.Repeat(order, 3*leastShare/len(order))
		}
		must(conn.Write(data))
		eventually(t, "the bytes are in the kernel", func() bool { return int(unread(peers[i])) == len(data) })
	}
	f.loops[0].mu.Unlock()
	if readFrame(t, conns[2*half]); before.Load() <= 2*leastShare {
		t.Errorf("the maker's turn had only %d bytes", before.Load())
	}
}

func TestThePollerHasAProcessorOfItsOwnAndGivesItBack(t *testing.T) {
	cores := runtime.GOMAXPROCS(0)
	t.Run("serving", func(t *testing.T) {
		conn, _ := serve(t, kind{}, Config{}).raw(1)
		checkEcho(t, conn)
		eventually(t, "it is added", func() bool { return runtime.GOMAXPROCS(0) > cores })
		for range 20 { // each collection has to stop it in its sleep
			checkEcho(t, conn)
			runtime.GC()
		}
		if runtime.GOMAXPROCS(0) != cores+1 || tune.Cores() != cores {
			t.Errorf("%d cores became %d processors and %d cores", cores, runtime.GOMAXPROCS(0), tune.Cores())
		}
	})
	if runtime.GOMAXPROCS(0) != cores {
		t.Errorf("%d processors are left of %d", runtime.GOMAXPROCS(0), cores)
	}
}

// Adding one waits for the collection that is under way, which can take a second.
func TestNoReadWaitsForThePollersProcessor(t *testing.T) {
	collected := make(chan struct{})
	defer close(collected)
	addProcessor = func() func() {
		<-collected
		return tune.AddProcessor()
	}
	t.Cleanup(func() { addProcessor = tune.AddProcessor })
	conn, _ := serve(t, kind{}, Config{}).raw(1)
	checkEcho(t, conn)
	checkEcho(t, conn)
}

func TestOnlyDenseReadsMakeAPollerPause(t *testing.T) {
	var flow density
	var now time.Duration
	for _, step := range []struct {
		gap   time.Duration
		dense bool
	}{{passGap, false}, {passGap / (densePass + 1), true}, {passGap, false}, {passGap / 10, true}} {
		var dense bool
		for end := now + 3*densitySpan; now < end; now += step.gap {
			dense = flow.note(now, 1)
		}
		if dense != step.dense {
			t.Errorf("reads every %v count as dense: %t", step.gap, dense)
		}
	}
	if flow.note(now+time.Second, 1) {
		t.Error("the first read after a silence counts as dense")
	}
}
