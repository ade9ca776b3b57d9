//go:build linux

package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/protocol"
)

// start is the operator's clock as the first frame is due. It is the same in every run, so frames are signed once.
const start = 1_800_000_000 * protocol.Second

const makers, accountsEach = 240, 8

type frame struct {
	Client  int
	Due     time.Duration
	Message []byte
}

func frameCount() int { return flags.Rate * (flags.Seconds + int(warmUp.Seconds())) }

func asks(id protocol.ID) bool { return binary.BigEndian.Uint16(id[20:])%21 == 0 }

// dueOf reads the time that sign puts in each nonce.
func dueOf(bundle protocol.Bundle) protocol.Stamp {
	for _, call := range bundle.Calls() {
		return start + protocol.SpanOf(time.Duration(call.Nonce>>8))
	}
	return 0
}

// sign follows workloads/crowd.json at 400,000 calls a second, where a frame has 3.2 calls and 2 signatures.
func sign(network protocol.Hash) (frames []frame) {
	random := rand.New(rand.NewPCG(1, 2)) //nolint:gosec // It makes traffic.
	busiest, keys, afters := rand.NewZipf(random, 1.1, 12, makers-1), map[int]*protocol.PrivateKey{}, map[int]protocol.ID{}
	var due time.Duration
	for i := range frameCount() {
		due += 2*time.Microsecond + time.Duration(random.ExpFloat64()*(1e9/float64(flags.Rate)-2000))
		client, count, account := makers+random.IntN(flags.Retail), 1, makers*accountsEach+i
		if random.Float64() > float64(flags.Single)/100 {
			client, count = int(busiest.Uint64()), min(1+int(random.ExpFloat64()*4.3), 255)
		}
		calls := make([]protocol.UnsignedCall, count)
		for c := range calls {
			if own := int(accountsEach * math.Pow(random.Float64(), 2.5)); client < makers && flags.Delegated {
				account = client * accountsEach
			} else if client < makers {
				account = client*accountsEach + own
			}
			if keys[account] == nil {
				keys[account] = protocol.KeyFromSeed([32]byte{byte(account), byte(account >> 8), byte(account >> 16), byte(account >> 24), 1})
			}
			size := 32
			for at, share := range []float64{0.45, 0.73, 0.27} { // of those that are no shorter
				if at < 2 && random.Float64() < share || at == 2 && random.Float64() > share {
					break
				}
				size = []int{72, 200, 600}[at]
			}
			calls[c] = protocol.UnsignedCall{Key: keys[account], Nonce: uint64(due)<<8 + uint64(c), Payload: make([]byte, size)}
		}
		bundle := must(protocol.SignBundle(network, start+protocol.SpanOf(due)+2*protocol.Second, afters[client], calls))
		if client < makers {
			afters[client] = bundle.Header().ID()
		} else {
			delete(keys, account)
		}
		submit := (&protocol.SubmitBundle{Receipts: asks(bundle.Header().ID()), Bundle: bundle}).AppendFrame(nil)
		frames = append(frames, frame{client, due, ws.MustCompileFrame(ws.MaskFrameInPlace(ws.NewBinaryFrame(submit)))})
	}
	return frames
}

func signed(network protocol.Hash) (frames []frame) {
	name := fmt.Sprintf("%s/%.8s-%d-%d-%d-%d-%t.frames", flags.Folder, network.String(), flags.Rate, flags.Seconds, flags.Retail, flags.Single, flags.Delegated)
	if _, err := os.Stat(name); err != nil {
		check(gob.NewEncoder(must(os.Create(name))).Encode(sign(network))) //nolint:gosec // The user names the folder.
	}
	check(gob.NewDecoder(bufio.NewReader(must(os.Open(name)))).Decode(&frames)) //nolint:gosec // Likewise.
	return frames
}

// wire leaves Go's poller once its stream is open.
type wire struct {
	net.Conn
	fd int
}

func (w *wire) Write(p []byte) (int, error) {
	if w.fd == 0 {
		return w.Conn.Write(p)
	}
	return unix.Write(w.fd, p)
}

func dial(config *tls.Config, poll int) *tls.Conn {
	w := &wire{Conn: must(net.Dial("tcp", address(0)))} //nolint:noctx // It ends with the process.
	conn := tls.Client(w, config)
	_, _, err := ws.DefaultDialer.Upgrade(conn, &url.URL{Host: address(0), Path: "/v1/stream", RawQuery: "quiet=1&never=1"})
	check(err)
	check(must(w.Conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) { w.fd = must(unix.Dup(int(fd))) }))
	check(w.Close())
	check(unix.SetNonblock(w.fd, false))
	check(unix.SetsockoptLinger(w.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	check(unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, w.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(w.fd)}))
	return conn
}

func quickTLS() *tls.Config {
	return &tls.Config{CurvePreferences: []tls.CurveID{tls.X25519}, InsecureSkipVerify: true} //nolint:gosec // The door is this program.
}

func runClients() {
	frames, config, poll := signed(genesis().Network()), quickTLS(), must(unix.EpollCreate1(0))
	time.Sleep(time.Second)
	conns := make([]*tls.Conn, makers+flags.Retail)
	var dialers errgroup.Group
	dialers.SetLimit(4)
	for i := range conns {
		dialers.Go(func() error {
			conns[i] = dial(config, poll)
			return nil
		})
	}
	check(dialers.Wait())
	debug.FreeOSMemory()
	began := time.Now().Add(time.Second)
	must(fmt.Fprintln(os.NewFile(3, "core"), began.UnixNano(), len(frames)-slices.IndexFunc(frames, func(f frame) bool { return f.Due >= warmUp })))
	events, room := make([]unix.EpollEvent, 64), make([]byte, 1<<20)
	for i, f := range frames {
		if early := f.Due - time.Since(began); early > time.Millisecond {
			time.Sleep(early)
		}
		for f.Due > time.Since(began) { //nolint:revive // A sleep would bunch the frames.
		}
		must(conns[f.Client].Write(f.Message))
		if i%32 == 0 { // answers are dropped unread
			ready, _ := unix.EpollWait(poll, events, 0)
			for _, event := range events[:max(ready, 0)] {
				_, _, _ = unix.Recvfrom(int(event.Fd), room, unix.MSG_DONTWAIT|unix.MSG_TRUNC)
			}
		}
	}
	time.Sleep(3 * time.Second)
}
