package socket

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
)

func TestSilentConnectionsLockNobodyOut(t *testing.T) {
	for _, secure := range []bool{false, true} {
		f := serve(t, kind{secure: secure, wrapped: true}, Config{MaxConns: 32})
		stream, _ := f.raw(9)
		patient := f.connect(2)
		first := f.connect(9)
		for range 200 {
			f.connect(9)
		}
		expectEnd(t, first)
		for _, host := range []byte{3, 9} {
			f.checkHealth(f.web(host))
			newcomer, _ := f.raw(host)
			checkEcho(t, newcomer)
		}
		checkEcho(t, stream)
		if status := request(f.secured(patient), upgradeRequest); status != http.StatusSwitchingProtocols {
			t.Errorf("the oldest caller, from a quiet address, gets %d", status)
		}
		if s := f.Stats(); s.Streams+s.Callers > 32 {
			t.Errorf("the server holds %+v", s)
		}
	}
}

func TestOneAddressMayFillTheServerUntilOthersCome(t *testing.T) {
	f := serve(t, kind{wrapped: true}, Config{MaxConns: 16, MaxStreams: 10})
	var crowd []net.Conn
	for range 10 {
		conn, _ := f.raw(9)
		crowd = append(crowd, conn)
	}
	full := func(host byte) bool { return request(f.connect(host), upgradeRequest) == http.StatusServiceUnavailable }
	if !full(9) {
		t.Error("a full server took another stream")
	}
	f.checkHealth(f.web(9))
	for i := range 5 {
		conn, _ := f.raw(2)
		checkEcho(t, conn)
		expectEnd(t, crowd[9-i])
	}
	if !full(2) {
		t.Error("an address got more than an equal share")
	}
	for _, conn := range crowd[:5] {
		checkEcho(t, conn)
	}
}

func TestAHostCannotHideInItsIPv6Network(t *testing.T) {
	var c census[int]
	for i, address := range []string{"2001:db8::1", "10.0.0.1", "2001:db8:0:1::1", "2001:db8::2:3"} {
		c.add(netip.MustParseAddr(address), i)
	}
	if c.most() != 2 || c.heaviest().Back().Value != 3 || len(c.ranking) != 3 {
		t.Errorf("there are %d sources, with at most %d members", len(c.ranking), c.most())
	}
}

func TestSlowHandshakesEnd(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{}, func(f *fixture) { f.patience.handshake = 50 * time.Millisecond })
		silent, slow := f.connect(1), f.connect(1)
		must(slow.Write([]byte{22, 3, 1}))
		expectEnd(t, silent)
		expectEnd(t, slow)
	})
}

func TestHandshakesTakeTurnsAndStreamsDoNotWaitForThem(t *testing.T) {
	var computing, most atomic.Int32
	var gate sync.RWMutex
	f := serve(t, kind{secure: true}, Config{}, func(f *fixture) {
		f.permits = newPermits(2)
		f.config.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			most.Store(max(most.Load(), computing.Add(1)))
			defer computing.Add(-1)
			gate.RLock()
			defer gate.RUnlock()
			return nil, nil
		}
	})
	// Those that wait for their clients hold no permit.
	for range 10 {
		must(f.connect(1).Write([]byte{22, 3, 1}))
	}
	stream, _ := f.raw(1)
	gate.Lock()
	var wg sync.WaitGroup
	for range 20 {
		wg.Go(func() { f.checkHealth(f.web(1)) })
	}
	eventually(t, "the permits are taken", func() bool { return computing.Load() >= 2 && f.Stats().Callers == 30 })
	for range 100 {
		checkEcho(t, stream)
	}
	gate.Unlock()
	if wg.Wait(); most.Load() > 2 {
		t.Errorf("%d handshakes ran at once", most.Load())
	}
}

func TestAMessageMustFinishButAStreamMayIdle(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{}, func(f *fixture) { f.patience.message = 100 * time.Millisecond })
		idle, _ := f.raw(1)
		checkEcho(t, idle)
		for _, start := range [][]byte{{0x82}, message("cut short")[:8], frame(ws.OpBinary, false, nil)} {
			conn, _ := f.raw(1)
			must(conn.Write(start))
			expect(t, conn, ws.OpBinary, errSlowMessage.Error())
			expectClose(t, conn, PolicyViolation)
		}
		checkEcho(t, idle)
	})
}

func TestUnfinishedMessagesAreShedFromTheHeaviestAddress(t *testing.T) {
	f := serve(t, kind{wrapped: true}, Config{MaxUnfinishedTotal: 2 << 20})
	text := string(noise(1, 500_000))
	honest, _ := f.raw(2)
	must(honest.Write(message(text)[:len(text)]))
	for range 40 {
		conn, _ := f.raw(9)
		must(conn.Write(message(text[:100_000])[:100_000]))
	}
	eventually(t, "enough are shed", func() bool { s := f.Stats(); return s.Shed >= 28 && s.UnfinishedBytes <= 2<<20 })
	must(honest.Write(message(text)[len(text):]))
	expect(t, honest, ws.OpBinary, text)
}

func TestAPromiseOfBytesTakesNoMemory(t *testing.T) {
	f := serve(t, kind{}, Config{})
	conn, p := f.raw(1)
	must(conn.Write(frame(ws.OpBinary, true, make([]byte, 1<<20))[:ws.MaxHeaderSize+10]))
	eventually(t, "the start is read", p.messageDue.isSet)
	if held := f.Stats().UnfinishedBytes; held > 100 {
		t.Errorf("%d bytes are held", held)
	}
}

func TestAStreamThatNeverReadsIsClosed(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		t.Run("by its bytes", func(t *testing.T) {
			_, p := serve(t, k, Config{MaxBacklog: 1 << 20}).raw(1)
			for receipt := make([]byte, 2000); !p.ended.Load(); {
				if backlog := p.Send(receipt); backlog > 1<<20 {
					t.Fatalf("the backlog is %d", backlog)
				}
			}
			if err := receive(t, p.closed); !errors.Is(err, errBacklog) {
				t.Errorf("the cause is %v", err)
			}
		})
		t.Run("by its pings", func(t *testing.T) {
			conn, p := serve(t, k, Config{MaxBacklog: 1 << 20}).raw(1)
			pings := bytes.Repeat(frame(ws.OpPing, true, make([]byte, 125)), 100)
			for err := error(nil); err == nil; {
				_, err = conn.Write(pings)
			}
			if err := receive(t, p.closed); !errors.Is(err, errBacklog) {
				t.Errorf("the cause is %v", err)
			}
		})
		t.Run("in time", func(t *testing.T) {
			_, p := serve(t, k, Config{}, func(f *fixture) { f.patience.write = 50 * time.Millisecond }).raw(1)
			p.Send(make([]byte, 15<<20))
			if err := receive(t, p.closed); !errors.Is(err, errBacklog) {
				t.Errorf("the cause is %v", err)
			}
		})
	})
}

func TestTheHeaviestBacklogGoesFirst(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{MaxBacklog: 64 << 20, MaxBacklogTotal: 48 << 20})
		page := make([]byte, 8<<20)
		_, heavy := f.raw(1)
		heavy.Send(page, page, page, page, page)
		reader, light := f.raw(1)
		light.Send(page, page, page)
		if err := receive(t, heavy.closed); !errors.Is(err, errBacklog) {
			t.Errorf("the cause is %v", err)
		}
		for range 3 {
			expect(t, reader, ws.OpBinary, string(page))
		}
	})
}

func TestTLSIsChargedForItsBufferAndEndsOnAForgedRecord(t *testing.T) {
	f := serve(t, kind{secure: true}, Config{})
	conn, p := f.raw(1)
	// TLS keeps the buffer that a long record needed.
	must(conn.Write(message(string(noise(1, 500_000)))))
	readFrame(t, conn)
	eventually(t, "the buffer is charged", func() bool { return p.unfinishedHeld.Load() > 0 && p.unfinishedHeld.Load() < 100_000 })
	must(conn.(*tls.Conn).NetConn().Write(append([]byte{23, 3, 3, 0, 40}, make([]byte, 40)...)))
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, errNoMore) {
		t.Errorf("a forged record is answered with %v", err)
	}
	if err := receive(t, p.closed); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("the cause is %v", err)
	}
}

// failing is a listener that fails at first.
type failing struct {
	net.Listener
	failures []error
}

func (f *failing) Accept() (net.Conn, error) {
	if len(f.failures) == 0 {
		return f.Listener.Accept()
	}
	err := f.failures[0]
	f.failures = f.failures[1:]
	return nil, &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", err)}
}

// Linux gives a new connection's own errors, and a firewall's, as those of accept.
func TestAcceptOutlivesAShortageOfFilesAndOneConnectionsError(t *testing.T) {
	failures := []error{syscall.EMFILE, syscall.ENOBUFS, syscall.EPROTO, syscall.EHOSTUNREACH, syscall.EPERM}
	f := serve(t, kind{}, Config{}, func(f *fixture) { f.listener = &failing{f.listener, failures} })
	f.checkHealth(f.web(1))
}

func TestFilesAreLeftForTheRestOfTheNode(t *testing.T) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		t.Fatal(err)
	}
	config := New(Config{MaxStreams: 1 << 30}).config
	if uint64(config.MaxConns) > files.Cur/4*3+3 || config.MaxStreams >= config.MaxConns {
		t.Errorf("with %d files there may be %d connections and %d streams", files.Cur, config.MaxConns, config.MaxStreams)
	}
}

func TestASmallLimitOnFilesGoesToTheNodeFirst(t *testing.T) {
	config := Config{OwnFiles: 222}
	for files, want := range map[int]int{64: 16, 512: 290, 1024: 768} {
		if got := config.clientsFiles(files); got != want {
			t.Errorf("clients get %d of %d files, not %d", got, files, want)
		}
	}
}

// A stream holds its file while it opens and while it ends, and each waits for its loop.
func TestStreamsThatWaitForABusyLoopCountAgainstTheFiles(t *testing.T) {
	f := serve(t, kind{}, Config{MaxConns: 16, MaxStreams: 10, Loops: 1})
	f.loops[0].mu.Lock()
	defer f.loops[0].mu.Unlock()
	for opened := 0; request(f.connect(1), upgradeRequest) == http.StatusSwitchingProtocols; opened++ {
		if opened == 16 {
			t.Fatal("more streams are open than the server may have connections")
		}
		eventually(t, "it is no longer a caller", func() bool { return f.Stats().Callers == 0 })
	}
}

func TestCallersShareTheMemoryWithStreams(t *testing.T) {
	f := serve(t, kind{}, Config{Room: 4 * callerWeight})
	for range callerWeight {
		f.raw(1)
	}
	first := f.connect(1)
	for range 3 {
		f.connect(1)
	}
	expectEnd(t, first)
	f.checkHealth(f.web(1))
}

func TestACrowdedServerRestsBetweenHandshakesAndDropsThoseThatWaitedTooLong(t *testing.T) {
	f := serve(t, kind{secure: true}, Config{}, func(f *fixture) {
		f.permits, f.patience.handshake = newPermits(1), time.Second
		f.permits.rest = float64(time.Second / longStep)
		f.config.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(longStep)
			return nil, nil
		}
	})
	f.SetCrowded(true)
	shake := func() error {
		return tls.Client(f.connect(1), &tls.Config{InsecureSkipVerify: true}).HandshakeContext(t.Context())
	}
	if first, second := shake(), shake(); first != nil || second == nil {
		t.Errorf("the first handshake got %v, and the second %v", first, second)
	}
	f.SetCrowded(false)
}

func TestOnlyPiecesThatBringNoMessageCountAsWaste(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		conn, p := serve(t, k, Config{}).raw(1)
		for range 100 {
			halves := message("echo")
			must(conn.Write(halves[:6]))
			must(conn.Write(halves[6:]))
			expect(t, conn, ws.OpBinary, "echo")
		}
		if p.wasted.Load() > 0 {
			t.Fatalf("messages in two writes wasted %d pieces", p.wasted.Load())
		}
		must(conn.Write(bytes.Repeat(frame(ws.OpPong, true, nil), 100)))
		must(conn.Write(frame(ws.OpBinary, false, nil)))
		must(conn.Write(bytes.Repeat(frame(ws.OpContinuation, false, nil), 100)))
		eventually(t, "they count", func() bool { return p.wasted.Load() > 200-manyPieces })
	})
}

func TestAFloodAfterACloseFrameIsDroppedUnparsedAndThenEnded(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		conn, p := serve(t, k, Config{}, func(f *fixture) { f.patience.goodbye = 2 * long }).raw(1)
		p.Close(PolicyViolation, "")
		must(conn.Write(bytes.Repeat(message("flood"), maxAfterClose/10)))
		eventually(t, "it is deaf", func() bool {
			p.loop.mu.Lock()
			defer p.loop.mu.Unlock()
			return p.deaf
		})
		expectClose(t, conn, PolicyViolation)
		for more := make([]byte, 1<<20); len(p.closed) == 0; {
			if _, err := conn.Write(more); errors.Is(err, errNoMore) {
				t.Fatal("a flood that its Handler is tired of is still read")
			}
		}
	})
}
