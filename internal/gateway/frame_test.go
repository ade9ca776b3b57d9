package gateway

import (
	"bytes"
	"crypto/rand"
	"net"
	"testing"

	"tidewater/internal/cork"
	"tidewater/protocol"
)

func newBareStream(t *testing.T) *stream {
	near, far := net.Pipe()
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return &stream{server: new(Server), conn: &cork.Conn{Conn: near}}
}

// holdFrames calls last while count small frames are in hand, as when a node falls
// behind a crowd. That uses up the buffers that earlier frames left.
func holdFrames(t *testing.T, c *stream, count int, last func(frame []byte)) {
	handle := last
	if count > 1 {
		handle = func([]byte) { holdFrames(t, c, count-1, last) }
	}
	if err := c.readFrame(bytes.NewReader(make([]byte, 220)), handle); err != nil {
		t.Fatal(err)
	}
}

func TestASmallFrameInHandHoldsLittleMemory(t *testing.T) {
	holdFrames(t, newBareStream(t), 5000, func(frame []byte) {
		if cap(frame) > 2048 {
			t.Errorf("a frame of %d bytes holds %d", len(frame), cap(frame))
		}
	})
}

func TestAFrameOfAnySizeIsReadWholeIntoANewBuffer(t *testing.T) {
	c := newBareStream(t)
	for _, size := range []int{0, leastRead, leastRead + 1, smallFrame, smallFrame + 1, protocol.MaxClientFrame} {
		sent, got := make([]byte, size), []byte("nothing")
		_, _ = rand.Read(sent)
		holdFrames(t, c, 5000, func([]byte) {
			if err := c.readFrame(bytes.NewReader(sent), func(frame []byte) { got = bytes.Clone(frame) }); err != nil {
				t.Fatal(err)
			}
		})
		if charged := c.server.unfinished.Load(); !bytes.Equal(got, sent) || charged != 0 {
			t.Errorf("a frame of %d bytes was read as %d, and %d are still charged", size, len(got), charged)
		}
	}
}
