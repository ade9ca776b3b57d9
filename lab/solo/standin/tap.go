package standin

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"tidewater/protocol"
)

// A tapped frame travels as a header of its client (8), the time of sending (8), its site (1), whether it is
// forged (1), the number of transactions (2) and the size of what follows (4), and then frame.data.
const tapHeaderSize = 24

// maxTapBacklog is how many bytes may wait for the stand-ins to read them.
const maxTapBacklog = 256 << 20

// Sent describes a frame that a client sends to every operator.
type Sent struct {
	Site, Client int
	At           time.Time
	// Forged says that the client sends it to operator 0 alone, and that it is one badly signed transaction.
	Forged bool
}

// Tap tells the stand-ins what one process's clients send. It is safe for concurrent use.
type Tap struct {
	conn net.Conn
	wake chan struct{}
	done chan struct{}

	mu      sync.Mutex
	backlog []byte
	err     error
}

// DialTap connects to the address on which the stand-ins ServeTaps.
func DialTap(ctx context.Context, address string) (*Tap, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("reaching the stand-ins: %w", err)
	}
	t := &Tap{conn: conn, wake: make(chan struct{}, 1), done: make(chan struct{})}
	go t.write()
	return t, nil
}

// Tell passes on a frame of one bundle or count transactions, which should be no later than it leaves. It does not block.
func (t *Tap) Tell(sent Sent, count int, tx func(i int) (*protocol.Ref, protocol.Unit)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.backlog) > maxTapBacklog {
		t.err = errors.New("the stand-ins do not keep up with the traffic")
		return
	}
	for from := 0; from < count; from += maxRun {
		to := min(from+maxRun, count)
		b := binary.BigEndian.AppendUint64(t.backlog, uint64(sent.Client))
		b = binary.BigEndian.AppendUint64(b, uint64(protocol.StampOf(sent.At)))
		b = protocol.AppendFlag(append(b, byte(sent.Site)), sent.Forged)
		b = append(binary.BigEndian.AppendUint16(b, uint16(to-from)), 0, 0, 0, 0)
		data := len(b)
		for i := from; i < to; i++ {
			ref, _ := tx(i)
			b = append(b, ref[:]...)
		}
		for i := from; i < to; i++ {
			_, body := tx(i)
			b = append(b, body...)
		}
		binary.BigEndian.PutUint32(b[data-4:], uint32(len(b)-data))
		t.backlog = b
	}
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

func (t *Tap) write() {
	defer close(t.done)
	var batch []byte
	for range t.wake {
		t.mu.Lock()
		batch, t.backlog = t.backlog, batch[:0]
		t.mu.Unlock()
		if _, err := t.conn.Write(batch); err != nil {
			t.mu.Lock()
			t.err = fmt.Errorf("telling the stand-ins: %w", err)
			t.mu.Unlock()
			return
		}
		// A write for each frame would cost more than all else that is done with it.
		time.Sleep(time.Millisecond / 2)
	}
}

// Close writes what is left, and fails if any frame was lost. Tell must not be called any more.
func (t *Tap) Close() error {
	close(t.wake)
	<-t.done
	return errors.Join(t.err, t.conn.Close())
}

// ServeTaps takes frames from every Tap that connects, until ctx ends. It closes the listener.
func (n *Network) ServeTaps(ctx context.Context, listener net.Listener) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		readers.Go(func() {
			if err := n.readTap(bufio.NewReaderSize(conn, 1<<20)); !errors.Is(err, io.EOF) && ctx.Err() == nil {
				n.fail("the stand-ins lost a generator's frames: %v", err)
			}
		})
	}
}

func (n *Network) readTap(tap io.Reader) error {
	type client struct {
		site   uint8
		number uint64
	}
	clients, header := map[client]int32{}, make([]byte, tapHeaderSize)
	for {
		if _, err := io.ReadFull(tap, header); err != nil {
			return err
		}
		in := protocol.NewReader(header)
		number := in.Uint64()
		f := &frame{sent: protocol.Stamp(in.Uint64()), site: in.Uint8(), forged: in.Flag(), count: int(in.Uint16())}
		size := int(in.Uint32())
		if int(f.site) >= len(n.scene.Workload.Sites) || f.count < 1 || f.count > maxRun ||
			size < f.count*refSize || size > f.count*refSize+protocol.MaxClientFrame {
			return errors.New("a frame's site, length or size is out of range")
		}
		f.data = make([]byte, size)
		if _, err := io.ReadFull(tap, f.data); err != nil {
			return err
		}
		var known bool
		if f.client, known = clients[client{f.site, number}]; !known {
			f.client = n.traffic.newClient()
			clients[client{f.site, number}] = f.client
		}
		n.traffic.add(f)
	}
}
