//go:build linux

package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/tune"
	"tidewater/protocol/tcp"
)

func (t trial) streams() (controller string, count int) {
	controller, suffix, _ := strings.Cut(t.way, ":")
	count, _ = strconv.Atoi(suffix)
	return controller, max(count, 1)
}

// sendStreams deals the frames out to its connections in turn.
func (t trial) sendStreams(address string) error {
	controller, count := t.streams()
	queues := make([]chan []byte, count)
	for i := range queues {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		defer conn.Close()
		w, err := steer(conn.(*net.TCPConn), controller)
		if err != nil {
			return err
		}
		queues[i] = make(chan []byte, t.frames())
		go func() {
			for frame := range queues[i] {
				_, _ = w.Write(frame) // the receiver counts what is missing
			}
		}()
	}
	t.play(func(number int, frame []byte) { queues[number%count] <- frame })
	time.Sleep(patience)
	return nil
}

// switching starts a connection with Cubic, gives it BBR once a rule says so, and starts BBR afresh every 4 s.
type switching struct {
	*net.TCPConn
	rule  func(*unix.TCPInfo) bool
	since time.Time
}

var rules = map[string]func(*unix.TCPInfo) bool{
	"renewed": func(*unix.TCPInfo) bool { return true },
	"bulk":    func(i *unix.TCPInfo) bool { return i.Unacked > 64 },
	"bound":   func(i *unix.TCPInfo) bool { return i.Total_retrans > 0 && i.Notsent_bytes > 0 },
}

func steer(conn *net.TCPConn, controller string) (io.Writer, error) {
	if controller == "tidewater" {
		return tcp.Steered(conn), tcp.Tune(conn, "cubic")
	}
	if rule := rules[controller]; rule != nil {
		return &switching{TCPConn: conn, rule: rule}, tcp.Tune(conn, "cubic")
	}
	return conn, tcp.Tune(conn, controller)
}

func (s *switching) Write(b []byte) (int, error) {
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && (s.since.IsZero() && s.rule(info) || !s.since.IsZero() && time.Since(s.since) > 4*time.Second && info.Ca_state == 0) {
			s.since = time.Now()
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
	return s.TCPConn.Write(b)
}

func (t trial) receiveStreams(address string, arrived []time.Time) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	var group sync.WaitGroup
	defer group.Wait()
	_, count := t.streams()
	for range count {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		tune.Client(conn)
		tcp.Widen(conn)
		group.Go(func() {
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(t.length() + patience))
			in := bufio.NewReaderSize(conn, 64<<10)
			for header := make([]byte, headerSize); ; {
				if _, err := io.ReadFull(in, header); err != nil {
					return
				}
				number, size := int(binary.BigEndian.Uint32(header)), int(binary.BigEndian.Uint32(header[4:]))
				if _, err := in.Discard(size - headerSize); err != nil || number >= len(arrived) {
					return
				}
				arrived[number] = time.Now()
			}
		})
	}
	return nil
}
