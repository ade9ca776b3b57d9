package socket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
)

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{seed}).Read(data))
	return data
}

func TestMessagesOfEverySizeComeBackWhole(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{}, func(f *fixture) { f.onOpen = func(p *peer) { p.Send([]byte("hello")) } })
		client, p := f.dial()
		if _, got, err := client.Read(t.Context()); string(got) != "hello" {
			t.Fatalf("the first message is %q: %v", got, err)
		}
		for i, size := range []int{0, 1, 125, 126, 217, maxCopied, maxCopied + 1, writeBytes - 4, 65535, 65536, 1 << 20} {
			sent := noise(byte(i), size)
			if err := client.Write(t.Context(), websocket.MessageBinary, sent); err != nil {
				t.Fatal(err)
			}
			if _, got, err := client.Read(t.Context()); err != nil || !bytes.Equal(got, sent) {
				t.Fatalf("%d bytes came back as %d others: %v", size, len(got), err)
			}
		}
		if err := client.Close(websocket.StatusNormalClosure, ""); err != nil {
			t.Error(err)
		}
		if err := receive(t, p.closed); err != nil {
			t.Errorf("a goodbye is reported as %v", err)
		}
	})
}

func TestOneConnectionMakesCallsAndThenBecomesAStream(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{})
		web := f.web(1)
		f.checkHealth(web)
		f.checkHealth(web)
		conn := f.secured(f.connect(1))
		for range 3 {
			if status := request(conn, "HEAD /health HTTP/1.1\r\nHost: door\r\n\r\n"); status != http.StatusOK {
				t.Fatalf("the status is %d", status)
			}
		}
		// Frames may come with the request: more here than net/http reads ahead.
		early := string(noise(1, 9000))
		request(conn, upgradeRequest+string(message(early))+string(message("second")))
		expect(t, conn, ws.OpBinary, early)
		expect(t, conn, ws.OpBinary, "second")
	})
}

func TestAStreamThatEndsAsItOpensLeavesNothingForAnother(t *testing.T) {
	var opened atomic.Int32
	f := serve(t, kind{}, Config{Loops: 1, MaxBacklog: 100}, func(f *fixture) {
		f.onOpen = func(p *peer) {
			if opened.Add(1) == 2 {
				p.Send(make([]byte, 101))
			}
		}
	})
	other, _ := f.raw(1)
	request(f.connect(1), upgradeRequest+string(frame(ws.OpPing, true, []byte("mine"))))
	if err := receive(t, receive(t, f.peers).closed); !errors.Is(err, errBacklog) {
		t.Errorf("the cause is %v", err)
	}
	checkEcho(t, other)
	checkEcho(t, other)
}

func TestBadHandshakesAreAnswered(t *testing.T) {
	f := serve(t, kind{secure: true}, Config{})
	for text, want := range map[string]int{
		"GET /stream HTTP/1.1\r\nHost: door\r\n\r\n":   http.StatusBadRequest,
		strings.Replace(upgradeRequest, "13", "12", 1): http.StatusUpgradeRequired,
	} {
		conn := f.secured(f.connect(1))
		if status := request(conn, text); status != want {
			t.Errorf("the status is %d, not %d", status, want)
		}
		expectEnd(t, conn)
	}
	conn := f.connect(1)
	must(io.WriteString(conn, upgradeRequest))
	if answer, _ := io.ReadAll(conn); !bytes.Contains(answer, []byte("HTTPS")) {
		t.Errorf("a client that forgot TLS is told %q", answer)
	}
}

func TestFragmentsAreJoinedAndPingsAnswered(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		conn, _ := serve(t, k, Config{}).raw(1)
		must(conn.Write(slices.Concat(frame(ws.OpBinary, false, []byte("a")), frame(ws.OpPing, true, []byte("1")), frame(ws.OpPing, true, nil))))
		expect(t, conn, ws.OpPong, "1")
		expect(t, conn, ws.OpPong, "")
		for _, b := range slices.Concat(frame(ws.OpContinuation, false, nil), frame(ws.OpPong, true, []byte("x")), frame(ws.OpContinuation, true, []byte("bc"))) {
			must(conn.Write([]byte{b}))
		}
		expect(t, conn, ws.OpBinary, "abc")
		must(conn.Write(slices.Concat(frame(ws.OpPing, true, []byte("2")), frame(ws.OpClose, true, closePayload(TryLater, "bye")))))
		expect(t, conn, ws.OpPong, "2")
		expectClose(t, conn, TryLater)
		expectEnd(t, conn)
	})
}

func TestTextIsRefusedAndTheStreamStaysOpen(t *testing.T) {
	conn, _ := serve(t, kind{}, Config{}).raw(1)
	must(conn.Write(slices.Concat(frame(ws.OpText, false, []byte("a")), frame(ws.OpContinuation, true, []byte("b")))))
	expect(t, conn, ws.OpBinary, ErrText.Error())
	checkEcho(t, conn)
}

func TestBadFramingIsClosedWithItsCode(t *testing.T) {
	cases := map[string]struct {
		sent []byte
		want Code
	}{
		"unmasked":           {ws.MustCompileFrame(ws.NewBinaryFrame([]byte("x"))), ProtocolError},
		"reserved bit":       {[]byte{0xc2, 0x80, 0, 0, 0, 0}, ProtocolError},
		"reserved kind":      {frame(3, true, nil), ProtocolError},
		"long ping":          {frame(ws.OpPing, true, make([]byte, 126)), ProtocolError},
		"fragmented ping":    {frame(ws.OpPing, false, nil), ProtocolError},
		"stray continuation": {frame(ws.OpContinuation, true, nil), ProtocolError},
		"nested message":     {slices.Concat(frame(ws.OpBinary, false, nil), message("x")), ProtocolError},
		"negative length":    {[]byte{0x82, 0xff, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}, ProtocolError},
		"half a code":        {frame(ws.OpClose, true, []byte{3}), ProtocolError},
		"reserved code":      {frame(ws.OpClose, true, closePayload(1005, "")), ProtocolError},
		"unknown code":       {frame(ws.OpClose, true, closePayload(5000, "")), ProtocolError},
		"reason not text":    {frame(ws.OpClose, true, []byte{3, 232, 0xff}), InvalidPayload},
		"long":               {frame(ws.OpBinary, true, make([]byte, 200_000)), TooBig},
		"long in fragments":  {slices.Concat(frame(ws.OpBinary, false, make([]byte, 600)), frame(ws.OpContinuation, true, make([]byte, 401))), TooBig},
	}
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{MaxMessage: 1000})
		for name, c := range cases {
			t.Run(name, func(t *testing.T) {
				conn, p := f.raw(1)
				must(conn.Write(slices.Concat(message("before"), c.sent, message("after"))))
				expect(t, conn, ws.OpBinary, "before")
				if c.want == TooBig {
					expect(t, conn, ws.OpBinary, "bad frame: the message is too large: the limit is 1000 bytes")
				}
				expectClose(t, conn, c.want)
				conn.Close()
				if err := receive(t, p.closed); err == nil || !strings.Contains(err.Error(), "bad frame") {
					t.Errorf("the cause is %v", err)
				}
			})
		}
	})
}

func TestSendersOnManyGoroutinesKeepTheirOrderThroughABacklog(t *testing.T) {
	const senders, each = 4, 300
	eachKind(t, func(t *testing.T, k kind) {
		conn, p := serve(t, k, Config{MaxBacklog: 64 << 20}).raw(1)
		size := func(i int) int { return 4 + i*i*7919%[]int{100, 3000, 100_000}[i%3] }
		var wg sync.WaitGroup
		for s := range senders {
			wg.Go(func() {
				reused := make([]byte, maxCopied)
				for i := range each {
					data := noise(byte(i), size(i))
					binary.BigEndian.PutUint32(data, uint32(s<<16|i))
					if len(data) <= maxCopied {
						data = reused[:copy(reused, data)]
					}
					p.Send(data)
				}
			})
		}
		defer wg.Wait()
		var next [senders]int
		for range senders * each {
			_, data := readFrame(t, conn)
			s, i := data[1], int(binary.BigEndian.Uint16(data[2:]))
			if i != next[s] || !bytes.Equal(data[4:], noise(byte(i), size(i))[4:]) {
				t.Fatalf("sender %d's message %d is wrong, or came in place of %d", s, i, next[s])
			}
			next[s]++
		}
	})
}

func TestDrainedFollowsABacklogAndCloseWaitsForIt(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		conn, p := serve(t, k, Config{}).raw(1)
		page := noise(1, 4<<20)
		if backlog := p.Send(page, page); backlog < 2*len(page) {
			t.Fatalf("the backlog is %d", backlog)
		}
		expect(t, conn, ws.OpBinary, string(page))
		expect(t, conn, ws.OpBinary, string(page))
		if receive(t, p.drained); p.Backlog() != 0 {
			t.Errorf("%d bytes are left", p.Backlog())
		}
		p.Send(page)
		p.Close(PolicyViolation, strings.Repeat("é", 100))
		p.Send([]byte("too late"))
		expect(t, conn, ws.OpBinary, string(page))
		if op, payload := readFrame(t, conn); op != ws.OpClose || checkClose(payload) != nil || len(payload) != 124 {
			t.Errorf("got frame %d %q", op, payload)
		}
		expectEnd(t, conn) // although the client never answers
	})
}

func TestAPausedStreamIsNotReadOrBlamed(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		var paused atomic.Bool
		f := serve(t, k, Config{Loops: 1}, func(f *fixture) {
			f.patience.message = time.Second
			f.onMessage = func(p *peer, data []byte, _ time.Time) {
				if string(data) == "pause" {
					p.Pause()
					paused.Store(true)
				} else if string(data) == "held" && paused.Load() {
					t.Error("a paused stream was read")
				}
				p.Send(data)
			}
		})
		conn, p := f.raw(1)
		other, _ := f.raw(1)
		held := message("held")
		must(conn.Write(append(message("pause"), held[:3]...)))
		expect(t, conn, ws.OpBinary, "pause")
		must(conn.Write(held[3:]))
		time.Sleep(f.patience.message + 50*time.Millisecond)
		checkEcho(t, other)
		paused.Store(false)
		p.Resume()
		expect(t, conn, ws.OpBinary, "held")
	})
}

func TestWhatAClientSentBeforeItLeftIsHandedOver(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		var count int
		f := serve(t, k, Config{}, func(f *fixture) { f.onMessage = func(*peer, []byte, time.Time) { count++ } })
		conn, p := f.raw(1)
		must(conn.Write(bytes.Repeat(message("one of many"), 10_000)))
		conn.Close()
		if err := receive(t, p.closed); !errors.Is(err, io.EOF) || count != 10_000 {
			t.Errorf("%d messages came, and then %v", count, err)
		}
	})
}

func TestNoMessageComesFromBeforeReadUpTo(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		var upTo atomic.Pointer[time.Time]
		upTo.Store(new(time.Time))
		f := serve(t, k, Config{Loops: 2}, func(f *fixture) {
			f.onMessage = func(p *peer, data []byte, read time.Time) {
				upTo.Store(new(f.ReadUpTo()))
				if read.Before(*upTo.Load()) {
					t.Errorf("a message was read %v before ReadUpTo", upTo.Load().Sub(read))
				}
				p.Send(data)
			}
		})
		var wg sync.WaitGroup
		for range 4 {
			conn, _ := f.raw(1)
			wg.Go(func() {
				for range 300 {
					checkEcho(t, conn)
				}
			})
		}
		wg.Wait()
		now := time.Now()
		eventually(t, "an idle server has read up to the present", func() bool { return f.ReadUpTo().After(now) })
	})
}

func TestAStopSaysGoodbye(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{})
		idle, first := f.raw(1)
		_, stuck := f.raw(1)
		stuck.Send(make([]byte, 15<<20))
		silent := f.connect(1)
		f.stop()
		if len(first.closed) != 1 || len(stuck.closed) != 1 {
			t.Error("Serve returned before each Handler was told once")
		}
		expectClose(t, idle, GoingAway)
		for _, conn := range []net.Conn{idle, silent} {
			expectEnd(t, conn)
		}
	})
}

func TestAStopSaysGoodbyeToAStreamThatIsOpening(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		f := serve(t, k, Config{}, func(f *fixture) {
			f.onOpen = func(p *peer) {
				p.Send([]byte("hello"))
				for stopped := false; !stopped; time.Sleep(time.Millisecond) {
					f.table.mu.Lock()
					stopped = f.table.stopped
					f.table.mu.Unlock()
				}
			}
		})
		conn := f.secured(f.connect(1))
		if status := request(conn, upgradeRequest); status != http.StatusSwitchingProtocols {
			t.Fatalf("the status is %d", status)
		}
		f.stop()
		expect(t, conn, ws.OpBinary, "hello")
		expectClose(t, conn, GoingAway)
		if evicted := f.Stats().Evicted; evicted > 0 {
			t.Errorf("%d streams count as evicted", evicted)
		}
	})
}

func TestAStreamIsBehindUntilItsSocketIsEmptied(t *testing.T) {
	eachKind(t, func(t *testing.T, k kind) {
		var longest time.Duration
		f := serve(t, k, Config{}, func(f *fixture) {
			f.onMessage = func(p *peer, data []byte, _ time.Time) {
				if longest = max(longest, p.Behind()); string(data) == "ask" {
					p.Send(fmt.Append(nil, longest > 0))
					longest = 0
				}
			}
		})
		conn, _ := f.raw(1)
		must(conn.Write(append(bytes.Repeat(message("one of many"), 100_000), message("ask")...)))
		expect(t, conn, ws.OpBinary, "true")
		must(conn.Write(message("ask")))
		expect(t, conn, ws.OpBinary, "false")
	})
}

func TestTheServerKnowsWhileItHoldsAFrame(t *testing.T) {
	f := serve(t, kind{}, Config{})
	conn, p := f.raw(1)
	checkEcho(t, conn) // so it has opened
	page := noise(1, 4<<20)
	// If some is left after the question, it was held during it.
	if p.Send(page, page, page); !f.Writing() && p.Backlog() > 0 {
		t.Error("the server holds a frame, and denies it")
	}
	for range 3 {
		expect(t, conn, ws.OpBinary, string(page))
	}
	eventually(t, "it has let go", func() bool { return !f.Writing() })
}
